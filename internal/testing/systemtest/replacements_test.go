package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// Every relay stays for 40 s, so the directory's batch is worthless after the first third of the test.
func TestWindowOutlivesItsCandidatesWithoutLookups(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		const relayCount, exitInterval = 80, 500 * time.Millisecond
		n, config := newNetwork(t, networkConfig{seed: 2 * seed}), link.Config{Delay: 10 * time.Millisecond}
		n.addHonestRelays(relayCount, config, wire.Mbit)
		n.world.RunFor(3 * time.Second)
		user := n.addUser(config)
		user.openIdleFlow()
		initial := user.getStatus().Counters.Window
		for index := range 3 * relayCount {
			n.relays[index].process.Kill()
			n.addHonestRelays(1, config, wire.Mbit)
			if n.world.RunFor(exitInterval); index%20 == 0 {
				user.openFlow(planDownload(20_000)).expectSuccess(3 * time.Second)
			}
		}
		final := user.getStatus().Counters.Window
		lookupCount := final.Lookups + final.SessionLookups - initial.Lookups - initial.SessionLookups
		n.require(lookupCount == 0, "%d lookups, expected none", lookupCount)
		n.require(len(user.listWindowRelays()) >= 6, "the window has %d relays, expected at least 6", len(user.listWindowRelays()))
	})
}
