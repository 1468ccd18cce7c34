package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// The gateway keeps their sessions for a minute, and none of its packets to them is confirmed.
func TestUsersWhoLeftDuringDownloadsLimitNoOtherWindow(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		// Only even network seeds have pooled relay state.
		n, config := newNetwork(t, networkConfig{seed: 2 * seed}), link.Config{Delay: 20 * time.Millisecond}
		n.addHonestRelays(48, config, 200*wire.Kbit)
		for range 7 {
			n.waitUntil(time.Minute, "the session", n.addUser(config).isConnected)
		}
		user, absentUsers := n.users[0], n.users[1:]
		for _, absent := range absentUsers {
			absent.openFlow(planDownload(1 << 30))
		}
		n.world.RunFor(2 * time.Second)
		for _, absent := range absentUsers {
			absent.partitionLink(time.Hour)
			absent.allowFailures(0)
		}
		n.world.RunFor(maxStall + 2*time.Second)
		user.openFlow(planDownload(1 << 30))
		n.world.RunFor(8 * time.Second)
		relayCount := len(user.listWindowRelays())
		n.require(relayCount >= 24, "the window has %d relays, expected at least 24", relayCount)
	})
}
