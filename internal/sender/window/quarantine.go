package window

import (
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	initialQuarantine      = 30 * time.Second
	maxQuarantineDoublings = 7
	maxQuarantineCount     = 128
	// An entry is kept for retentionFactor times its quarantine after that has ended.
	// Doubling would not have delayed a relay that was not drawn for so long.
	retentionFactor = 8
	// depletedQuarantine replaces initialQuarantine in a depleted window, for a relay that was silent or detached.
	depletedQuarantine = time.Second
)

type quarantineEntry struct {
	relay                wire.RelayID
	until, depletedUntil machine.Time
	offenseCount         int
	verdict              wire.Verdict
}

func (e quarantineEntry) getDoublingCount() int { return min(e.offenseCount-1, maxQuarantineDoublings) }

func (e quarantineEntry) isExpired(now machine.Time) bool {
	return now.Sub(e.until) >= retentionFactor*initialQuarantine<<e.getDoublingCount()
}

// quarantine remembers the most recently evicted relays, oldest first.
type quarantine []quarantineEntry

// find returns the relay's entry, or the zero entry.
func (q quarantine) find(relay wire.RelayID) quarantineEntry {
	if index := slices.IndexFunc(q, func(entry quarantineEntry) bool { return entry.relay == relay }); index >= 0 {
		return q[index]
	}
	return quarantineEntry{}
}

func (q *quarantine) add(now machine.Time, relay wire.RelayID, verdict wire.Verdict, wasAbsent bool) {
	entry := quarantineEntry{relay: relay, offenseCount: q.find(relay).offenseCount + 1, verdict: verdict}
	*q = slices.DeleteFunc(*q, func(other quarantineEntry) bool { return other.relay == relay || other.isExpired(now) })
	if len(*q) == maxQuarantineCount {
		*q = slices.Delete(*q, 0, 1)
	}
	entry.until = now.Add(initialQuarantine << entry.getDoublingCount())
	if entry.depletedUntil = entry.until; wasAbsent {
		entry.depletedUntil = now.Add(depletedQuarantine << entry.getDoublingCount())
	}
	*q = append(*q, entry)
}
