package transport

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

// dropLargePacket sends a full-size packet from the sender that never arrives.
func (p *testPair) dropLargePacket() {
	session := p.sender.session
	session.sendProbe(p.now, session.paths[0], session.buildProbe(p.now, session.paths[0], congestion.PacketSize))
	p.sender.sent, p.sender.sentSizes = nil, nil
}

func (p *testPair) expectLargePackets(t *testing.T, duration time.Duration, expectedCount int) {
	t.Helper()
	count := 0
	p.runSteps(int(duration.Milliseconds()), func(datagram []byte) {
		if len(datagram) > smallPacketSize {
			count++
		}
	})
	if count != expectedCount {
		t.Fatalf("the sender sent %d large packets in %v, expected %d", count, duration, expectedCount)
	}
}

func TestLargeLossIsRecheckedAfterTheReorderDelay(t *testing.T) {
	for _, lossCount := range []int{1, 2} {
		pair := newIdlePair(t)
		for range lossCount {
			pair.dropLargePacket()
		}
		pair.expectLargePackets(t, maxReorderDelay, 1)
		pair.expectLargePackets(t, time.Second, 1)
		pair.expectLargePackets(t, time.Minute, 0)
	}
}

// deliverLargePacket sends a full-size packet from the sender and waits for its confirmation.
func (p *testPair) deliverLargePacket() {
	session := p.sender.session
	session.sendProbe(p.now, session.paths[0], session.buildProbe(p.now, session.paths[0], congestion.PacketSize))
	p.runSteps(1, nil)
}

func TestOvertakenLossIsRecheckedBeforeThePathIsRestricted(t *testing.T) {
	pair := newIdlePair(t)
	pair.dropLargePacket()
	pair.deliverLargePacket()
	pair.expectLargePackets(t, maxReorderDelay-2*time.Millisecond, 0)
	pair.expectLargePackets(t, 2*time.Millisecond, 1)
}

func TestLossIsNotRecheckedInAnUndetectedOutage(t *testing.T) {
	pair := newIdlePair(t)
	pair.dropLargePacket()
	pair.deliverLargePacket()
	pair.expectLargePackets(t, maxReorderDelay-2*recentConfirmation, 0)
	sender := pair.sender.session
	for sender.keepaliveAt = machine.Never; sender.outageSince == 0; sender.Advance(pair.now) {
		pair.now = pair.now.Add(time.Millisecond)
	}
	if sizes := pair.sender.sentSizes; slices.Max(sizes) > smallPacketSize {
		t.Errorf("the sender sent packets of %v bytes, expected at most %d", sizes, smallPacketSize)
	}
}

func TestLateConfirmationWithAnOverdueLossKeepsTheSmallProof(t *testing.T) {
	pair := newIdlePair(t)
	pair.dropLargePacket()
	sender, path := pair.sender.session, pair.sender.session.paths[0]
	sender.sendProbe(pair.now, path, sender.buildProbe(pair.now, path, congestion.PacketSize))
	sender.sendSmallProbe(pair.now, path)
	sender.suspectPath(pair.now, path)
	pair.deliver(&pair.sender, &pair.gateway, nil)
	pair.now = pair.now.Add(maxUnprovenAge)
	if pair.deliver(&pair.gateway, &pair.sender, nil); path.IsHealthy() || !path.doubt.isSmallConfirmed {
		t.Errorf("IsHealthy = %t and isSmallConfirmed = %t, expected false and true", path.IsHealthy(), path.doubt.isSmallConfirmed)
	}
}

func TestLossOnABusyPathNeedsNoProbe(t *testing.T) {
	pair := newIdlePair(t)
	pair.dropLargePacket()
	for range maxUnprovenAge / time.Second {
		pair.deliverLargePacket()
		pair.expectLargePackets(t, time.Second, 0)
	}
	pair.expectLargePackets(t, time.Minute, 0)
}

func TestNoticeDoesNotWaitForAnOverdueTimer(t *testing.T) {
	for _, isOvertaken := range []bool{false, true} {
		pair := newIdlePair(t)
		if pair.dropLargePacket(); isOvertaken {
			pair.deliverLargePacket()
		}
		pair.sender.session.paths[0].untrackedSince = 0
		if notices := pair.sender.session.appendPathNotices(pair.now.Add(maxUnprovenAge), nil); len(notices) != 1 {
			t.Errorf("isOvertaken = %t: notices = %+v after a pause of %v, expected one", isOvertaken, notices, maxUnprovenAge)
		}
	}
}

func TestNextPathWaitsForTheAllowanceToRefill(t *testing.T) {
	const handshakeSize, handshakeCost = 272, 2 * time.Second
	for gap, expectedDelay := range map[time.Duration]time.Duration{time.Second: 0, minRefillAge: maxRefillAge + handshakeCost - minRefillAge - time.Millisecond} {
		pair := newIdlePair(t)
		pair.dropLargePacket()
		sender, path := pair.sender.session, pair.sender.session.paths[0]
		sender.RemovePath(pair.now, path)
		pair.budget.TakeHandshake(pair.now, handshakeSize)
		pair.now = pair.now.Add(gap)
		sender.AddPath(pair.now, 1, relayAddress, 0, &pair.budget)
		pair.expectLargePackets(t, expectedDelay, 0)
		pair.expectLargePackets(t, time.Second, 1)
	}
}

