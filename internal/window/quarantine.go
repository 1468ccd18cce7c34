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
	// depletedQuarantine replaces initialQuarantine in a depleted window, except for blackholes.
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

func (q *quarantine) add(now machine.Time, relay wire.RelayID, verdict wire.Verdict) {
	count := q.find(relay).offenseCount
	*q = slices.DeleteFunc(*q, func(entry quarantineEntry) bool { return entry.relay == relay })
	if len(*q) == maxQuarantineCount {
		*q = slices.Delete(*q, 0, 1)
	}
	doublingCount := min(count, maxQuarantineDoublings)
	*q = append(*q, quarantineEntry{relay, now.Add(initialQuarantine << doublingCount), now.Add(depletedQuarantine << doublingCount), count + 1, verdict})
}
