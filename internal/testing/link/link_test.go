package link_test

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

func TestRateCountsHeadersInBothDirections(t *testing.T) {
	f := newFixture(t, link.Config{UplinkRate: wire.Mbit, DownlinkRate: 5 * wire.Mbit, QueueDuration: 100 * time.Millisecond})
	address := f.openMapping(1)
	for range 5000 {
		f.sendToPeer(0, 1, wire.MaxDatagramSize)
		sendStamped(f.peers[1], f.Now(), address, wire.MaxDatagramSize)
		f.RunFor(time.Millisecond)
	}
	expectNear(t, "uplink rate", getRate(f.peers[0].arrivals), float64(wire.Mbit), 10)
	expectNear(t, "downlink rate", getRate(f.arrivals), float64(5*wire.Mbit), 50)
	uplink := f.host.GetCounters(f.Now()).Uplink
	expectNear(t, "utilization", float64(uplink.TransmittedBytes)/uplink.CapacityBytes, 1, 0.01)
}

func TestQueueDropsTail(t *testing.T) {
	for queueDuration, expectedCount := range map[time.Duration]float64{0: 3, 200 * time.Millisecond: 20} {
		f := newFixture(t, link.Config{UplinkRate: wire.Mbit, QueueDuration: queueDuration})
		f.host.SetRateFactor(f.Now(), 0.5)
		f.sendToPeer(0, 100, wire.MaxDatagramSize)
		f.RunFor(time.Second)
		expectNear(t, "delivered packets", float64(len(f.peers[0].arrivals)), expectedCount, 0)
	}
}

func TestDelayJitterAndOrder(t *testing.T) {
	f := newFixture(t, link.Config{
		Delay: 20 * time.Millisecond, Jitter: 10 * time.Millisecond,
		LocatePeer: func(peer netip.AddrPort) link.PeerLocation {
			return link.PeerLocation{Delay: time.Duration(peer.Port()-1000) * 7 * time.Millisecond}
		},
	})
	for index := range 4000 {
		f.sendToPeer(index%2, 1, 100)
		f.RunFor(50 * time.Millisecond)
	}
	for peerIndex, expectedMean := range []float64{0.025, 0.032} {
		total := 0.0
		for _, received := range f.peers[peerIndex].arrivals {
			delay := received.time.Sub(received.sendTime).Seconds()
			expectNear(t, "delay", delay, expectedMean, 0.005)
			total += delay
		}
		expectNear(t, "mean delay", total/2000, expectedMean, 0.0003)
	}

	f.peers[0].arrivals = nil
	for range 1000 {
		f.sendToPeer(0, 1, 100)
		f.RunFor(time.Millisecond)
	}
	for index, received := range f.peers[0].arrivals[1:] {
		if received.sendTime < f.peers[0].arrivals[index].sendTime {
			t.Fatalf("packet %d was reordered", index+1)
		}
	}
}

func TestBurstLossMatchesFractionAndRunLength(t *testing.T) {
	const packetCount, lossFraction, burstPackets = 400_000, 0.012, 2.5
	f := newFixture(t, link.Config{LossFraction: lossFraction, LossBurstPackets: burstPackets})
	for range packetCount {
		f.sendToPeer(0, 1, 8)
		f.RunFor(time.Millisecond)
	}
	arrivals, runCount := f.peers[0].arrivals, 0.0
	for index, received := range arrivals[1:] {
		if received.sendTime.Sub(arrivals[index].sendTime) > time.Millisecond {
			runCount++
		}
	}
	lostCount := float64(packetCount - len(arrivals))
	standardError := math.Sqrt(lossFraction * (2*burstPackets - 1) / packetCount)
	expectNear(t, "loss fraction", lostCount/packetCount, lossFraction, 3*standardError)
	expectNear(t, "mean run length", lostCount/runCount, burstPackets, 0.15)
}

func TestMTUDropsLargerPackets(t *testing.T) {
	f := newFixture(t, link.Config{MTU: 1000})
	f.sendToPeer(0, 1, 972)
	f.sendToPeer(1, 1, 973)
	f.RunFor(time.Second)
	expectNear(t, "packets at the MTU", float64(len(f.peers[0].arrivals)), 1, 0)
	expectNear(t, "packets above the MTU", float64(len(f.peers[1].arrivals)), 0, 0)
}