func TestHandshakesAreLimitedOnlyLongAfterAnUnprovenPacket(t *testing.T) {
	now := machine.Time(time.Hour)
	for lostSince, expected := range map[machine.Time]bool{0: true, now.Add(-time.Second): true, now.Add(-minRefillAge): false} {
		budget := ProbeBudget{pathBudget: pathBudget{lostSince: lostSince}}
		if first, second := budget.TakeHandshake(now, 200), budget.TakeHandshake(now.Add(time.Second), 200); !first || second != expected {
			t.Errorf("lostSince = %d: the results are %t and %t, expected true and %t", lostSince, first, second, expected)
		}
	}
}

func TestBothEndsStayWithinTheAllowanceOfASilentRelay(t *testing.T) {
	const duration, step = 30 * time.Second, 10 * time.Millisecond
	pair, byteCount := newIdlePair(t), 0
	for elapsed := -2 * maxUnprovenAge; elapsed < duration; elapsed += step {
		pair.now = pair.now.Add(step)
		for _, end := range []*testEnd{&pair.sender, &pair.gateway} {
			// Outages that keep starting and ending restart the probes like this.
			path := end.session.paths[0]
			if path.IsHealthy() {
				end.session.sendSmallProbe(pair.now, path)
			}
			end.session.ProbePath(pair.now, path)
			end.session.Advance(pair.now)
			if elapsed >= 0 {
				byteCount += len(end.sent) + len(end.sentSizes)*wire.IPOverhead
			}
			end.sent, end.sentSizes = nil, nil
		}
	}
	if rate := wire.ComputeRate(int64(byteCount), duration); rate > allowanceRate || rate < smallPacketRate {
		t.Errorf("both ends sent %d bytes/s, expected %d to %d", rate, smallPacketRate, allowanceRate)
	}
}

func TestLargeProbeWaitsForThePeersLastLargePacket(t *testing.T) {
	pair := newIdlePair(t)
	pair.dropLargePacket()
	sender, path := pair.sender.session, pair.sender.session.paths[0]
	sender.suspectPath(pair.now, path)
	pair.now = pair.now.Add(dataLease)
	gateway := pair.gateway.session
	gateway.sendProbe(pair.now, gateway.paths[0], gateway.buildProbe(pair.now, gateway.paths[0], congestion.PacketSize))
	pair.gateway.sent, pair.gateway.sentSizes = nil, nil
	pair.now = pair.now.Add(minRefillAge - dataLease)
	pair.expectLargePackets(t, dataLease+refillDuration+maxDelayVariation-minRefillAge, 0)
	pair.expectLargePackets(t, time.Second, 1)
}

func TestProbationFrameImpliesAPathNotice(t *testing.T) {
	pair := newTestPair(t)
	pair.injectFrames([]byte{byte(wire.FrameProbation)})
	if !pair.gateway.session.paths[0].isUnprovenAtPeer {
		t.Error("isUnprovenAtPeer = false, expected true")
	}
}

func TestBudgetExpiresOnlyAfterItsPathsAndDelays(t *testing.T) {
	pair := newIdlePair(t)
	sender, path := pair.sender.session, pair.sender.session.paths[0]
	if pair.budget.IsExpired(pair.now.Add(time.Hour)) {
		t.Error("the budget of a live path expired")
	}
	pair.dropLargePacket()
	sender.RemovePath(pair.now, path)
	if budget := &pair.budget; budget.IsExpired(budget.refilledAt) || !budget.IsExpired(pair.now.Add(time.Minute)) || !budget.IsUnproven() {
		t.Errorf("budget = %+v, expected it to be unproven, and to expire between refilledAt and one minute", *budget)
	}
}

func TestOverdueSmallPacketPreventsALargeProbe(t *testing.T) {
	for _, isSmallDropped := range []bool{false, true} {
		pair := newIdlePair(t)
		pair.dropLargePacket()
		sender, path := pair.sender.session, pair.sender.session.paths[0]
		sender.suspectPath(pair.now, path)
		path.doubt.isSmallConfirmed, path.doubt.isSmallLimitConfirmed = true, true
		if pair.now = pair.now.Add(maxUnprovenAge); isSmallDropped {
			sender.sendSmallProbe(pair.now, path)
		}
		sender.probePath(pair.now.Add(time.Second), path)
		if sizes := pair.sender.sentSizes; slices.Max(sizes) > smallPacketSize == isSmallDropped {
			t.Errorf("isSmallDropped = %t: the sender sent packets of %v bytes, expected a large one only without the drop", isSmallDropped, sizes)
		}
	}
}
