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
	// depletedQuarantine replaces initialQuarantine in a depleted window, for a relay that was silent or detached.
	depletedQuarantine = time.Second
)

type quarantineEntry struct {
	relay                wire.RelayID
	until, depletedUntil machine.Time
	offenseCount         int
	verdict              wire.Verdict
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
	count := q.find(relay).offenseCount
	*q = slices.DeleteFunc(*q, func(entry quarantineEntry) bool { return entry.relay == relay })
	if len(*q) == maxQuarantineCount {
		*q = slices.Delete(*q, 0, 1)
	}
	doublingCount := min(count, maxQuarantineDoublings)
	entry := quarantineEntry{relay: relay, until: now.Add(initialQuarantine << doublingCount), offenseCount: count + 1, verdict: verdict}
	if entry.depletedUntil = entry.until; wasAbsent {
		entry.depletedUntil = now.Add(depletedQuarantine << doublingCount)
	}
	*q = append(*q, entry)
}
