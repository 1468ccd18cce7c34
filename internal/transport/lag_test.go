package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

func TestOnlyPersistentInputLagIsOverload(t *testing.T) {
	var lag inputLag
	start := machine.Time(time.Hour)
	for _, pauseEnd := range []machine.Time{start, start.Add(time.Minute)} {
		for elapsed := time.Duration(0); elapsed < 2*overloadOnset; elapsed += lagInterval {
			for user := range wire.UserID(minLagSampleCount) {
				lag.add(pauseEnd.Add(elapsed), 5*time.Second, user)
			}
			if actual := lag.isOverloaded(pauseEnd.Add(elapsed)); actual != (elapsed >= overloadOnset) {
				t.Fatalf("isOverloaded = %v after %v of lag", actual, elapsed)
			}
		}
	}
}

func TestOneSessionCannotRaiseTheInputLag(t *testing.T) {
	pair := newTestPair(t)
	pair.runSteps(100, nil)
	pair.now = pair.now.Add(lagInterval)
	var frames []byte
	for range 2 * minLagSampleCount {
		frames = wire.AckHeader{Time: wire.ConvertToTicks(pair.now.Add(-time.Minute))}.Append(frames)
	}
	pair.injectFrames(frames)
	if lag := pair.gateway.session.Resources.inputLag.get(pair.now); lag != 0 {
		t.Errorf("input lag = %v, expected 0", lag)
	}
}

func (*testEnd) GetUserID() wire.UserID { return 1 }

func TestSessionsOfOneUserCannotRaiseTheInputLag(t *testing.T) {
	resources := NewResources(1 << 20)
	for range 2 * minLagSampleCount {
		pair := newTestPair(t)
		pair.runSteps(100, nil)
		pair.gateway.session.Resources = resources
		pair.injectFrames(wire.AckHeader{Time: wire.ConvertToTicks(pair.now.Add(-time.Minute))}.Append(nil))
		if lag := resources.inputLag.get(pair.now); lag != 0 {
			t.Fatalf("input lag = %v, expected 0", lag)
		}
	}
}

func TestInputLagIsMeasuredAtALowAcknowledgmentRate(t *testing.T) {
	var lag inputLag
	now := machine.Time(time.Hour)
	for user := range wire.UserID(2 * minLagSampleCount) {
		now = now.Add(lagInterval / 2)
		lag.add(now, time.Second, user)
	}
	if actual := lag.get(now); actual != time.Second {
		t.Errorf("input lag = %v, expected 1s", actual)
	}
}

func TestFallingLagAfterAPauseDoesNotThrottle(t *testing.T) {
	var resources Resources
	for lag := 5 * time.Second; lag >= 0; lag -= time.Second {
		if resources.throttle.update(250*time.Millisecond, lag, minLagSampleCount); resources.IsThrottled() {
			t.Fatalf("the loop is throttled at a lag of %v", lag)
		}
	}
}

func TestWatermarkExcludesUnpolledSocketEvents(t *testing.T) {
	pair := newIdlePair(t)
	drainTime := pair.now
	pair.gateway.session.Resources.RecordDrain(drainTime)
	pair.runSteps(3900, nil)
	if excess := pair.sender.session.role.getWaitStart(pair.now).Sub(drainTime); excess > 0 {
		t.Errorf("the watermark covers %v after the last poll of the origins' sockets", excess)
	}
}

func TestGatewayWritesTheBytesThatItConfirms(t *testing.T) {
	for _, hasProbe := range []bool{false, true} {
		pair := newTestPair(t)
		pair.runSteps(100, nil)
		gateway := pair.gateway.session
		frames := wire.AppendSegmentHeader(nil, wire.FrameStreamTail, gateway.flows.Find(0).GetID(), 0)
		if pair.injectFrames(append(frames, 1)); hasProbe {
			pair.injectFrames([]byte{byte(wire.FrameProbe)})
		} else {
			gateway.Advance(pair.now.Add(flows.ReceiveStallTimeout)) // The download has stalled.
		}
		if count := pair.gateway.socket.writtenBytes; count != 1 {
			t.Errorf("hasProbe = %v: the origin got %d bytes, expected 1", hasProbe, count)
		}
	}
}

func TestLagWithoutDataLeavesEachSessionAMinimumRate(t *testing.T) {
	const sessionCount = 1000
	for lag, sessionRate := range map[time.Duration]wire.Rate{overloadLag: minSessionRate, time.Second: overloadedSessionRate} {
		var throttle loopThrottle
		for range 100 {
			throttle.update(250*time.Millisecond, lag, sessionCount)
		}
		if rate := throttle.pacer.GetRate(); rate != sessionCount*sessionRate {
			t.Errorf("rate = %d at a lag of %v, expected %d", rate, lag, sessionCount*sessionRate)
		}
	}
}

// minLagSampleCount colluding users can fill an interval between two honest acknowledgments.
func TestFalseDelaysDoNotThrottleBesideAnHonestSession(t *testing.T) {
	var resources Resources
	for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += time.Millisecond {
		now := machine.Time(time.Hour).Add(elapsed)
		if elapsed%(70*time.Millisecond) == 0 {
			resources.inputLag.add(now, time.Millisecond, minLagSampleCount)
		}
		for user := range wire.UserID(minLagSampleCount) {
			resources.inputLag.add(now, time.Minute, user)
		}
		if elapsed%(250*time.Millisecond) == 0 {
			resources.RecordTick(now, minLagSampleCount+1)
		}
		if resources.IsThrottled() {
			t.Fatalf("the loop is throttled after %v", elapsed)
		}
		if lag := resources.inputLag.get(now); 2*lag > probeInterval {
			t.Fatalf("input lag = %v after %v, which slows the probes of all sessions", lag, elapsed)
		}
	}
}
