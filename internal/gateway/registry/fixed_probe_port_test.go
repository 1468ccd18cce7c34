package registry_test

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/registry/registrytest"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/knownbug"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

func TestFixedProbePortDetectsAClosedFirewall(t *testing.T) {
	knownbug.ExpectFailure(t, "api-19", "a listing as cone", func(t *testing.T) {
		const entryLifetime = 30 * time.Second
		n, isOpen := registrytest.NewNetwork(t, 1, 1, false), true
		entryExpiryTime := n.Now()
		n.Filter = func(source, _ netip.AddrPort, _ []byte) bool {
			if source.Port() != registrytest.ProbePort {
				return true
			}
			if isOpen || n.Now() < entryExpiryTime {
				entryExpiryTime = n.Now().Add(entryLifetime)
			}
			return n.Now() < entryExpiryTime
		}
		n.StartRelay(relay.Config{}, link.Config{})
		waitForReachability(n, 17*time.Second, wire.ReachabilityPublic)
		isOpen = false
		waitForReachability(n, 17*time.Second, wire.ReachabilityCone)
	})
}
