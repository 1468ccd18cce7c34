package transport

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// A session cannot tell a shared bottleneck from random loss, which needs more polls instead of fewer. A gateway can:
// it sees a bottleneck if one in starvedShareDivisor of its sessions, and at least minStarvedCount, are starved at once.
const starvedShareDivisor, minStarvedCount = 10, 5

// starvedSuspectCount suspect paths are too many for the failures of single relays.
const starvedSuspectCount = 3

// creditCensus counts the sessions of one event loop, anew in each creditInterval.
type creditCensus struct {
	period                     int64
	sessionCount, starvedCount int
	// hasBottleneck is the result of the previous period.
	hasBottleneck bool
}

// countInCensus counts a gateway's session once per period. Users who fake starvation cost the others
// the bonus of earnArrivalCredit and the growth of their windows, and delay the outages of those whose credit is low.
func (s *Session) countInCensus(now machine.Time) {
	census, period := &s.Resources.census, int64(now)/int64(creditInterval)
	if period != census.period {
		*census = creditCensus{period: period, hasBottleneck: census.starvedCount >= max(census.sessionCount/starvedShareDivisor, minStarvedCount)}
	}
	// A sender that has been silent for this long has left or lost its own link, and its credit stays low until the session expires.
	if s.loop.countedPeriod == uint8(period) || now.Sub(s.lastReceiveAt) > flows.StallTimeout {
		return
	}
	s.loop.countedPeriod = uint8(period)
	if census.sessionCount++; s.isStarved(now) {
		census.starvedCount++
	}
}

// isStarved reports whether the session loses packets on many paths. The bonus of earnArrivalCredit can keep its credit high meanwhile.
func (s *Session) isStarved(now machine.Time) bool {
	suspectCount := 0
	for path := range s.iteratePaths(s.busyPaths) {
		if path.state == pathSuspect {
			suspectCount++
		}
	}
	return suspectCount >= starvedSuspectCount || s.loop.credit.isLow(now)
}

// earnArrivalCredit follows each acknowledgment. One that has met no queue earns a bonus, unless the gateway sees a bottleneck.
func (s *Session) earnArrivalCredit(now machine.Time, header wire.AckHeader) {
	s.loop.hasBottleneck = header.HasBottleneck && !s.traits.measuresLoop || s.Resources.census.hasBottleneck
	if !s.loop.hasBottleneck && now.Sub(s.peer.ackSentAt) <= s.GetBaseRTT()+minCommonQueue {
		s.loop.credit.add(now, 1)
	}
}

// HasBottleneck reports whether the gateway has recently seen a bottleneck that many sessions share. Other relays would not avoid it.
func (s *Session) HasBottleneck() bool { return s.loop.hasBottleneck }
