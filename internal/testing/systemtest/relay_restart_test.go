package systemtest

import (
	"math/rand/v2"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// startWithKey starts a new process of r, which gets a new port. keySeed selects its key.
func (r *relayNode) startWithKey(keySeed byte) {
	n := r.network
	key, err := identity.GenerateKeyPair(rand.NewChaCha8([32]byte{keySeed}))
	n.requireNoError(err)
	r.startProcess()
	r.masks = relay.NewMaskLayer(r.host, deployment.DrawSeed(n.entropy))
	r.relay = relay.New(r.masks, relay.Config{Key: key, Manifest: n.deployment.Manifest, Rate: r.rate, Seed: deployment.DrawSeed(n.entropy)})
	r.masks.SetMachine(r.relay, r.relay)
	r.host.Start(r.masks)
}

func TestFlowsSurviveRestartOfAllRelaysAtNewPorts(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		n, config := newNetwork(t, networkConfig{seed: seed}), link.Config{Delay: 5 * time.Millisecond}
		for index := range byte(8) {
			config.Address = n.allocateAddress(roleRelay)
			r := &relayNode{node: node{network: n, link: config}, rate: 2 * wire.Mbit}
			r.startWithKey(index)
			n.relays = append(n.relays, r)
		}
		n.world.RunFor(3 * time.Second)
		user := n.addUser(config)
		idle := user.openIdleFlow()
		for range 3 {
			download := user.openFlow(planDownload(6_000_000))
			n.world.RunFor(drawBetween(n, 0, 2*time.Second))
			for index, r := range n.relays {
				killDelay := drawBetween(n, 0, 2*time.Second)
				n.world.Schedule(killDelay, func(machine.Time) { r.process.Kill() })
				n.world.Schedule(killDelay+drawBetween(n, time.Millisecond, time.Second), func(machine.Time) { r.startWithKey(byte(index)) })
			}
			download.expectSuccess(time.Minute)
			n.world.RunFor(drawBetween(n, 5*time.Second, 20*time.Second))
			idle.expectEcho()
		}
	})
}
