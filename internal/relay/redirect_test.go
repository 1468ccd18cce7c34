package relay_test

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
)

func TestRedirectToAnUpdatedGatewayIsRepeatedWithTheNewManifest(t *testing.T) {
	for name, makeOutdated := range map[string]func(*identity.GatewayEntry){
		"ID":  func(entry *identity.GatewayEntry) { entry.ID = 9 },
		"key": func(entry *identity.GatewayEntry) { entry.ExchangeKey[0]++ },
		"address": func(entry *identity.GatewayEntry) {
			entry.Addresses = []netip.AddrPort{netip.AddrPortFrom(entry.Addresses[0].Addr(), 9)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			hasRequestedManifest := false
			f := newFixture(t, relay.Config{OnUnknownGateway: func() { hasRequestedManifest = true }}, link.Config{})
			current, target := f.Manifest.Gateways[f.getStatus().Gateway-1], f.Manifest.Gateways[2-f.getStatus().Gateway]
			outdated := target
			makeOutdated(&outdated)
			f.relay.SetManifest(&identity.Manifest{Gateways: []identity.GatewayEntry{current, outdated}})
			f.RunFor(2 * time.Second)
			f.getGateway().Close(f.Now()) // It redirects its relays, and still answers them.
			f.WaitUntil(5*time.Second, "a request for the manifest", func() bool { return hasRequestedManifest })
			f.relay.SetManifest(&identity.Manifest{Gateways: []identity.GatewayEntry{current, target}})
			f.WaitUntil(3*time.Second, "registration with the target", func() bool { return f.getStatus().Gateway == target.ID })
		})
	}
}
