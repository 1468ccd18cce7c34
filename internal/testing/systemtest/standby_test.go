package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// runStandbyTest calls test with four cells of 50 public relays, whose standby batches are full, and userCount users per cell.
func runStandbyTest(t *testing.T, userCount int, test func(n *network)) {
	runFleetTest(t, networkConfig{gatewayCount: 4, regionCount: 1}, 50, userCount, test)
}

func TestTwoFailoversNeedNoLookup(t *testing.T) {
	runStandbyTest(t, 1, func(n *network) {
		user := n.users[0]
		gateways, lookupCount := user.listHomeGateways(3), user.getStatus().Counters.Window.Lookups
		for index, killed := range gateways[:2] {
			killed.Process.Kill()
			actual := user.openFlow(planDownload(50_000)).expectSuccess(2 * time.Second).gateway
			n.require(actual == gateways[index+1], "the failover reached gateway %d, expected %d", actual.ID, gateways[index+1].ID)
			n.world.RunFor(5 * time.Second)
			n.require(len(user.listWindowRelays()) >= 10, "the window has %d relays, expected at least 10", len(user.listWindowRelays()))
		}
		n.require(user.getStatus().Counters.Window.Lookups == lookupCount, "the failovers caused %d lookups", user.getStatus().Counters.Window.Lookups-lookupCount)
	})
}

func TestUsersWhoOpenFlowsLeaveASlowGatewayFirst(t *testing.T) {
	runStandbyTest(t, 100, func(n *network) {
		slow := n.deployment.Gateways[0]
		n.pauseRepeatedly(slow, 30*time.Second)
		n.waitUntil(25*time.Second, "the fall of the weight", func() bool { return getCellSummary(slow).Weight < 1 })
		n.world.RunFor(time.Second)
		name := n.deployment.Manifest.FindGateway(slow.ID).Name
		hasLeft := func(user *userNode) bool { return user.getStatus().Gateway != name }
		opening := slices.DeleteFunc(slices.Clone(n.users), hasLeft)[:8]
		for _, user := range opening {
			user.openFlow(planDownload(100))
		}
		n.world.RunFor(3 * time.Second)
		stayCount := len(slices.DeleteFunc(opening, hasLeft))
		n.require(stayCount <= 2, "%d of 8 users stayed for 3 s after an open", stayCount)
	})
}

// Detecting the outage takes a round trip and 0.6 s, and the repeated open another round trip. The connect of the standby adds nothing.
func TestStandbyConnectsWhileAnOpenIsLate(t *testing.T) {
	runStandbyTest(t, 0, func(n *network) {
		const rtt = 100 * time.Millisecond
		user := n.addUser(link.Config{Delay: rtt/2 - 2*controlLink.Delay})
		user.allowFailures(time.Hour)
		n.world.RunFor(5 * time.Second)
		user.openFlow(planDownload(100)).expectSuccess(time.Second).gateway.Process.Kill()
		n.world.RunFor(rtt)
		moved := user.openFlow(planDownload(100)).expectSuccess(3 * time.Second)
		delay := moved.acceptTime.Sub(moved.startTime)
		n.require(delay <= 600*time.Millisecond+4*rtt, "the open was accepted after %v", delay)
	})
}

func TestShortPauseOfTheGatewayKeepsTheSourceAddress(t *testing.T) {
	runStandbyTest(t, 1, func(n *network) {
		user := n.users[0]
		home := user.openIdleFlow().gateway
		home.Process.Pause(550 * time.Millisecond)
		n.require(user.openIdleFlow().gateway == home, "the open went to another gateway")
		n.world.RunFor(time.Second)
		n.require(len(user.getStatus().Destinations) == 1, "the standby is still connected")
	})
}

// Total silence may be a queue at the user's side, which the standby's attaches would lengthen.
func TestIdleSenderConnectsItsStandbyOnlyAfterAnAnswer(t *testing.T) {
	runStandbyTest(t, 1, func(n *network) {
		user := n.users[0]
		home := user.openIdleFlow().gateway
		hasStandby := func() bool { return len(user.getStatus().Destinations) > 1 }
		user.dropInbound(12 * time.Second)
		for range 48 {
			n.require(!hasStandby(), "the sender connected its standby without any answer")
			n.world.RunFor(250 * time.Millisecond)
		}
		n.world.RunFor(10 * time.Second)
		user.allowFailures(time.Hour)
		home.Process.Kill()
		n.waitUntil(4*time.Second, "the connect of the standby", hasStandby)
	})
}

// The gateway dies just after it has redirected the user, whose last open there is still unanswered when the move ends.
func TestOpenFollowsAMoveFromAGatewayThatHasDied(t *testing.T) {
	runStandbyTest(t, 1, func(n *network) {
		user := n.users[0]
		slow := user.openIdleFlow().gateway
		n.pauseRepeatedly(slow, 30*time.Second)
		n.waitUntil(30*time.Second, "the start of the move", func() bool { return len(user.getStatus().Destinations) > 1 })
		slow.Process.Kill()
		user.openFlow(planDownload(100)).expectSuccess(3 * time.Second)
	})
}

func TestOwnOutageKeepsTheSourceAddress(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*userNode, time.Duration){
		"both": (*userNode).partitionLink, "inbound": (*userNode).dropInbound, "outbound": (*userNode).dropOutbound, "address": (*userNode).changeAddress,
	}
	for name, startFault := range faults {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 1, func(t *testing.T, seed uint64) {
				n := newNetwork(t, networkConfig{seed: seed, gatewayCount: 3, regionCount: 1})
				config := link.Config{Delay: 15 * time.Millisecond, NAT: link.NATConfig{Kind: wire.ReachabilityCone, Filtering: true, IdleTimeout: 20 * time.Second}}
				for range 36 {
					n.addRelay(controlLink, 2*wire.Mbit, hostile.Config{})
					n.addRelay(config, 2*wire.Mbit, hostile.Config{})
					n.addRelay(config, 2*wire.Mbit, hostile.Config{})
				}
				n.world.RunFor(8 * time.Second)
				durations := []time.Duration{0, time.Second, 2 * time.Second, 4 * time.Second, 8 * time.Second, 15 * time.Second, 30 * time.Second, 50 * time.Second, 80 * time.Second}
				for range 2 * len(durations) {
					n.addUser(config).allowFailures(time.Hour)
				}
				n.world.RunFor(5 * time.Second)
				for index, user := range n.users {
					user.openIdleFlow()
					startFault(user, durations[index/2]+drawBetween(n, 0, time.Second))
				}
				for range 90 {
					for _, user := range n.users {
						user.openFlow(planDownload(100))
					}
					n.world.RunFor(time.Second)
				}
				var moved []string
				for index, user := range n.users {
					user.openFlow(planDownload(100)).expectSuccess(time.Second)
					for _, f := range n.flows {
						if f.user == user && f.gateway != nil && f.gateway != user.listHomeGateways(1)[0] {
							moved = append(moved, fmt.Sprint(durations[index/2]))
							break
						}
					}
				}
				n.require(len(moved) == 0, "the outages of %v changed the source address", moved)
			})
		})
	}
}
