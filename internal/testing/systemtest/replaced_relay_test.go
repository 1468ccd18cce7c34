package systemtest

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/seeded"
	"lirra.example/lirra/internal/wire"
)

// restartWithNewKey replaces r by a relay that has its address, its port and an empty disk.
func (r *relayNode) restartWithNewKey() {
	n, addressCount := r.network, r.network.addressCount
	r.link.Ports = link.PortRange{First: int(r.getStatus().ObservedAddress.Port()), Count: 1}
	r.process.Kill()
	n.addressCount = binary.BigEndian.Uint16(r.link.Address.AsSlice()[1:]) - 1
	n.addRelay(r.link, r.rate, hostile.Config{})
	n.addressCount = addressCount
}

// The window attaches its cached candidates at their old addresses while its last working members leave.
func TestFlowSurvivesRestartOfPublicRelaysWithNewKeys(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addHonestRelays(60, link.Config{Delay: 5 * time.Millisecond}, 2*wire.Mbit)
		idle := n.connectIdleFlow(0, 50*time.Millisecond)
		members := idle.user.listWindowRelays()
		for _, r := range slices.Clone(n.relays) {
			if !slices.Contains(members, r) {
				r.restartWithNewKey()
			}
		}
		n.world.RunFor(5 * time.Second)
		for _, r := range members {
			r.host.Post(r.relay.Leave)
		}
		n.world.RunFor(relay.LeaveDuration)
		for _, r := range members {
			r.process.Kill()
		}
		idle.expectEcho()
	})
}

func TestIdleFlowWithoutUDPSurvivesRestartOfAllRelaysWithNewKeys(t *testing.T) {
	seeded.MarkKnownBug(t, "trace-6", resetPattern)
	runSeeds(t, 4, buildTestWithoutUDP(func(n *network, idle *flow) {
		for _, r := range slices.Clone(n.relays) {
			r.restartWithNewKey()
		}
		idle.expectEcho()
	}))
}
