package systemtest

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

// systemCallSteps are the points at which a simulated gateway can crash.
var systemCallSteps = []string{
	"before socket", "after socket", "before connect", "after connect", "after the handshake", "before the adoption",
	"before read", "after read", "before write", "after write", "before shutdown", "after shutdown",
	"before ioctl", "before close", "after close", "before reset", "after reset", "before send", "after send",
}

// newRestartNetwork returns one gateway's network with a connected user.
func newRestartNetwork(t *testing.T, config networkConfig) (*network, *deployment.Gateway, *userNode) {
	config.shardCount = 1 + int(config.seed%3)
	n := newNetwork(t, config)
	n.usesFastOpen = n.drawChance(0.3)
	n.addMixedRelays(24)
	user := n.addUser(n.drawLink(4*wire.Mbit, 20*wire.Mbit))
	n.waitUntil(maxStall, "the first session", user.isConnected)
	return n, n.deployment.Gateways[0], user
}

// scheduleRandomFlow opens a flow with FINs, resets and slow readers in both directions.
func (u *userNode) scheduleRandomFlow(delay time.Duration) {
	n := u.network
	n.world.Schedule(delay, func(machine.Time) {
		if n.usesFastOpen || n.drawChance(0.5) {
			u.openEarlyFlow(n.drawPlan())
		} else {
			u.openFlow(n.drawPlan())
		}
	})
}

// crashAtStep makes the gateway crash once it has passed step skippedCount times. The result counts the crashes.
func (n *network) crashAtStep(g *deployment.Gateway, step string, skippedCount int, crashCount *int) {
	g.OnSystemCall = func(name string) {
		if name != step {
			return
		}
		if skippedCount--; skippedCount < 0 {
			n.logEvent("crash %s", step)
			*crashCount++
			g.OnSystemCall = nil
			g.Crash(deployment.RestartDelay)
		}
	}
}

// The network's checks allow no failure without a cause in the flow's script, and only one connect per flow.
func TestFlowsSurviveACrashAtEveryStep(t *testing.T) { runCrashesAtEveryStep(t, 6, gateway.Limits{}) }

// The downloads also use small buffers, and the gateway may refuse a flow for lack of memory.
func TestCrashAtEveryStepWithLittleMemory(t *testing.T) {
	runCrashesAtEveryStep(t, 3, gateway.Limits{MemoryBytes: 512 << 10})
}

func runCrashesAtEveryStep(t *testing.T, seedsPerStep int, limits gateway.Limits) {
	runSeeds(t, seedsPerStep*len(systemCallSteps), func(t *testing.T, seed uint64) {
		n, g, user := newRestartNetwork(t, networkConfig{seed: seed, limits: limits})
		step, crashCount := systemCallSteps[seed%uint64(len(systemCallSteps))], 0
		user.openIdleFlow()
		for round := 0; crashCount < 3; round++ {
			n.require(round < 40, "only %d crashes %s", crashCount, step)
			for range 4 {
				user.scheduleRandomFlow(drawBetween(n, 0, time.Second))
			}
			user.openFlow(flowPlan{client: script{staysOpen: true}, origin: script{writeBytes: 1000, resetDelay: time.Second}})
			n.world.RunFor(drawBetween(n, 0, time.Second))
			if step == "before the adoption" {
				g.Crash(deployment.RestartDelay)
			}
			n.crashAtStep(g, step, drawOne(n, 0, 0, 1, 3, 20), &crashCount)
			n.world.RunFor(3 * time.Second)
			g.OnSystemCall = nil
			n.world.RunFor(5 * time.Second)
		}
		n.flows[0].expectEcho()
		n.flows[0].handle.Abort(user.process.Now())
		user.allowFailures(0)
		n.waitUntil(3*time.Minute, "the end of all flows", n.areFlowsEnded)
		n.expectNoLeak()
	})
}

func TestRandomFlowsSurviveCrashesAndUpgrades(t *testing.T) {
	runSeeds(t, 100, func(t *testing.T, seed uint64) {
		const interval = 5 * time.Second
		n, g, user := newRestartNetwork(t, networkConfig{seed: seed})
		for index := range 3 {
			delay, restart := time.Duration(index+1)*interval+drawBetween(n, 0, time.Second), drawOne(n, g.Crash, g.Upgrade)
			n.world.Schedule(delay, func(machine.Time) { restart(drawBetween(n, 0, time.Second)) })
			for range 6 {
				user.scheduleRandomFlow(delay - drawBetween(n, -time.Second, drawOne(n, 300*time.Millisecond, 2*time.Second)))
			}
		}
		n.world.RunFor(4 * interval)
		n.waitUntil(3*time.Minute, "the end of all flows", n.areFlowsEnded)
		n.expectNoLeak()
	})
}

func TestIdleFlowSurvivesAnUpgradeAtLongRoundTrips(t *testing.T) {
	for _, rtt := range []time.Duration{200 * time.Millisecond, 2 * time.Second} {
		t.Run(fmt.Sprint(rtt), func(t *testing.T) {
			runIdleFlowTest(t, 8, rtt, func(n *network, idle *flow) {
				idle.gateway.Upgrade(deployment.RestartDelay)
				n.world.RunFor(2 * maxStall)
				idle.expectEcho()
			})
		})
	}
}

