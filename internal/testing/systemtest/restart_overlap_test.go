package systemtest

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/seeded"
)

var restartRTTs = []time.Duration{60 * time.Millisecond, time.Second}

// A pause of 5 s without a restart breaks no flow either.
func TestIdleFlowSurvivesAGatewayThatHangsAndThenCrashes(t *testing.T) {
	t.Parallel()
	for _, rtt := range restartRTTs {
		t.Run(fmt.Sprint(rtt), func(t *testing.T) {
			runIdleFlowTest(t, 12, rtt, func(n *network, idle *flow) {
				const hangDuration = 4500 * time.Millisecond
				idle.gateway.Process.Pause(hangDuration)
				n.world.Schedule(hangDuration-time.Millisecond, func(machine.Time) { idle.gateway.Crash(deployment.RestartDelay) })
				n.world.RunFor(2 * maxStall)
				idle.expectEcho()
			})
		})
	}
}

// runOverlappingOutage cuts the user's link, in one direction or both, from 1 s before to 5 s after startFault.
func (f *flow) runOverlappingOutage(startFault func()) {
	n, user := f.network, f.user
	startDelay, duration := drawBetween(n, 0, 6*time.Second), drawBetween(n, 4*time.Second, 30*time.Second)
	cutLink := drawOne(n, user.partitionLink, user.partitionLink, user.dropInbound, user.dropOutbound)
	n.world.Schedule(time.Second, func(machine.Time) { startFault() })
	n.world.Schedule(startDelay, func(machine.Time) {
		n.logEvent("outage of %v", duration)
		cutLink(duration)
	})
	n.world.RunFor(startDelay + duration + 2*maxStall)
	f.expectEcho()
}

func TestIdleFlowSurvivesAnOutageThatOverlapsAnotherFault(t *testing.T) {
	t.Parallel()
	for name, startFault := range map[string]func(n *network, idle *flow){
		"restart": func(n *network, idle *flow) {
			drawOne(n, idle.gateway.Crash, idle.gateway.Upgrade)(deployment.RestartDelay)
		},
		"sender-pause": func(_ *network, idle *flow) { idle.user.pauseSender(8 * time.Second) },
		"sudden-delay": func(n *network, _ *flow) {
			endTime, delay, isInbound := n.world.Now().Add(8*time.Second), drawBetween(n, 700*time.Millisecond, 2*time.Second), n.drawChance(0.5)
			n.delaySelectedDatagrams(func(source, destination netip.AddrPort) time.Duration {
				if n.world.Now() < endTime && (isInbound && getRole(destination) == roleUser || !isInbound && getRole(source) == roleUser) {
					return delay
				}
				return 0
			})
		},
	} {
		for _, rtt := range restartRTTs {
			t.Run(fmt.Sprint(name, "-", rtt), func(t *testing.T) {
				if name == "sender-pause" && rtt == time.Second || name == "sudden-delay" && rtt < time.Second {
					seeded.MarkKnownBug(t, "overlap-1", resetPattern)
				}
				runIdleFlowTest(t, 12, rtt, func(n *network, idle *flow) { idle.runOverlappingOutage(func() { startFault(n, idle) }) })
			})
		}
	}
}

// The relays forward the small probes and their echoes, which count against the allowance too.
func TestFrequentRestartsStayWithinTheAllowance(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addMixedRelays(10)
		idle := n.addUser(link.Config{Delay: drawOne(n, 10*time.Millisecond, 50*time.Millisecond)}).openIdleFlow()
		n.world.RunFor(5 * time.Second)
		sparedSource, hasDropped := drawOne(n, roleRelay, roleUser, roleGateway), false
		n.dropAtRelays(n.relays[:2], func(source role, size int) bool {
			hasDropped = hasDropped || source != sparedSource && size >= 300
			return source != sparedSource && size >= 300
		})
		for range 80 {
			idle.client.appendBytes(10_000)
			idle.origin.appendBytes(10_000)
			n.world.RunFor(drawBetween(n, time.Second, 1500*time.Millisecond))
			drawOne(n, idle.gateway.Crash, idle.gateway.Upgrade)(deployment.RestartDelay)
		}
		idle.expectEcho()
		n.require(hasDropped, "no relay has dropped a packet")
	})
}
