package window

import (
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

const (
	initialQuarantine      = 30 * time.Second
	maxQuarantineDoublings = 7
	// shortQuarantine replaces initialQuarantine for a relay that was silent or detached, while its window lacks candidates.
	shortQuarantine = time.Second
	// An eviction is remembered for retentionFactor times its quarantine after that has ended.
	// Doubling would not have delayed a relay that was not drawn for so long.
	retentionFactor = 8
	// Beyond maxRecordCount records, the oldest evictions are forgotten.
	maxRecordCount = 160
	// maxUsedRelayCount covers over four hours of a sender that is always busy.
	maxUsedRelayCount = 8192
)

// relayRecord is what a sender remembers of one relay.
type relayRecord struct {
	relay  wire.RelayID
	budget transport.RelayBudget
	// evictedAt and the fields below it describe the last eviction.
	evictedAt     machine.Time
	gateway       wire.GatewayID
	doublingCount uint8
	reason        wire.PathCloseReason
	wasAbsent     bool
}

func (r *relayRecord) isQuarantined(now machine.Time, initialDuration time.Duration) bool {
	return now.Sub(r.evictedAt) < initialDuration<<r.doublingCount
}

// RelayTable holds the quarantines and budgets of the relays that a sender has used, in any of its windows,
// so a relay gains nothing from a new session or another cell. The zero value is empty.
type RelayTable struct {
	// records and usedRelays are in order of age. usedRelays holds the relays whose records have expired.
	records    []*relayRecord
	usedRelays []wire.RelayID
}

func (t *RelayTable) findRecord(relay wire.RelayID) *relayRecord {
	if index := slices.IndexFunc(t.records, func(record *relayRecord) bool { return record.relay == relay }); index >= 0 {
		return t.records[index]
	}
	return nil
}

// getRecord returns the record of relay, and creates it if necessary.
func (t *RelayTable) getRecord(now machine.Time, relay wire.RelayID) *relayRecord {
	if record := t.findRecord(relay); record != nil {
		return record
	}
	record := &relayRecord{relay: relay}
	if index := slices.Index(t.usedRelays, relay); index >= 0 {
		t.usedRelays, record.budget = slices.Delete(t.usedRelays, index, index+1), transport.NewExpiredRelayBudget()
	}
	t.expireRecords(now)
	t.records = append(t.records, record)
	return record
}

func (t *RelayTable) expireRecords(now machine.Time) {
	excessCount := len(t.records) - maxRecordCount
	t.records = slices.DeleteFunc(t.records, func(record *relayRecord) bool {
		if !record.budget.IsExpired(now) || excessCount <= 0 && record.isQuarantined(now, (1+retentionFactor)*initialQuarantine) {
			return false
		}
		excessCount--
		t.usedRelays = append(t.usedRelays, record.relay)
		return true
	})
	t.usedRelays = slices.Delete(t.usedRelays, 0, max(len(t.usedRelays)-maxUsedRelayCount, 0))
}

// addEviction starts the quarantine of relay, which is twice as long as its previous one.
func (t *RelayTable) addEviction(now machine.Time, gateway wire.GatewayID, relay wire.RelayID, reason wire.PathCloseReason, wasAbsent bool) {
	record := t.getRecord(now, relay)
	if record.evictedAt != 0 {
		record.doublingCount = min(record.doublingCount+1, maxQuarantineDoublings)
	}
	if reason != wire.PathDetached {
		record.budget.RecordEviction(wasAbsent)
	}
	record.evictedAt, record.gateway, record.reason, record.wasAbsent = now, gateway, reason, wasAbsent
}

// isQuarantined excepts a relay that only detached or was silent while the window has no others,
// one that detached to join this cell, and any if needsLastResort holds. Such a relay still gets no data before its revalidation.
func (w *Window) isQuarantined(now machine.Time, relay wire.RelayID) bool {
	switch record := w.Relays.findRecord(relay); {
	case record == nil, record.reason == wire.PathDetached && (record.gateway != w.gateway || w.GetReconnectDuration(now) >= reconnectLookupDelay):
		return false
	case record.wasAbsent && w.lacksCandidates(now), w.needsLastResort(now):
		return record.isQuarantined(now, shortQuarantine)
	default:
		return record.isQuarantined(now, initialQuarantine)
	}
}

// needsLastResort reports whether all members have exited, and the rest of a small cell has not replaced them in time.
func (w *Window) needsLastResort(now machine.Time) bool {
	return !w.cache.isSample && w.GetReconnectDuration(now) >= reconnectLookupDelay && w.hasLostAllMembers() && !w.isReconnectUnanswered(now)
}
