package congestion

import (
	"math/rand/v2"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	linkRate = 10 * wire.Mbit
	linkRTT  = 100 * time.Millisecond
	// longQueue gives a precise measurement.
	longQueue = 2 * maxPauseDuration
)

// scriptedLink gives an AccessLink one sample per minAccessInterval.
type scriptedLink struct {
	AccessLink
	t   *testing.T
	now machine.Time
}

// newSaturatedLink returns a link in phaseYield that has found linkRate.
func newSaturatedLink(t *testing.T) *scriptedLink {
	link := &scriptedLink{t: t, now: machine.Time(time.Hour)}
	link.Init(linkRate)
	link.expectTransition(phaseYield, AccessSample{Rate: linkRate, Delay: probeQueueDelay})
	return link
}

// newMeasuringLink returns a link in phaseMeasure behind longQueue.
func newMeasuringLink(t *testing.T) *scriptedLink {
	link := newSaturatedLink(t)
	link.expectTransition(phaseCompete, AccessSample{Rate: linkRate / 10, Delay: longQueue})
	link.expectRate(linkRate.Scale(fairShare))
	link.expectTransition(phaseMeasure, AccessSample{Rate: link.GetRate(), Delay: longQueue})
	return link
}

func (l *scriptedLink) addSample(sample AccessSample) {
	l.now = l.now.Add(minAccessInterval)
	sample.Duration, sample.BaseRTT, sample.MinDelay = minAccessInterval, linkRTT, sample.Delay
	sample.SendTime, sample.IsLimited, sample.IsBusy = l.now.Add(-linkRTT-sample.Delay), sample.Rate > 0, sample.Rate > 0
	l.Update(l.now, sample)
}

// expectTransition repeats sample until the phase changes.
func (l *scriptedLink) expectTransition(expected accessPhase, sample AccessSample) {
	l.t.Helper()
	for previous, deadline := l.phase, l.now.Add(5*time.Second); l.phase == previous && l.now < deadline; {
		l.addSample(sample)
	}
	if l.phase != expected {
		l.t.Fatalf("phase = %d after %+v, expected %d", l.phase, sample, expected)
	}
}

// finishMeasurement lets the pause remove share of its length from longQueue.
func (l *scriptedLink) finishMeasurement(expected accessPhase, share float64) {
	l.t.Helper()
	l.now = l.GetPauseEnd().Add(linkRTT + longQueue)
	l.expectTransition(expected, AccessSample{Rate: l.GetRate(), Delay: longQueue - time.Duration(share*float64(maxPauseDuration))})
}

func (l *scriptedLink) expectRate(expected wire.Rate) {
	l.t.Helper()
	if rate := l.GetRate(); rate < expected.Scale(0.95) || rate > expected.Scale(1.05) {
		l.t.Fatalf("rate = %d bytes/s, expected about %d", rate, expected)
	}
}

func TestOwnQueueAlternatesBetweenYieldAndProbe(t *testing.T) {
	link := newSaturatedLink(t)
	link.expectRate(linkRate.Scale(0.9))
	link.expectTransition(phaseProbe, AccessSample{Rate: linkRate})
	link.expectRate(linkRate.Scale(1.13))
}

func TestQueueBesideAnIdleSessionKeepsTheRate(t *testing.T) {
	link := newSaturatedLink(t)
	link.expectTransition(phaseProbe, AccessSample{Rate: linkRate})
	link.expectTransition(phaseProbe, AccessSample{Delay: longQueue})
	link.expectRate(linkRate)
}

func TestQueueAfterAnIdlePeriodStartsCompeting(t *testing.T) {
	link := newSaturatedLink(t)
	link.RecordIdleDelay(link.now, DelayBounds{Lower: longQueue, IsCertain: true})
	link.expectRate(linkRate.Scale(fairShare))
	link.RecordIdleDelay(link.now, DelayBounds{})
	link.expectRate(linkRate.Scale(restartGain))
	link.RecordIdleDelay(link.now, DelayBounds{Lower: longQueue})
	link.expectRate(linkRate.Scale(restartGain))
}

func TestGradualDisplacementStartsCompeting(t *testing.T) {
	link := newSaturatedLink(t)
	for rate := linkRate; link.phase != phaseCompete && rate > linkRate/4; rate = rate.Scale(0.98) {
		link.addSample(AccessSample{Rate: rate})
		link.addSample(AccessSample{Rate: rate, Delay: probeQueueDelay})
	}
	link.expectRate(linkRate.Scale(fairShare))
}

func TestMeasuredShareMovesTheRateTowardFairShare(t *testing.T) {
	for share, factor := range map[float64]float64{fairShare / 2: 1.47, fairShare: 1, 0.8: 0.79} {
		link := newMeasuringLink(t)
		link.finishMeasurement(phaseCompete, share)
		link.expectRate(linkRate.Scale(fairShare * factor))
	}
}

func TestQueueThatFallsWithThePauseIsTheSessionsOwn(t *testing.T) {
	newMeasuringLink(t).finishMeasurement(phaseYield, 1)
}

func TestDelayThatIgnoresThePauseIsTheFloor(t *testing.T) {
	link := newMeasuringLink(t)
	link.finishMeasurement(phaseProbe, 0)
	link.expectRate(linkRate.Scale(restartGain))
	link.expectTransition(phaseProbe, AccessSample{Rate: linkRate, Delay: longQueue})
}

