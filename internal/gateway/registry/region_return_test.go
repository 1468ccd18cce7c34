package registry_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/registry/registrytest"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
)

func TestReturningOrNewRegionGetsItsOwnRelays(t *testing.T) {
	for seed := range byte(8) {
		n, isNew := registrytest.NewNetwork(t, seed, 2, false), seed%2 == 0
		n.Manifest.Gateways[0].Region, n.Manifest.Gateways[1].Region = "us", "eu"
		n.Gateways[0].Restart()
		n.Gateways[1].Process.Kill()
		regions := map[netip.Addr]int{n.Gateways[1].Address.Addr(): 1}
		n.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
			isLocal := regions[source.Addr()] == regions[destination.Addr()]
			if retained := bytes.Clone(datagram); !isLocal {
				n.Schedule(50*time.Millisecond, func(machine.Time) { n.Inject(source, destination, retained) })
			}
			return isLocal
		}
		initial := *n.Manifest
		if isNew {
			initial.Gateways = initial.Gateways[:1]
		}
		var relays []*registrytest.Relay
		for index := range 40 {
			ip := n.AllocateIP()
			regions[ip] = index % 2
			relays = append(relays, n.StartRelay(relay.Config{Manifest: &initial}, link.Config{Address: ip}))
			n.RunFor(300 * time.Millisecond)
		}
		n.RunFor(20 * time.Second)
		n.Gateways[0].UserCount, n.Gateways[1].UserCount = 20, 20
		n.Gateways[1].Restart()
		for _, r := range relays {
			r.SetManifest(n.Manifest)
		}
		n.RunFor(90 * time.Second)
		var movedCounts [2]int
		for index, r := range relays {
			if r.GetStatus(n.Now()).Gateway == n.Gateways[1].ID {
				movedCounts[index%2]++
			}
		}
		if movedCounts[1] < 18 || movedCounts[0] > 0 {
			t.Errorf("seed %d: the cell has %d of its region's 20 relays, and %d of the other region", seed, movedCounts[1], movedCounts[0])
		}
	}
}
