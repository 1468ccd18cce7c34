package registry_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/registry/registrytest"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

var natClasses = []wire.Reachability{wire.ReachabilityPublic, wire.ReachabilityCone, wire.ReachabilitySymmetric}

func waitForReachability(n *registrytest.Network, timeout time.Duration, expected wire.Reachability) time.Duration {
	return n.WaitUntil(timeout, "a listing as "+expected.String(), func() bool {
		for _, g := range n.Gateways {
			if entries := g.BuildTable(n.Now()).Entries; len(entries) == 1 && entries[0].Reachability == expected {
				return true
			}
		}
		return false
	})
}

func TestRegistrationAtLongRoundTrips(t *testing.T) {
	for _, gatewayCount := range []int{1, 12} {
		for _, rtt := range []time.Duration{time.Second, 1900 * time.Millisecond, 3 * time.Second} {
			for _, class := range natClasses {
				t.Run(fmt.Sprint(gatewayCount, "_", rtt, "_", class), func(t *testing.T) {
					n := registrytest.NewNetwork(t, 1, gatewayCount, false)
					r := n.StartRelay(relay.Config{}, link.Config{Delay: rtt / 2, NAT: link.NATConfig{Kind: class, Filtering: true}})
					t.Log(waitForReachability(n, 8*rtt, class))
					n.RunFor(2 * time.Minute)
					if status := r.GetStatus(n.Now()); !status.Registered || status.Counters.RegistrationCount != 1 || status.Reachability != class {
						t.Errorf("status = %+v, expected one lasting registration", status)
					}
				})
			}
		}
	}
}

func TestClassificationFollowsTheFirewall(t *testing.T) {
	n, isOpen := registrytest.NewNetwork(t, 1, 1, false), true
	n.Filter = func(source, _ netip.AddrPort, _ []byte) bool {
		return isOpen || source.Port() != registrytest.ProbePort
	}
	n.StartRelay(relay.Config{}, link.Config{})
	for range 3 {
		isOpen = true
		waitForReachability(n, 17*time.Second, wire.ReachabilityPublic)
		isOpen = false
		waitForReachability(n, 17*time.Second, wire.ReachabilityCone)
	}
}

func TestSymmetricNATIsFoundWithoutADirectory(t *testing.T) {
	n := registrytest.NewNetwork(t, 1, 2, false)
	n.Directory.Close()
	n.StartRelay(relay.Config{}, link.Config{NAT: link.NATConfig{Kind: wire.ReachabilitySymmetric, Filtering: true}})
	waitForReachability(n, time.Second, wire.ReachabilitySymmetric)
}

func TestMappedPortIsListedOnlyWhileProbesArriveThere(t *testing.T) {
	const mappedPort = 4500
	n, isForwarding := registrytest.NewNetwork(t, 1, 1, false), true
	var translated netip.AddrPort
	n.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		if isForwarding && destination.Port() == mappedPort {
			n.Inject(source, translated, datagram)
		}
		return source.Port() != registrytest.ProbePort
	}
	r := n.StartRelay(relay.Config{}, link.Config{})
	n.RunFor(time.Second)
	translated = r.GetStatus(n.Now()).ObservedAddress
	r.SetMappedPort(n.Now(), mappedPort)
	waitForReachability(n, time.Second, wire.ReachabilityPublic)
	if listed := n.Gateways[0].BuildTable(n.Now()).Entries[0].Address; listed.Port() != mappedPort {
		t.Errorf("the relay is listed at %v, expected port %d", listed, mappedPort)
	}
	isForwarding = false
	waitForReachability(n, 17*time.Second, wire.ReachabilityCone)
	if listed := n.Gateways[0].BuildTable(n.Now()).Entries[0].Address; listed != translated {
		t.Errorf("the relay is listed at %v, expected %v", listed, translated)
	}
}
