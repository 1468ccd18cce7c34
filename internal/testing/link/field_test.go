package link_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

var symmetricNAT = link.NATConfig{Kind: wire.ReachabilitySymmetric, Filtering: true, IdleTimeout: 30 * time.Second}

func TestExtraDelayChangesWithoutReordering(t *testing.T) {
	f := newFixture(t, link.Config{Delay: 10 * time.Millisecond})
	for _, extraDelay := range []time.Duration{0, 150 * time.Millisecond, 0, 0} {
		f.host.SetExtraDelay(f.Now(), extraDelay)
		f.sendToPeer(0, 1, 100)
		f.RunFor(100 * time.Millisecond)
	}
	for index, expected := range []float64{0.01, 0.16, 0.06, 0.01} {
		received := f.peers[0].arrivals[index]
		expectNear(t, "delay", received.time.Sub(received.sendTime).Seconds(), expected, 1e-9)
	}
}

func TestIPv6HasOnePortAndFiltersLikeACone(t *testing.T) {
	f := newFixture(t, link.Config{IsDualStack: true, NAT: symmetricNAT})
	sendOverIPv6 := func(target *peer) netip.AddrPort {
		address := link.GetIPv6Address(target.GetLocalAddress().Addr())
		sendStamped(f.host, f.Now(), netip.AddrPortFrom(address, target.GetLocalAddress().Port()), 8)
		f.RunFor(time.Millisecond)
		return target.arrivals[len(target.arrivals)-1].source
	}
	for _, target := range f.peers {
		target.ListenIPv6(link.GetIPv6Address(target.GetLocalAddress().Addr()))
	}
	address := sendOverIPv6(f.peers[0])
	expectNear(t, "wire size", float64(f.host.GetCounters(f.Now()).Uplink.OfferedBytes), 8+48, 0)
	if address.Addr() != link.GetIPv6Address(hostAddress) || !f.isReachable(0, address) || f.isReachable(1, address) {
		t.Fatalf("%v must be the host's IPv6 address and accept only the contacted peer", address)
	}
	if f.RunFor(time.Minute); f.isReachable(0, address) {
		t.Error("the permission did not expire")
	}
	if later := sendOverIPv6(f.peers[1]); later != address {
		t.Errorf("the address changed from %v to %v", address, later)
	}
}

func TestMappedPortAcceptsEverySourceAndDoesNotExpire(t *testing.T) {
	for _, kind := range []wire.Reachability{wire.ReachabilityCone, wire.ReachabilitySymmetric} {
		for _, grants := range []bool{false, true} {
			f := newFixture(t, link.Config{NAT: link.NATConfig{Kind: kind, Filtering: true, IdleTimeout: time.Second, GrantsPortMapping: grants}})
			address, expected := f.openMapping(0), grants && kind == wire.ReachabilityCone
			mappedAddress, isGranted := f.host.MapPort()
			f.RunFor(time.Minute)
			if isGranted != grants || (mappedAddress == address) != expected || f.isReachable(1, address) != expected || grants && !f.isReachable(1, mappedAddress) {
				t.Errorf("%v NAT with GrantsPortMapping %v: MapPort returned %v, %v for %v", kind, grants, mappedAddress, isGranted, address)
			}
		}
	}
}

func TestExtraPortsGetUniformMappings(t *testing.T) {
	const portCount = 1000
	f := newFixture(t, link.Config{NAT: symmetricNAT})
	var ports []uint16
	for range portCount {
		var sink receiver
		port, err := f.host.OpenPort(sink.HandleDatagram)
		if err != nil {
			t.Fatal(err)
		}
		port.Send(f.peers[0].GetLocalAddress(), make([]byte, 8))
		f.RunFor(time.Millisecond)
		address := f.peers[0].arrivals[len(ports)].source
		ports = append(ports, address.Port())
		reachesMachine := f.isReachable(0, address)
		if port.Close(); reachesMachine || f.isReachable(0, address) || len(sink.arrivals) != 1 {
			t.Fatalf("the port received %d datagrams and the machine %d, expected 1 and 0", len(sink.arrivals), len(f.arrivals))
		}
	}
	slices.Sort(ports)
	for _, probability := range []float64{0.01, 0.5, 0.99} {
		expectNear(t, "port quantile", float64(ports[int(probability*portCount)]), 1024+probability*64512, 3000)
	}
}

func TestExtraPortsAreLimited(t *testing.T) {
	f := newFixture(t, link.Config{})
	for index := range 80 {
		if _, err := f.host.OpenPort(f.HandleDatagram); (err == nil) != (index < 75) {
			t.Fatalf("port %d: error = %v, expected one only beyond three quarters of the socket limit", index, err)
		}
	}
}
