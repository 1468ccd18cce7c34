package congestion

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func (l *scriptedLink) expectInFlightDuration(rate wire.Rate, maxDuration time.Duration) {
	l.t.Helper()
	if duration := rate.GetDuration(l.GetInFlightLimit(0) - minIntervalBytes); duration > maxDuration {
		l.t.Fatalf("the in-flight limit occupies the link for %v, expected at most %v", duration, maxDuration)
	}
}

func TestGuessedCapacityStartsNoCompetition(t *testing.T) {
	link := &scriptedLink{t: t, now: machine.Time(time.Hour)}
	link.Init(linkRate * 5 / 2)
	link.addSample(AccessSample{})
	for range 10 {
		link.addSample(AccessSample{Rate: linkRate, Delay: 2 * minAccessInterval})
		if link.isCompeting() {
			t.Fatalf("the session competes at %d bytes/s on a link of %d", link.GetRate(), linkRate)
		}
	}
}

func TestCompetingSessionBoundsItsOwnQueue(t *testing.T) {
	link := newMeasuringLink(t)
	link.finishMeasurement(phaseCompete, fairShare)
	link.addSample(AccessSample{Rate: linkRate / 4, Delay: 3 * time.Second})
	link.expectInFlightDuration(linkRate/4, maxCompeteRTT)
}

func TestFalseRecoveryProbeBuildsABoundedQueue(t *testing.T) {
	const slowRate = linkRate / 20
	link := newSaturatedLink(t)
	link.addSample(AccessSample{Rate: slowRate, Delay: longQueue, HasSlowed: true})
	link.expectTransition(phaseProbe, AccessSample{Rate: slowRate, BurstRate: linkRate})
	link.expectRate(linkRate)
	link.baseRTT = 500 * time.Millisecond
	link.expectInFlightDuration(slowRate, maxCompeteRTT)
}

func TestOneAcknowledgmentOfManyPathsBarelyRaisesTheBaseRTT(t *testing.T) {
	var sampler AccessSampler
	sampler.AddDelivery(Delivery{ConfirmedBytes: PacketSize, BaseRTT: initialAccessRTT})
	sampler.FinishAck(machine.Time(time.Hour), 0, DelayBounds{}, 0)
	for path := range wire.PathID(16) {
		sampler.AddDelivery(Delivery{Path: path, ConfirmedBytes: 8 * PacketSize, BaseRTT: 3 * time.Second})
	}
	if limit := initialAccessRTT * 5 / 4; sampler.baseRTT > limit {
		t.Fatalf("baseRTT = %v, expected at most %v", sampler.baseRTT, limit)
	}
}

func TestProbeOfAFewPacketsPerSecondRaisesTheBandwidth(t *testing.T) {
	const slowRate, pacerEfficiency = 64 * wire.Kbit, 0.85
	link := &scriptedLink{t: t, now: machine.Time(time.Hour)}
	link.Init(slowRate)
	link.expectTransition(phaseYield, AccessSample{Rate: slowRate, Delay: 2 * probeQueueDelay})
	for range 10 * time.Second / minAccessInterval {
		link.addSample(AccessSample{Rate: link.GetRate().Scale(pacerEfficiency)})
	}
	if link.GetBandwidth() < 2*slowRate {
		t.Fatalf("bandwidth = %d bytes/s after 10 s without a queue, expected at least %d", link.GetBandwidth(), 2*slowRate)
	}
}

func TestSmallErrorOfALongFloorIsNoQueue(t *testing.T) {
	link := newSaturatedLink(t)
	link.floor = longQueue
	link.expectTransition(phaseProbe, AccessSample{Rate: linkRate, Delay: longQueue + probeQueueDelay})
}