func TestRateFactorAndPauseApplyToQueuedPackets(t *testing.T) {
	f := newFixture(t, link.Config{UplinkRate: 10 * fullWireSize, QueueDuration: time.Second})
	startTime := f.Now()
	f.sendToPeer(0, 10, wire.MaxDatagramSize)
	f.RunFor(450 * time.Millisecond)
	f.host.SetRateFactor(f.Now(), 0.5)
	f.RunFor(50 * time.Millisecond)
	f.host.Pause(f.Now(), 2*time.Second)
	sendStamped(f.peers[0], f.Now(), f.peers[0].arrivals[0].source, 8)
	f.RunFor(1999 * time.Millisecond)
	expectNear(t, "packets sent before the resumption", float64(len(f.peers[0].arrivals)), 4, 0)
	f.RunFor(5 * time.Second)
	expectNear(t, "last arrival", f.peers[0].arrivals[9].time.Sub(startTime).Seconds(), 0.45+2+0.55/0.5, 1e-6)
	expectNear(t, "inbound arrival", f.arrivals[0].time.Sub(startTime).Seconds(), 2.5, 1e-6)
}

func TestCollapseNeedsMoreActiveUsersThanTheLimit(t *testing.T) {
	f := newFixture(t, link.Config{UplinkRate: 8 * wire.Mbit, QueueDuration: time.Second, Collapse: link.CollapseConfig{UserCount: 3, RateFactor: 0.2}})
	forward := func(userCount, size int) link.Counters {
		for index := range 2 * userCount {
			route := wire.Route{Type: wire.TypeData, Attachment: wire.AttachmentID(index / 2)}
			f.host.Send(f.peers[0].GetLocalAddress(), route.Append(f.host.GetSendBuffer())[:size])
		}
		f.RunFor(10 * time.Second)
		return f.host.GetCounters(f.Now())
	}
	expectNear(t, "collapse at the user limit", forward(3, 1001).CollapsedDuration.Seconds(), 0, 0)
	expectNear(t, "collapse at 2,000 bytes per user", forward(4, 1000).CollapsedDuration.Seconds(), 0, 0)
	counters := forward(4, 1001)
	expectNear(t, "collapse above both", counters.CollapsedDuration.Seconds(), 6, 0.11)
	expectNear(t, "capacity", counters.Uplink.CapacityBytes, 1e6*(30-0.8*counters.CollapsedDuration.Seconds()), 1)
}

func TestNATMappingAndFiltering(t *testing.T) {
	for name, test := range map[string]struct {
		config                            link.NATConfig
		acceptsUnsolicited, sharesMapping bool
	}{
		"public":               {link.NATConfig{Kind: wire.ReachabilityPublic, Filtering: true}, true, true},
		"cone":                 {link.NATConfig{Kind: wire.ReachabilityCone, Filtering: true}, false, true},
		"symmetric":            {link.NATConfig{Kind: wire.ReachabilitySymmetric, Filtering: true}, false, false},
		"symmetric, no filter": {link.NATConfig{Kind: wire.ReachabilitySymmetric}, true, true},
	} {
		test.config.IdleTimeout = 30 * time.Second
		f := newFixture(t, link.Config{NAT: test.config})
		address := f.openMapping(0)
		if actual := f.isReachable(1, address); actual != test.acceptsUnsolicited {
			t.Errorf("%s: accepts an unsolicited datagram = %t", name, actual)
		}
		if actual := f.openMapping(1) == address && f.isReachable(1, address); actual != test.sharesMapping {
			t.Errorf("%s: shares a mapping between peers = %t", name, actual)
		}
		for range 3 {
			if f.RunFor(29 * time.Second); !f.isReachable(0, address) {
				t.Errorf("%s: mapping expired while in use", name)
			}
		}
		f.RunFor(30 * time.Second)
		isPublic := test.config.Kind == wire.ReachabilityPublic
		if f.isReachable(0, address) != isPublic || (f.openMapping(0) == address) != isPublic {
			t.Errorf("%s: mapping survives the idle timeout = %t", name, !isPublic)
		}
	}
}

