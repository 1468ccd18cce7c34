package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

func TestBurstOmitsThePacersOlderBacklog(t *testing.T) {
	control, now := newRateControl(64*wire.Kbit), machine.Time(time.Hour)
	for _, size := range []int32{congestion.PacketSize, smallPacketSize} {
		now = now.Add(10 * time.Millisecond)
		control.access.Charge(now, int(size))
		if burstBytes := control.extendBurst(now, size); burstBytes > size {
			t.Errorf("burst = %d bytes, expected at most %d", burstBytes, size)
		}
	}
}

func TestProbeBehindAFullFlightIsSmall(t *testing.T) {
	pair := newIdlePair(t)
	sender, path := pair.getSenderPath()
	pair.dropLargePacket()
	path.state, path.lastDataAt = pathSuspect, pair.now
	if size := sender.getProbeSize(pair.now, path); size != congestion.PacketSize {
		t.Errorf("probe size = %d behind one packet, expected %d", size, congestion.PacketSize)
	}
	path.lastDataAt, sender.monitor.confirmedSendTime, path.inFlightBytes = pair.now, pair.now-1, sender.rate.access.GetInFlightLimit(0)
	if size := sender.getProbeSize(pair.now, path); size != smallPacketSize {
		t.Errorf("probe size = %d behind a full flight, expected %d", size, smallPacketSize)
	}
}

// addDelaySample confirms a packet after rtt. delay is its one-way delay by the two clocks.
func addDelaySample(s *Session, path *Path, sendTime machine.Time, delay, rtt time.Duration) {
	s.sampleDelay(sendTime.Add(rtt), path, transmission{sendTime: sendTime}, 0, 0, &wire.AckBlock{}, wire.ConvertToTicks(sendTime.Add(delay)))
}

// newUnmeasuredSession returns a sender's session with three paths that have no delay sample.
func newUnmeasuredSession(t *testing.T) (*Session, machine.Time) {
	pair := newIdlePair(t)
	s := pair.sender.session
	s.pathTable, s.rate = pathTable{}, newRateControl(congestion.InitialUplinkRate)
	for id := range wire.PathID(3) {
		s.insertPath(&Path{ID: id + 1})
		s.paths[id].setSharedRelay(nil)
	}
	return s, pair.now
}

func TestDrainedQueueIsNoClockStep(t *testing.T) {
	s, now := newUnmeasuredSession(t)
	addDelaySample(s, s.paths[0], now, 50*time.Millisecond, 50*time.Millisecond)
	addDelaySample(s, s.paths[1], now.Add(time.Second), 4*time.Second, 4*time.Second)
	addDelaySample(s, s.paths[1], now.Add(4*time.Second), 2*time.Second, 2*time.Second)
	if s.rate.clockStepAt != 0 {
		t.Error("a shorter queue counted as a step of the clock")
	}
}

func TestPartlySeenClockStepLeavesPathsComparable(t *testing.T) {
	const rtt, step = 50 * time.Millisecond, 3 * time.Second
	s, now := newUnmeasuredSession(t)
	for _, path := range s.paths {
		addDelaySample(s, path, now, rtt, rtt)
	}
	addDelaySample(s, s.paths[0], now.Add(step/3), rtt-step/3, rtt+step*2/3)
	addDelaySample(s, s.paths[0], now.Add(step+time.Second), rtt-step, rtt)
	if lag := s.paths[1].forwardDelay - s.paths[0].forwardDelay; lag.Abs() > maxBulkLag {
		t.Errorf("equal paths differ by %v, expected at most %v", lag, maxBulkLag)
	}
}

func TestFastPathThatJoinsCongestedRelaysKeepsItsBaseDelay(t *testing.T) {
	const rtt, relayQueue, interval = 50 * time.Millisecond, 100 * time.Millisecond, 20 * time.Millisecond
	s, now := newUnmeasuredSession(t)
	slow, fast := s.paths[:2], s.paths[2]
	for index := range 100 {
		now = now.Add(interval)
		delay := rtt + relayQueue*time.Duration(min(index/2, 1))
		addDelaySample(s, slow[index%2], now, delay, delay)
		if s.rate.commonDelay.Update(len(s.paths)); index >= 50 {
			addDelaySample(s, fast, now, rtt, rtt)
		}
	}
	if base, _ := fast.delay.GetBase(); base.Abs() > time.Millisecond {
		t.Errorf("the base delay differs by %v from that of an equal path", base)
	}
}

func TestLargeLossAtALongRoundTripIsProbedOnTheActivePath(t *testing.T) {
	pair := newIdlePair(t)
	sender, path := pair.getSenderPath()
	sender.rate.commonRTT.base = congestion.BaseDelay{}
	sender.rate.commonRTT.base.Update(pair.now, 3*time.Second)
	path.lease.loss.recordLost(&sentPacket{transmission: transmission{sendTime: pair.now.Add(-maxReorderDelay)}, size: congestion.PacketSize})
	sender.monitor.recheckAt = 0
	sender.checkPaths(pair.now)
	if size := path.getUnconfirmedSize(); size != congestion.PacketSize || !path.IsHealthy() {
		t.Errorf("IsHealthy = %t and the largest packet in flight has %d bytes, expected true and a probe of %d", path.IsHealthy(), size, congestion.PacketSize)
	}
}
