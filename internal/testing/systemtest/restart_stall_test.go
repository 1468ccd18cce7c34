package systemtest

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// Bytes wait from the first crash on, and the gateway is cut off after a few of its next process's datagrams.
// The network's checks fail if the new session or the resumption restarts the stall bound.
func TestStallCountsFromTheCrashThroughAResumption(t *testing.T) {
	runSeeds(t, 48, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addMixedRelays(12)
		g, user := n.deployment.Gateways[0], n.addUser(link.Config{Delay: 20 * time.Millisecond})
		idle := user.openIdleFlow()
		n.world.RunFor(2 * time.Second)
		user.allowFailures(0)
		g.Crash(drawBetween(n, 2*time.Second, 5*time.Second))
		writer := []*application{&idle.client, &idle.origin}[seed%2]
		writer.appendBytes(20_000)
		remainingCount := 1 + n.random.IntN(4)
		n.addFilter(func(source, destination netip.AddrPort, datagram []byte) bool {
			if wire.Type(datagram[0]) != wire.TypeData {
				return true
			}
			if source == g.Address {
				remainingCount--
				return remainingCount >= 0
			}
			return destination != g.Address || remainingCount > 0
		})
		idle.waitUntil(2*maxStall, "the reset", idle.isResolved)
	})
}

// The application's bytes first wait for a session, whose gateway is then lost.
func TestStallOfEarlyBytesIncludesTheirWaitForASession(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addMixedRelays(12)
		g, user := n.deployment.Gateways[0], n.addUser(link.Config{Delay: 20 * time.Millisecond})
		n.waitUntil(maxStall, "the first session", user.isConnected)
		g.Process.Kill()
		n.waitUntil(maxStall, "the outage", func() bool { return !user.isConnected() })
		f := user.openEarlyFlow(planUpload(1000))
		user.allowFailures(0)
		n.world.RunFor(2 * time.Second)
		g.Start()
		n.waitUntil(maxStall, "the next session", user.isConnected)
		g.Process.Kill()
		f.waitUntil(2*maxStall, "the reset", f.isResolved)
	})
}

// The notice waits in the sender's socket, or follows the return of its link, and so precedes the sender's own timers.
func TestIdleFlowSurvivesARestartWhileItsSenderIsUnavailable(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		n, g, user := newRestartNetwork(t, networkConfig{seed: seed})
		idle, duration := user.openIdleFlow(), drawBetween(n, 10*time.Second, 40*time.Second)
		n.world.RunFor(maxStall)
		if seed/2%2 == 0 {
			user.process.Pause(duration)
		} else {
			endTime := n.world.Now().Add(duration)
			n.addFilter(func(source, destination netip.AddrPort, _ []byte) bool {
				return n.world.Now() >= endTime || getRole(source) != roleUser && getRole(destination) != roleUser
			})
		}
		n.world.RunFor(drawBetween(n, time.Second, duration))
		drawOne(n, g.Crash, g.Upgrade)(deployment.RestartDelay)
		n.world.RunFor(duration + maxStall)
		idle.expectEcho()
	})
}

// The user's link fails once a notice has passed it, so the flow waits for its resumption throughout.
func TestIdleFlowSurvivesAnOutageDuringItsResumption(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		n, g, user := newRestartNetwork(t, networkConfig{seed: seed})
		idle, duration := user.openIdleFlow(), drawBetween(n, 10*time.Second, 40*time.Second)
		n.world.RunFor(maxStall + drawBetween(n, 0, 2*time.Second))
		var endTime machine.Time
		n.addFilter(func(source, destination netip.AddrPort, datagram []byte) bool {
			if endTime == 0 && getRole(destination) == roleUser && wire.Type(datagram[0]) == wire.TypeStatelessReset {
				endTime = n.world.Now().Add(duration)
				return true
			}
			return n.world.Now() >= endTime || getRole(source) != roleUser && getRole(destination) != roleUser
		})
		drawOne(n, g.Crash, g.Upgrade)(deployment.RestartDelay)
		n.world.RunFor(duration + maxStall)
		n.require(endTime != 0, "no notice has reached the user")
		idle.expectEcho()
	})
}