func TestFullNATTableEvictsLeastRecentlyUsedMapping(t *testing.T) {
	f := newFixture(t, link.Config{NAT: link.NATConfig{Kind: wire.ReachabilitySymmetric, Filtering: true, IdleTimeout: time.Hour}})
	usedAddress, idleAddress := f.openMapping(0), f.openMapping(1)
	for port := range uint16(108) {
		sendStamped(f.host, f.Now(), netip.AddrPortFrom(f.peers[0].GetLocalAddress().Addr(), 2000+port), 8)
		if !f.isReachable(0, usedAddress) {
			t.Fatalf("mapping in use was evicted after %d others", port)
		}
	}
	if count := f.host.GetCounters(f.Now()).EvictedMappings; count != 10 || f.isReachable(1, idleAddress) {
		t.Errorf("evicted %d mappings, expected the 10 oldest", count)
	}
}

func TestAddressChangeDropsPacketsDuringOutage(t *testing.T) {
	f := newFixture(t, link.Config{})
	oldAddress, newAddress := f.openMapping(0), netip.MustParseAddr("127.1.1.1")
	f.host.ChangeAddress(f.Now(), newAddress, time.Second)
	f.sendToPeer(1, 1, 8)
	f.RunFor(time.Second)
	if len(f.peers[1].arrivals) > 0 || f.isReachable(0, oldAddress) {
		t.Error("a packet crossed during the outage or through the old address")
	}
	if actual := f.openMapping(0).Addr(); actual != newAddress {
		t.Errorf("source address = %s, expected %s", actual, newAddress)
	}
}

func TestSteadyStateDoesNotAllocate(t *testing.T) {
	f := newFixture(t, link.Config{UplinkRate: 100 * wire.Mbit, NAT: link.NATConfig{Kind: wire.ReachabilityCone, Filtering: true}})
	allocations := testing.AllocsPerRun(1000, func() {
		f.arrivals, f.peers[0].arrivals = f.arrivals[:0], f.peers[0].arrivals[:0]
		f.isReachable(0, f.openMapping(0))
	})
	expectNear(t, "allocations per round trip", allocations, 0, 0)
}

func TestFirstMappingUsesLeastRecentlyReleasedPort(t *testing.T) {
	config := link.Config{Address: hostAddress, FirstPortPool: link.NewPortPool([]uint16{2000, 2001, 2002})}
	f := newFixture(t, config)
	process := f.NewProcess(0)
	if _, err := process.ListenUDP(netip.AddrPortFrom(hostAddress, 2000)); err != nil {
		t.Fatal(err)
	}
	emulator := link.NewEmulator(link.NewNetwork(process, process.Now, process.ListenUDP), nil)
	for index, expectedPort := range []uint16{2001, 2002, 2001} {
		if port := f.openMapping(0).Port(); port != expectedPort {
			t.Errorf("port of host %d = %d, expected %d", index, port, expectedPort)
		}
		if index == 0 {
			f.host.Close()
		}
		f.host = emulator.NewHost(config)
		f.host.Start(&f.receiver)
	}
	if port := f.openMapping(1).Port(); port <= 2002 || f.host.GetCounters(f.Now()).PortPoolMisses != 1 {
		t.Errorf("port from an exhausted pool = %d, expected an ephemeral port and one miss", port)
	}
}

func TestCrossMachineBytesExcludePeersAtSharedAddress(t *testing.T) {
	f := newFixture(t, link.Config{SharesAddress: true})
	f.sendToPeer(0, 2, wire.MaxDatagramSize)
	sendStamped(f.host, f.Now(), netip.AddrPortFrom(hostAddress, 2000), wire.MaxDatagramSize)
	if counters := f.host.GetCounters(f.Now()); counters.PeerBytes != 3*fullWireSize || counters.CrossMachineBytes != 2*fullWireSize {
		t.Errorf("counters = %+v, expected 2 of 3 datagrams to cross machines", counters)
	}
}