func TestGrowthIsSlowUntilOtherTrafficHasLeft(t *testing.T) {
	link := newMeasuringLink(t)
	link.finishMeasurement(phaseCompete, fairShare)
	link.expectTransition(phaseProbe, AccessSample{Rate: link.GetRate()})
	start := link.now
	for link.GetRate() < linkRate && link.now.Sub(start) < time.Minute {
		link.addSample(AccessSample{Rate: link.GetRate()})
	}
	if elapsed := link.now.Sub(start); (elapsed - sharedHoldTime).Abs() > time.Second {
		t.Errorf("the link was full after %v, expected about %v", elapsed, sharedHoldTime)
	}
}

func TestFastBurstsRestoreTheRateOfALinkThatHadSlowed(t *testing.T) {
	link := newSaturatedLink(t)
	for range 10 {
		link.addSample(AccessSample{Rate: linkRate / 10, Delay: longQueue})
	}
	link.expectTransition(phaseProbe, AccessSample{Rate: linkRate / 10, BurstRate: linkRate / 10})
	link.expectRate(linkRate.Scale(0.113))
	link.addSample(AccessSample{Rate: linkRate / 10, BurstRate: linkRate / 2})
	link.expectRate(linkRate)
}

func TestOverflowLowersTheRate(t *testing.T) {
	link := newSaturatedLink(t)
	link.expectTransition(phaseProbe, AccessSample{Rate: linkRate})
	for range 2 {
		link.addSample(AccessSample{Rate: linkRate})
		link.addSample(AccessSample{Rate: linkRate, OverflowLoss: 0.1})
	}
	link.expectRate(linkRate.Scale(overflowGain))

	link = newMeasuringLink(t)
	link.finishMeasurement(phaseCompete, fairShare/2)
	rate := link.GetRate()
	link.addSample(AccessSample{Rate: link.GetRate(), Delay: longQueue, OverflowLoss: 0.1})
	link.expectRate(rate.Scale(0.9 * competeOverflowGain))
}

func TestHeavyLossLowersTheRateToThatOfTheBursts(t *testing.T) {
	const slowRate = linkRate / 100
	for _, test := range []struct {
		loss                    float64
		burstRate, expectedRate wire.Rate
	}{
		{0.6, slowRate, slowRate.Scale(overflowGain)},
		{0.05, slowRate, linkRate.Scale(0.95 * overflowGain)},
		{0.6, 0, linkRate.Scale(0.4 * overflowGain)},
	} {
		link := &scriptedLink{t: t, now: machine.Time(time.Hour)}
		link.Init(linkRate)
		link.addSample(AccessSample{OverflowLoss: test.loss, RoundBurstRate: test.burstRate})
		link.expectRate(test.expectedRate)
	}
}

func TestPauseThatEmptiesAShortQueueKeepsTheCapacity(t *testing.T) {
	const shortQueue = minPauseDuration / 2
	link := newSaturatedLink(t)
	link.expectTransition(phaseCompete, AccessSample{Rate: linkRate.Scale(0.45), Delay: shortQueue})
	link.expectTransition(phaseMeasure, AccessSample{Rate: link.GetRate(), Delay: shortQueue})
	link.now = link.GetPauseEnd().Add(linkRTT)
	link.expectTransition(phaseProbe, AccessSample{Rate: link.GetRate()})
	link.expectTransition(phaseCompete, AccessSample{Rate: linkRate.Scale(0.45), Delay: shortQueue})
	link.expectRate(linkRate.Scale(fairShare))
}

func TestLossWithoutAFullQueueIsAnOverflowOnlyInTwoSuccessiveRounds(t *testing.T) {
	const packetCount = 100
	var detector overflowDetector
	now := machine.Time(time.Hour)
	for index, round := range []struct {
		lostCount  int
		queue      time.Duration
		isOverflow bool
	}{
		{20, 0, false}, {0, 0, false}, {20, 0, false}, {20, 0, true},
		{0, longQueue, false}, {40, longQueue / 4, false}, {0, 0, false}, {40, longQueue, true},
	} {
		now = now.Add(time.Second)
		detector.addDelivery(Delivery{ConfirmedBytes: (packetCount - round.lostCount) * PacketSize, LostBytes: round.lostCount * PacketSize, SendTime: now, LostSendTime: now})
		if loss := detector.evaluate(now, now, linkRTT, round.queue); loss > 0 != round.isOverflow {
			t.Errorf("round %d: overflow loss = %v, expected an overflow: %t", index, loss, round.isOverflow)
		}
	}
}

func TestOverflowDetectorLearnsRandomLoss(t *testing.T) {
	for _, randomLoss := range []float64{0, 0.02, 0.06, 0.15} {
		var detector overflowDetector
		random, now := rand.New(rand.NewPCG(1, 2)), machine.Time(time.Hour)
		countOverflows := func(packetCount int, loss float64) (count int) {
			for index := range packetCount {
				now = now.Add(time.Millisecond)
				delivery := Delivery{Path: wire.PathID(index % 8), ConfirmedBytes: PacketSize, SendTime: now.Add(-linkRTT), LostSendTime: now.Add(-linkRTT)}
				if random.Float64() < loss {
					delivery.ConfirmedBytes, delivery.LostBytes = 0, PacketSize
				}
				if detector.addDelivery(delivery); index%50 == 0 && detector.evaluate(now, delivery.SendTime, 3*linkRTT, 0) > 0 {
					count++
				}
			}
			return count
		}
		countOverflows(5000, randomLoss)
		if falseCount, trueCount := countOverflows(30_000, randomLoss), countOverflows(600, 2*randomLoss+0.15); falseCount > 1 || trueCount == 0 {
			t.Errorf("random loss %v: %d false and %d true overflows, expected at most 1 and at least 1", randomLoss, falseCount, trueCount)
		}
	}
}
