package transport

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

func (p *testPair) getSenderPath() (*SenderSession, *Path) {
	return p.sender.session.role.(*SenderSession), p.sender.session.paths[0]
}

func (e *testEnd) sendLargePacket(now machine.Time) {
	e.session.sendControl(now, controlPacket{path: e.session.paths[0], request: wire.FrameProbe, size: congestion.PacketSize})
}

func (e *testEnd) dropSentPackets() { e.sent, e.sentSizes = nil, nil }

// dropLargePacket sends a full-size packet from the sender that never arrives.
func (p *testPair) dropLargePacket() {
	p.sender.sendLargePacket(p.now)
	p.sender.dropSentPackets()
}

// deliverLargePacket sends a full-size packet from the sender and waits for its confirmation.
func (p *testPair) deliverLargePacket() {
	p.sender.sendLargePacket(p.now)
	p.runSteps(1, nil)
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
		pair.expectLargePackets(t, maxPollInterval+recheckInterval, 1)
		pair.expectLargePackets(t, time.Minute, 0)
	}
}

func TestOvertakenLossIsRecheckedBeforeThePathIsRestricted(t *testing.T) {
	pair := newIdlePair(t)
	pair.dropLargePacket()
	pair.deliverLargePacket()
	pair.expectLargePackets(t, maxReorderDelay-2*time.Millisecond, 0)
	pair.expectLargePackets(t, maxPollInterval+recheckInterval, 1)
}

func TestLossIsNotRecheckedInAnUndetectedOutage(t *testing.T) {
	pair := newIdlePair(t)
	pair.dropLargePacket()
	pair.deliverLargePacket()
	pair.expectLargePackets(t, maxReorderDelay-2*recentConfirmation, 0)
	sender := pair.sender.session
	for sender.loop.pollAt = machine.Never; sender.monitor.outageSince == 0; sender.Advance(pair.now) {
		pair.now = pair.now.Add(time.Millisecond)
	}
	if sizes := pair.sender.sentSizes; slices.Max(sizes) > smallPacketSize {
		t.Errorf("the sender sent packets of %v bytes, expected at most %d", sizes, smallPacketSize)
	}
}

func TestLossOnABusyPathNeedsNoProbe(t *testing.T) {
	pair := newIdlePair(t)
	pair.dropLargePacket()
	for range maxReorderDelay/time.Second + 1 {
		pair.deliverLargePacket()
		pair.expectLargePackets(t, time.Second, 0)
	}
	pair.expectLargePackets(t, time.Minute, 0)
}

func TestPathReportDoesNotWaitForAnOverdueTimer(t *testing.T) {
	for _, isOvertaken := range []bool{false, true} {
		pair := newIdlePair(t)
		if pair.dropLargePacket(); isOvertaken {
			pair.deliverLargePacket()
		}
		pair.sender.session.paths[0].untrackedSince = 0
		if listed := pair.sender.session.buildPathReport(pair.now.Add(listedAge)).Listed; len(listed) != 1 {
			t.Errorf("isOvertaken = %t: listed = %+v after a pause of %v, expected one", isOvertaken, listed, listedAge)
		}
	}
}

func TestNextPathWaitsForTheAllowanceToRefill(t *testing.T) {
	const lastLossTime = 5 * time.Second
	refillTime := lastLossTime + revalidationRate.GetDuration(congestion.PacketSize)
	for reuseTime, expectedDelay := range map[time.Duration]time.Duration{lastLossTime + time.Second: 0, leaseDuration: refillTime - leaseDuration} {
		pair := newIdlePair(t)
		sender, path := pair.getSenderPath()
		pair.dropLargePacket()
		pair.now = pair.now.Add(lastLossTime)
		pair.dropLargePacket()
		sender.RemovePath(pair.now, path)
		pair.now = pair.now.Add(reuseTime - lastLossTime)
		path = sender.AddPath(pair.now, 1, relayAddress, 0, &pair.budget)
		pair.expectLargePackets(t, expectedDelay, 0)
		wasHealthy := path.IsHealthy()
		if pair.expectLargePackets(t, time.Second, 1); wasHealthy || !path.IsHealthy() {
			t.Errorf("IsHealthy = %t before the large probe and %t after it", wasHealthy, path.IsHealthy())
		}
	}
}