func TestRelaysStayRegisteredThroughCrashesWithoutDirectories(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		n, g, user := newRestartNetwork(t, networkConfig{seed: seed})
		idle := user.openIdleFlow()
		n.world.RunFor(maxStall)
		n.deployment.Directories[0].Process.Kill()
		// The type, the channel and the counter determine the key and the nonce.
		const sealedHeaderSize = 10
		headers, filter := map[string]bool{}, n.world.Filter
		n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
			if source == g.Address && relaywire.ParseChannelID(datagram) != 0 {
				n.requireSafety(!headers[string(datagram[:sealedHeaderSize])], "nonce reuse on a relay's channel")
				headers[string(datagram[:sealedHeaderSize])] = true
			}
			n.require(wire.Type(datagram[0]) != relaywire.TypeRegisterReply, "a relay has registered again")
			return filter(source, destination, datagram)
		}
		for range 3 {
			n.world.RunFor(2 * time.Second)
			g.Crash(deployment.RestartDelay)
		}
		idle.expectEcho()
		user.openFlow(planDownload(100_000)).expectSuccess(maxStall)
		n.require(len(headers) > len(n.relays), "the gateway has sealed only %d datagrams", len(headers))
	})
}

// The faults may break flows, but the checks of bytes, endings, stalls and connects still apply.
func TestCrashesAmongRandomFaults(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed, shardCount: 1 + int(seed%3)})
		n.usesFastOpen = n.drawChance(0.3)
		n.runRandomFaults(func(user *userNode) {
			user.scheduleRandomFlow(0)
			if g := n.deployment.Gateways[0]; n.drawChance(0.3) {
				restart := drawOne(n, g.Crash, g.Upgrade)
				n.world.Schedule(drawBetween(n, 0, time.Second), func(machine.Time) {
					for _, other := range n.users {
						other.allowFailures(maxStall)
					}
					restart(drawOne(n, deployment.RestartDelay, deployment.RestartDelay, 3*time.Second, 8*time.Second))
				})
			}
		})
	})
}

func TestIdleFlowSurvivesACrashDuringItsSendersOutage(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		n, g, user := newRestartNetwork(t, networkConfig{seed: seed})
		idle := user.openIdleFlow()
		n.world.RunFor(maxStall)
		user.changeAddress(15 * time.Second)
		n.world.RunFor(time.Second)
		g.Crash(deployment.RestartDelay)
		n.world.RunFor(25 * time.Second)
		idle.expectEcho()
	})
}

func TestDamagedTableResetsFlowsAndRepeatsNoOpen(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		n, g, user := newRestartNetwork(t, networkConfig{seed: seed})
		idle, early := user.openIdleFlow(), user.openEarlyFlow(planDownload(1_000_000))
		early.waitUntil(maxStall, "the connect", func() bool { return early.origin.socket != nil })
		user.allowFailures(0)
		g.Crash(deployment.RestartDelay)
		g.ExpectsDamage = true
		clear(drawOne(n, g.GetSegments()...)[:16])
		idle.expectEnd(maxStall, wire.ReasonSessionLost)
		early.expectEnd(maxStall, wire.ReasonSessionLost)
		n.expectNoLeak()
	})
}

// The network's checks measure the eviction bound. Each announcement could give the relay a new lease.
func TestUpgradesDoNotPostponeAnEviction(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		behavior := dropEverything
		behavior.MinAffectedSize = drawOne(n, 0, 200, 500)
		drawOne(n, func() {}, func() { behavior.SkipToUser = true }, func() { behavior.SkipToGateway = true })()
		droppers := []*relayNode{n.addRelay(link.Config{}, 2*wire.Mbit, behavior), n.addRelay(link.Config{}, 2*wire.Mbit, behavior)}
		n.addMixedRelays(6)
		user := n.addUser(link.Config{Delay: 20 * time.Millisecond})
		idle := user.openIdleFlow()
		n.world.RunFor(5 * time.Second)
		for _, dropper := range droppers {
			dropper.isHostile = true
		}
		for range 16 {
			idle.client.appendBytes(30_000)
			idle.origin.appendBytes(30_000)
			n.world.RunFor(drawBetween(n, 1500*time.Millisecond, 3*time.Second))
			idle.gateway.Upgrade(deployment.RestartDelay)
		}
		idle.expectEcho()
		n.require(len(droppers[0].drops)+len(droppers[1].drops) > 0, "no relay has dropped a packet")
	})
}

// The origin speaks first while no process runs. The next process resumes the flow, and is lost before it reads those bytes.
func TestStallOfAnInheritedConnectCountsFromTheFirstCrash(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.usesFastOpen = true
		n.addMixedRelays(12)
		g, user := n.deployment.Gateways[0], n.addUser(link.Config{Delay: 20 * time.Millisecond})
		n.waitUntil(maxStall, "the first session", user.isConnected)
		n.world.RunFor(2 * time.Second)
		f := user.openEarlyFlow(flowPlan{client: script{staysOpen: true}, origin: script{writeBytes: 1000}, connectDelay: 400 * time.Millisecond})
		user.allowFailures(0)
		n.world.RunFor(300 * time.Millisecond)
		g.Crash(3 * time.Second)
		g.OnSystemCall = func(step string) {
			if step == "after the handshake" {
				g.Crash(time.Minute)
			}
		}
		f.waitUntil(2*maxStall, "the reset", f.isResolved)
		n.require(f.origin.writtenBytes > 0 && f.client.readBytes == 0, "expected bytes that never arrive: %v", f)
	})
}
