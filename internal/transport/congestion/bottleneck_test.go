package congestion

import (
	"math/rand/v2"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const modelTick = 250 * time.Millisecond

// linkModel is a fluid model of sessions behind one queue. Their votes describe the link of two ticks ago.
type linkModel struct {
	Bottleneck
	now    machine.Time
	random *rand.Rand
	votes  []Vote
	// The rates are in packets per second.
	demand, linkRate float64
	// The times are in seconds. routeDelay and randomLoss do not depend on the rate.
	queueLimit, queueDelay, routeDelay, randomLoss float64
	// The first liarCount sessions report a long queue and the loss of every packet, with liarCredentialCount credentials.
	liarCount, liarCredentialCount int
	history                        [3]struct{ delay, loss, deliveredRate float64 }
}

func newLinkModel(seed uint64, sessionCount int) *linkModel {
	demand := 30 * float64(sessionCount)
	m := &linkModel{now: machine.Time(time.Hour), random: rand.New(rand.NewPCG(seed, 0)), votes: make([]Vote, sessionCount), demand: demand, linkRate: 2 * demand, queueLimit: 1}
	m.runFor(10 * time.Second)
	return m
}

// runFor returns the means of the delivered rate and of the link's loss.
func (m *linkModel) runFor(duration time.Duration) (deliveredRate, loss float64) {
	tickCount := int(duration / modelTick)
	for range tickCount {
		m.runTick()
		deliveredRate, loss = deliveredRate+m.history[0].deliveredRate/float64(tickCount), loss+m.history[0].loss/float64(tickCount)
	}
	return deliveredRate, loss
}

func (m *linkModel) runTick() {
	seconds, rate := modelTick.Seconds(), m.demand
	if m.IsLimiting() {
		rate = min(rate, float64(m.queue.GetRate())/PacketSize)
	}
	queueDelay := max(m.queueDelay+(rate/m.linkRate-1)*seconds, 0)
	loss := max(queueDelay-m.queueLimit, 0) * m.linkRate / (rate * seconds)
	copy(m.history[1:], m.history[:])
	m.history[0].deliveredRate = min(rate+m.queueDelay*m.linkRate/seconds, m.linkRate) * (1 - m.randomLoss)
	m.queueDelay = min(queueDelay, m.queueLimit)
	m.history[0].delay, m.history[0].loss = m.queueDelay+m.routeDelay, loss
	seen := m.history[2]
	m.offeredCount, m.deliveredCount = int(rate*seconds), int(m.history[0].deliveredRate*seconds)
	for index := range m.votes {
		vote, user, delay, loss := &m.votes[index], index, seen.delay, seen.loss+m.randomLoss
		if index < m.liarCount {
			user, delay, loss = index%m.liarCredentialCount, 5, 1
		}
		m.OpenVote(vote, wire.UserID(user))
		vote.AddDelay(time.Duration(delay*float64(time.Second)), 0)
		rtt := time.Duration((0.1 + delay) * float64(time.Second))
		vote.AddRTT(m.now, rtt, rtt, false)
		for range 4 {
			isConfirmed := m.random.Float64() >= loss
			vote.AddResolvedPacket(isConfirmed, false)
			vote.AddOutcome(isConfirmed, true)
		}
	}
	m.now = m.now.Add(modelTick)
	m.Update(m.now, len(m.votes), 0, machine.Pause{})
}

func TestRateFollowsABottleneckAndEndsWithIt(t *testing.T) {
	for seed := range uint64(40) {
		m := newLinkModel(seed, 20+int(seed)*5)
		m.linkRate, m.queueLimit = m.demand*(0.15+0.65*m.random.Float64()), []float64{0.03, 0.2, 1, 60}[seed%4]
		m.runFor(20 * time.Second)
		if rate, loss := m.runFor(time.Minute); rate < 0.9*m.linkRate || loss > 0.03 || m.queueDelay > 0.5 {
			t.Errorf("seed %d: %.0f of %.0f packets/s with a loss of %.3f and a queue of %.3f s", seed, rate, m.linkRate, loss, m.queueDelay)
		}
		m.linkRate = 2 * m.demand
		if m.runFor(10 * time.Second); m.IsLimiting() {
			t.Errorf("seed %d: the rate has outlasted the bottleneck by 10 s", seed)
		}
	}
}

func TestCongestionThatNoRateRemovesCostsLittle(t *testing.T) {
	for _, test := range []struct{ routeDelay, randomLoss float64 }{{0, 0.15}, {0.03, 0.15}, {0.15, 0}, {0.4, 0}, {0, 0.33}} {
		m := newLinkModel(1, 100)
		m.routeDelay, m.randomLoss = test.routeDelay, test.randomLoss
		m.runFor(20 * time.Second)
		if rate, _ := m.runFor(time.Minute); rate < 0.85*m.demand*(1-test.randomLoss) {
			t.Errorf("%+v: %.0f of %.0f packets/s", test, rate, m.demand)
		}
	}
}

func TestFewCredentialsLimitNoOtherSession(t *testing.T) {
	for _, test := range []struct{ liarCount, credentialCount int }{{2, 2}, {24, 24}, {150, 4}} {
		m := newLinkModel(1, 200)
		m.liarCount, m.liarCredentialCount = test.liarCount, test.credentialCount
		for range 100 {
			if m.runTick(); m.IsLimiting() || m.GetLimit(m.now, &m.votes[199]).PacketCount != 0 {
				t.Fatalf("%+v: an honest session is limited at a level of %.3f", test, m.level)
			}
		}
	}
}

func TestBacklogOfAPauseStartsNoRate(t *testing.T) {
	var b Bottleneck
	now := machine.Time(time.Hour)
	b.Update(now, 10, 0, machine.Pause{})
	pause := machine.Pause{Start: now, End: now.Add(5 * time.Second)}
	for delay := 5 * time.Second; delay >= 0; delay -= time.Second {
		for user := range wire.UserID(10) {
			vote := &Vote{}
			b.OpenVote(vote, user)
			vote.AddDelay(0, delay)
		}
		now = max(now, pause.End).Add(modelTick)
		if b.Update(now, 10, 0, pause); b.IsLimiting() {
			t.Fatalf("a rate has started at a delay of %v", delay)
		}
	}
}

func TestOnlyLastingInputLagIsOverload(t *testing.T) {
	var b Bottleneck
	for round := range 8 {
		for user := range wire.UserID(10) {
			vote := &Vote{}
			b.OpenVote(vote, user)
			vote.AddDelay(0, min(time.Duration(round)*time.Second, 700*time.Millisecond))
		}
		if b.Update(machine.Time(time.Hour).Add(time.Duration(round)*modelTick), 10, 0, machine.Pause{}); b.IsOverloaded() != (round >= 5) {
			t.Errorf("IsOverloaded = %t in round %d", b.IsOverloaded(), round)
		}
	}
}

func TestSessionLimitDependsOnHowManyUsersAreQueued(t *testing.T) {
	for _, test := range []struct {
		queuedCount   int
		delay         time.Duration
		areRelaysBusy bool
		packetCount   int
	}{
		{2, 10 * time.Second, false, 0}, {3, 10 * time.Second, false, 1}, {9, 2 * time.Second, false, 0}, {10, 900 * time.Millisecond, false, 5},
		{30, 150 * time.Millisecond, false, 0}, {30, 800 * time.Millisecond, true, 0}, {30, 1500 * time.Millisecond, true, 5},
	} {
		var b Bottleneck
		votes, now := make([]Vote, 100), machine.Time(time.Hour)
		// No recent minimum is free of a queue that keeps growing.
		for tick := range 100 {
			for index := range votes {
				delay := time.Duration(0)
				if index < test.queuedCount {
					delay = test.delay * time.Duration(tick) / 100
				}
				b.OpenVote(&votes[index], wire.UserID(index))
				votes[index].AddRTT(now, 100*time.Millisecond+delay, 100*time.Millisecond+delay, test.areRelaysBusy)
			}
			now = now.Add(modelTick)
			b.Update(now, len(votes), 0, machine.Pause{})
		}
		if queued, other := b.GetLimit(now, &votes[0]), b.GetLimit(now, &votes[99]); queued.PacketCount != test.packetCount || other.PacketCount != 0 {
			t.Errorf("%+v: the limits are %+v, and %+v for another session", test, queued, other)
		}
	}
}
