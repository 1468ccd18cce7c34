package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

func TestBottleneckNeedsManyStarvedSessionsAndEndsWithThem(t *testing.T) {
	for _, test := range []struct {
		sessionCount, starvedCount int
		hasBottleneck              bool
	}{{4, 4, false}, {5, 5, true}, {200, 19, false}, {200, 20, true}} {
		resources, now := NewResources(1<<20), machine.Time(time.Hour+creditInterval)
		sessions := make([]Session, test.sessionCount)
		for period, starvedCount := range []int{test.starvedCount, 0, 0} {
			for index := range sessions {
				session := &sessions[index]
				if session.Resources, session.loop.credit, session.lastReceiveAt = resources, (credit{}), now; index < starvedCount {
					session.loop.credit.add(now, -maxCredit)
				}
				// Frequent calls must not add to the count.
				session.countInCensus(now)
				session.countInCensus(now)
			}
			if expected := test.hasBottleneck && period == 1; resources.census.hasBottleneck != expected {
				t.Errorf("%+v: hasBottleneck = %t in period %d", test, !expected, period)
			}
			now = now.Add(creditInterval)
		}
	}
}

func TestBottleneckWithholdsTheBonusAndPostponesAnOutage(t *testing.T) {
	for _, hasBottleneck := range []bool{false, true} {
		pair := newIdlePair(t)
		sender := pair.sender.session
		pair.gateway.session.Resources.census.hasBottleneck = hasBottleneck
		sender.loop.credit.add(pair.now, lowCredit/2-sender.loop.credit.get(pair.now))
		sender.sendPoll(pair.now)
		pair.deliver(&pair.sender, &pair.gateway, nil)
		pair.deliver(&pair.gateway, &pair.sender, nil)
		if gain := sender.loop.credit.get(pair.now) - lowCredit/2; gain > 0.5 == hasBottleneck || sender.HasBottleneck() != hasBottleneck {
			t.Errorf("hasBottleneck = %t: the exchange gained %v, and HasBottleneck = %t", hasBottleneck, gain, sender.HasBottleneck())
		}
		start := pair.now
		for sender.requestPoll(start); sender.GetOutageStart() == 0 && pair.now.Sub(start) < time.Minute; sender.Advance(pair.now) {
			pair.now = pair.now.Add(10 * time.Millisecond)
		}
		if delay := pair.now.Sub(start); delay >= urgentProgressAge != hasBottleneck || delay > urgentProgressAge+outageTimeout || sender.HasBottleneck() {
			t.Errorf("hasBottleneck = %t: the outage started after %v", hasBottleneck, delay)
		}
	}
}

func TestSessionWithSeveralSuspectPathsIsStarvedDespiteItsCredit(t *testing.T) {
	s, now := newUnmeasuredSession(t)
	for index, path := range s.paths {
		if path.state = pathSuspect; s.isStarved(now) != (index+1 >= starvedSuspectCount) {
			t.Errorf("isStarved = %t with %d suspect paths", s.isStarved(now), index+1)
		}
	}
}