func TestHandshakesAreLimitedOnlyLongAfterAnUnvalidatedPacket(t *testing.T) {
	now := machine.Time(time.Hour)
	for leaseStart, expected := range map[machine.Time]bool{0: true, now.Add(-time.Second): true, now.Add(-leaseDuration): false} {
		budget := RelayBudget{inherited: unresolvedLoss{since: leaseStart}}
		if first, second := budget.TakeHandshake(now, 200), budget.TakeHandshake(now.Add(time.Second), 200); !first || second != expected {
			t.Errorf("leaseStart = %d: the results are %t and %t, expected true and %t", leaseStart, first, second, expected)
		}
	}
}

func TestLargeProbeWaitsForThePeersLastLargePacket(t *testing.T) {
	const peerLossTime = 5 * time.Second
	pair := newIdlePair(t)
	pair.dropLargePacket()
	pair.gateway.sendLargePacket(pair.now.Add(peerLossTime))
	pair.gateway.dropSentPackets()
	pair.now = pair.now.Add(leaseDuration)
	pair.expectLargePackets(t, peerLossTime+revalidationRate.GetDuration(congestion.PacketSize)-leaseDuration, 0)
	pair.expectLargePackets(t, time.Second, 1)
}

func TestAcceptedPathHasNoLeaseBeforeAPathReport(t *testing.T) {
	pair := newIdlePair(t)
	sender, _ := pair.getSenderPath()
	path := sender.AddPath(pair.now, 1, relayAddress, 0, &RelayBudget{})
	sender.sealPacket(pair.now, path, append(sender.beginPacket(path), byte(wire.FrameProbe)))
	pair.deliver(&pair.sender, &pair.gateway, nil)
	if state := pair.gateway.session.FindPath(path.ID).state; state != pathRestricted {
		t.Errorf("state = %d, expected %d", state, pathRestricted)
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
	if budget := &pair.budget; budget.IsExpired(pair.now.Add(11*time.Second)) || !budget.IsExpired(pair.now.Add(time.Minute)) {
		t.Errorf("budget = %+v, expected it to expire between 11 s and one minute", *budget)
	}
}

func TestLargeProbeNeedsTheEchoOfASmallOne(t *testing.T) {
	pair := newIdlePair(t)
	pair.dropLargePacket()
	pair.now = pair.now.Add(leaseDuration)
	for range 100 {
		pair.now = pair.now.Add(50 * time.Millisecond)
		pair.sender.session.Advance(pair.now)
	}
	if sizes := pair.sender.sentSizes; slices.Max(sizes) > smallPacketSize {
		t.Errorf("the sender sent packets of %v bytes without an echo", sizes)
	}
	pair.expectLargePackets(t, time.Second, 1)
}

func TestOvertakenReportGivesANewPathNoLease(t *testing.T) {
	pair := newIdlePair(t)
	sender, _ := pair.getSenderPath()
	sender.transmitAck(pair.now)
	earlier := slices.Clone(pair.sender.sent)
	pair.sender.dropSentPackets()
	path := sender.AddPath(pair.now, 1, relayAddress, 0, new(NewExpiredRelayBudget()))
	sender.Advance(pair.now)
	pair.deliver(&pair.sender, &pair.gateway, nil)
	gateway := pair.gateway.session
	if !gateway.HandlePacket(pair.now, relayAddress, wire.Route{}, earlier) || gateway.hasLease(pair.now, gateway.FindPath(path.ID)) {
		t.Error("expected the gateway to accept the earlier report, and the path to have no lease")
	}
}

func TestBunchedProbesGetOneEcho(t *testing.T) {
	for _, size := range []int32{smallPacketSize, congestion.PacketSize} {
		pair := newIdlePair(t)
		sender, path := pair.getSenderPath()
		for range 3 {
			sender.sendControl(pair.now, controlPacket{path: path, request: wire.FrameRevalidation, size: size})
		}
		pair.now = pair.now.Add(leaseDuration)
		if pair.deliver(&pair.sender, &pair.gateway, nil); len(pair.gateway.sentSizes) != 1 {
			t.Errorf("the gateway sent echoes of %v bytes, expected one", pair.gateway.sentSizes)
		}
	}
}

// The relay may begin to drop with a response that the gateway sends late, and no acknowledgment covers it.
func TestUnansweredHandshakeHoldsTheLeaseForTheReorderDelay(t *testing.T) {
	for responseCount, expectedHold := range map[int]bool{1: true, 2: false} {
		pair := newIdlePair(t)
		sender, _ := pair.getSenderPath()
		var budget RelayBudget
		budget.TakeHandshake(pair.now, 200)
		budget.TakeHandshake(pair.now, 200)
		for range responseCount {
			budget.RecordHandshakeResponse()
		}
		path := sender.AddPath(pair.now, 1, relayAddress, 0, &budget)
		pair.runSteps(int((maxReorderDelay - time.Second).Milliseconds()), nil)
		age := pair.now.Sub(path.getUnvalidatedSince(pair.now))
		if !path.IsHealthy() || age > time.Second != expectedHold {
			t.Errorf("%d responses: IsHealthy = %t, and the oldest unvalidated packet is %v old", responseCount, path.IsHealthy(), age)
		}
		if pair.runSteps(int(maxReorderDelay.Milliseconds()), nil); !path.IsHealthy() || budget.inherited.size != 0 {
			t.Errorf("%d responses: IsHealthy = %t and inherited = %+v, expected true and none", responseCount, path.IsHealthy(), budget.inherited)
		}
	}
}

// A gateway that has not heard of a path's end sends on it until its lease expires.
func TestPathThatEndedInAnOutageHoldsTheNextLease(t *testing.T) {
	pair := newIdlePair(t)
	sender, path := pair.getSenderPath()
	sender.startOutage(pair.now)
	sender.RemovePath(pair.now, path)
	path = sender.AddPath(pair.now, 1, relayAddress, 0, &pair.budget)
	for _, step := range []struct {
		duration     time.Duration
		expectedSize int32
	}{{leaseDuration, congestion.PacketSize}, {3 * maxReorderDelay, 0}} {
		if pair.runSteps(int(step.duration.Milliseconds()), nil); !path.IsHealthy() || pair.budget.inherited.size != step.expectedSize {
			t.Fatalf("after %v more, IsHealthy = %t and inherited = %+v, expected true and a size of %d",
				step.duration, path.IsHealthy(), pair.budget.inherited, step.expectedSize)
		}
	}
}

func TestUnansweredProbesLateInTheLeaseUseHalfOfTheAllowance(t *testing.T) {
	pair := newIdlePair(t)
	sender, path := pair.getSenderPath()
	pair.dropLargePacket()
	// The large packet is forgotten without an answer, as after probeRetention.
	sender.discardOlderThan(pair.now, path, machine.Never)
	sender.applyPathEvent(pair.now, path, eventOverdue)
	pair.now = pair.now.Add(baseDataAge)
	for end := pair.now.Add(leaseDuration - baseDataAge); pair.now < end; pair.now = pair.now.Add(10 * time.Millisecond) {
		if pair.now >= path.probes.nextAt {
			sender.checkProbes(pair.now, path)
			sender.transmitControl(pair.now)
		}
	}
	sentBytes, limit := len(pair.sender.sent), smallPacketSize+(allowanceRate/2).GetByteCount(leaseDuration-baseDataAge)
	if sentBytes == 0 || sentBytes > limit {
		t.Errorf("the probes have %d bytes, expected 1 to %d", sentBytes, limit)
	}
}

func TestPollInFlightDoesNotPostponeARecheck(t *testing.T) {
	pair := newIdlePair(t)
	sender, path := pair.getSenderPath()
	path.lease.loss.add(pair.now, pair.now, congestion.PacketSize)
	pair.runSteps(int((maxReorderDelay - time.Second).Milliseconds()), nil)
	pair.now = pair.now.Add(time.Second)
	sender.sendPoll(pair.now)
	pair.sender.dropSentPackets()
	for range 2 {
		sender.recheckPaths(pair.now)
	}
	if sizes := pair.sender.sentSizes; len(sizes) != 1 || sizes[0] != wire.MaxDatagramSize {
		t.Errorf("the rechecks sent packets of %v bytes, expected one of %d", sizes, wire.MaxDatagramSize)
	}
}

func TestLargeProbeWaitsLongerAfterAPacketWithExcessiveDelay(t *testing.T) {
	const lastLossTime, excessDelay = 5 * time.Second, 2 * time.Second
	pair := newIdlePair(t)
	pair.dropLargePacket()
	pair.now = pair.now.Add(lastLossTime)
	pair.sender.session.rate.commonRTT.latest = maxDelayVariation + excessDelay
	pair.dropLargePacket()
	pair.now = pair.now.Add(leaseDuration - lastLossTime)
	pair.expectLargePackets(t, lastLossTime+excessDelay+revalidationRate.GetDuration(congestion.PacketSize)-leaseDuration, 0)
	pair.expectLargePackets(t, time.Second, 1)
}
