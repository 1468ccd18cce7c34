package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

func TestPathTransitions(t *testing.T) {
	for state := range pathStateCount {
		for event := range pathEventCount {
			expected := state
			switch {
			case event == eventClosed:
				expected = pathClosed
			case state == pathClosed || state == pathFailed:
			case event == eventFailed:
				expected = pathFailed
			case event == eventLeaseExpired:
				expected = pathRestricted
			case event == eventLeaseRenewed && state == pathRestricted, event == eventOverdue && state == pathActive:
				expected = pathSuspect
			case event == eventConfirmed && state != pathRestricted:
				expected = pathActive
			}
			pair := newIdlePair(t)
			sender, path := pair.getSenderPath()
			path.state = state
			sender.applyPathEvent(pair.now, path, event)
			if canSend := sender.canSendData(pair.now, path); path.state != expected || canSend != (expected == pathActive) {
				t.Errorf("event %d in state %d gives state %d and canSendData = %t, expected state %d", event, state, path.state, canSend, expected)
			}
		}
	}
}

func TestOnlyOneGrantedPacketLeavesWithoutALease(t *testing.T) {
	for state := range pathClosed {
		pair := newIdlePair(t)
		sender, path := pair.getSenderPath()
		path.state, path.grantedSize = state, smallPacketSize
		firstNumber := path.nextNumber
		for range 2 {
			sender.sendControl(pair.now.Add(leaseDuration), controlPacket{path: path, request: wire.FrameProbe, size: smallPacketSize})
		}
		if count := len(pair.sender.sentSizes); count != 1 || path.nextNumber < firstNumber+2 {
			t.Errorf("state %d: %d packets left and %d numbers were used, expected 1 and 2", state, count, path.nextNumber-firstNumber)
		}
	}
}

func TestPathFailsOnlyAfterALaterPacketIsConfirmed(t *testing.T) {
	for _, isLaterConfirmed := range []bool{false, true} {
		pair := newIdlePair(t)
		sender, path := pair.getSenderPath()
		sender.applyPathEvent(pair.now, path, eventOverdue)
		if path.probes.count, path.probes.lastAt = maxProbeCount, pair.now; isLaterConfirmed {
			sender.monitor.confirmedSendTime = pair.now
		}
		if sender.checkProbes(pair.now.Add(time.Second), path); (path.state == pathFailed) != isLaterConfirmed {
			t.Errorf("isLaterConfirmed = %t: state = %d", isLaterConfirmed, path.state)
		}
	}
}

// The relay drops the packets of at least minSize bytes in the given directions, and is never evicted, as if outages kept starting.
func TestBothEndsStayWithinTheAllowanceWithoutAnEviction(t *testing.T) {
	allowance := machine.RateLimit{PerSecond: 150, Burst: 4096}
	for _, minSize := range []int{0, 100, 700} {
		for _, isDropping := range [][2]bool{{true, false}, {false, true}, {true, true}} {
			pair := newTestPair(t)
			pair.runSteps(20, nil)
			pair.sender.socket.isSource = true
			pair.sender.session.flows.Find(0).HandleSocketEvents(pair.now, machine.Readable)
			var bucket machine.TokenBucket
			lateDropCount, ends := 0, [2]*testEnd{&pair.sender, &pair.gateway}
			for start := pair.now; pair.now.Sub(start) < time.Minute; pair.now = pair.now.Add(100 * time.Millisecond) {
				for index, end := range ends {
					path := end.session.paths[0]
					path.history.streak, path.window = lossStreak{}, congestion.NewWindow()
					end.session.RestartProbes(pair.now, path)
					end.session.Advance(pair.now)
					pair.deliver(end, ends[1-index], func(datagram []byte) {
						size := len(datagram) + wire.IPOverhead
						if !isDropping[index] || size < minSize {
							return
						}
						datagram[len(datagram)-1]++
						if isAllowed := bucket.Take(pair.now, allowance, float64(size)); pair.now.Sub(start) <= 15*time.Second {
							return
						} else if lateDropCount++; !isAllowed {
							t.Fatalf("minSize %d, directions %v: %d bytes exceed the allowance after %v", minSize, isDropping, size, pair.now.Sub(start))
						}
					})
				}
			}
			if lateDropCount == 0 {
				t.Errorf("minSize %d, directions %v: the path got no revalidation probe", minSize, isDropping)
			}
		}
	}
}

func TestProbeRateIsBoundedWhileAllPathsFail(t *testing.T) {
	const pathCount, duration = 24, time.Minute
	pair := newTestPair(t)
	session := pair.sender.session
	for relay := range wire.RelayID(pathCount - 1) {
		session.AddPath(pair.now, 2+relay, relayAddress, 0, &RelayBudget{})
	}
	for range duration / time.Millisecond {
		pair.now = pair.now.Add(time.Millisecond)
		session.role.(*SenderSession).RecordLocalLink(pair.now)
		session.Advance(pair.now)
	}
	if count, limit := session.Counters.SentPackets, uint64(pathCount+1+maxCredit+duration/creditInterval); count > limit || count < limit/2 {
		t.Errorf("SentPackets = %d in %v, expected %d to %d", count, duration, limit/2, limit)
	}
}

func TestCommonLossNeedsMoreLostProbes(t *testing.T) {
	// Each value of lostBits is the history of the other path: no loss, 3%, 16% and 50%.
	for lostBits, expectedCount := range map[uint32]int16{0: maxProbeCount, 0b10: 5, 0b1010101010: 10, 0xaaaaaaaa: 41} {
		var session Session
		path := &Path{probes: probeSchedule{count: expectedCount - 1}}
		session.paths = []*Path{path, {history: lossHistory{lostBits: lostBits, count: lossHistorySize}}}
		hasFailedEarly := session.hasLostProbes(path)
		if path.probes.count++; hasFailedEarly || !session.hasLostProbes(path) {
			t.Errorf("with lostBits = %b a path does not fail after exactly %d probes", lostBits, expectedCount)
		}
	}
}
