package relay

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat"
)

const (
	// maxNATEntryCount is a small part of a home router's table. With Config.MaxSenderCount, it is at most natEntriesPerSender for each.
	maxNATEntryCount    = 1024
	natEntriesPerSender = 8
	// reservedEntryCount is kept for the operator's nodes, and for senders that have left or are attaching.
	reservedEntryCount = 128
	// A NAT keeps an entry without an answer for natEntryLifetime. That is Linux's default.
	natEntryLifetime = 30 * time.Second
	natPeriodCount   = 10
	natPeriod        = natEntryLifetime / natPeriodCount
)

// natEntries counts the datagrams to new addresses in each of the periods for which a NAT may still have their entries.
type natEntries struct {
	counts [natPeriodCount + 1]int32
	period machine.Time
}

func (e *natEntries) removeExpired(now machine.Time) {
	period := now / machine.Time(natPeriod)
	for step := range min(period-e.period, natPeriodCount+1) {
		e.counts[(period-step)%(natPeriodCount+1)] = 0
	}
	e.period = period
}

func (e *natEntries) addEntry(now machine.Time) {
	e.removeExpired(now)
	e.counts[e.period%(natPeriodCount+1)]++
}

// countFreeNATEntries returns what the attachments, probes and hole punches leave of the relay's share of its router's table.
func (r *Relay) countFreeNATEntries(now machine.Time) int {
	freeCount := maxNATEntryCount
	if r.config.MaxSenderCount > 0 {
		freeCount = min(freeCount, natEntriesPerSender*r.attachments.limit)
	}
	r.natEntries.removeExpired(now)
	for _, count := range r.natEntries.counts {
		freeCount -= int(count)
	}
	return freeCount - reservedEntryCount - r.attachments.getCount()
}

// getTraversalRoom returns the number of further traversals whose leading probes would fit.
func (r *Relay) getTraversalRoom(now machine.Time) int {
	freeCount := r.countFreeNATEntries(now)
	for _, t := range r.traversals.active {
		freeCount -= max(nat.LeadingProbeCount-t.transmissionCount, 0)
	}
	return min(max(freeCount, 0)/nat.LeadingProbeCount, maxTraversalCount-len(r.traversals.active))
}
