package systemtest

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

var fleetGatewayCount = flag.Int("fleet-gateways", 16, "number of gateways in the tests of mass failures")

var controlLink = link.Config{Delay: 10 * time.Millisecond, NAT: link.NATConfig{Kind: wire.ReachabilityPublic}}

// runFleetTest calls test with relayCount relays and userCount idle users per gateway.
func runFleetTest(t *testing.T, config networkConfig, relayCount, userCount int, test func(n *network)) {
	runSeeds(t, 1, func(t *testing.T, seed uint64) {
		config := config
		config.seed = seed
		n := newNetwork(t, config)
		for range relayCount * config.gatewayCount {
			n.addRelay(controlLink, 2*wire.Mbit, hostile.Config{})
		}
		n.world.RunFor(8 * time.Second)
		n.addControlUsers(userCount * config.gatewayCount)
		n.world.RunFor(5 * time.Second)
		test(n)
	})
}

func (n *network) addControlUsers(count int) []*userNode {
	for range count {
		n.addUser(controlLink).allowFailures(time.Hour)
	}
	return n.users[len(n.users)-count:]
}

func getCellSummary(g *deployment.Gateway) discovery.CellSummary {
	return g.Machine.BuildTable(g.Process.Now()).Summary
}

func (u *userNode) listHomeGateways(count int) (gateways []*deployment.Gateway) {
	operator := u.network.deployment
	for _, cell := range placement.SelectUserCells(placement.ListCells(operator.Manifest), u.credential.Certificate.User, placement.Preference{}, count) {
		gateways = append(gateways, operator.Gateways[cell.Gateway-1])
	}
	return gateways
}

// expectServiceWithin opens one flow per second for each user until one connects.
func (n *network) expectServiceWithin(users []*userNode, limit time.Duration) {
	n.t.Helper()
	startTime, firstFlowIndex, waiting := n.world.Now(), len(n.flows), slices.Clone(users)
	for step := 0; len(waiting) > 0; step++ {
		if n.world.Now().Sub(startTime) >= limit {
			n.t.Fatalf("%d of %d users have no service after %v; the first has %+v", len(waiting), len(users), limit, waiting[0].getStatus())
		}
		for _, user := range waiting {
			if step%10 == 0 {
				user.openFlow(planDownload(100))
			}
		}
		n.world.RunFor(100 * time.Millisecond)
		isServed := map[*userNode]bool{}
		for _, f := range n.flows[firstFlowIndex:] {
			isServed[f.user] = isServed[f.user] || f.client.socket != nil
		}
		waiting = slices.DeleteFunc(waiting, func(user *userNode) bool { return isServed[user] })
	}
	n.logEvent("all %d users have service after %v", len(users), n.world.Now().Sub(startTime))
}

func (n *network) killHalfOfTheGateways() {
	for _, g := range n.deployment.Gateways[:len(n.deployment.Gateways)/2] {
		g.Process.Kill()
	}
}

func TestUsersFailOverAfterHalfOfTheGatewaysFail(t *testing.T) {
	runFleetTest(t, networkConfig{gatewayCount: *fleetGatewayCount, regionCount: 1}, 65, 10, func(n *network) {
		n.killHalfOfTheGateways()
		n.expectServiceWithin(n.users, maxStall)
	})
}

func TestUsersStartWhileHalfOfTheGatewaysAreDown(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 28 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			runFleetTest(t, networkConfig{gatewayCount: *fleetGatewayCount, regionCount: 1}, 10, 0, func(n *network) {
				n.killHalfOfTheGateways()
				n.world.RunFor(delay)
				n.expectServiceWithin(n.addControlUsers(5**fleetGatewayCount), 5*time.Second)
			})
		})
	}
}

// fillGateway opens flowCount idle flows for a new user whose home is g.
func (n *network) fillGateway(g *deployment.Gateway, flowCount int) {
	for {
		user := n.addControlUsers(1)[0]
		if user.listHomeGateways(1)[0] == g {
			for range flowCount {
				user.openFlow(idlePlan)
			}
			return
		}
		user.process.Kill()
		n.users = n.users[:len(n.users)-1]
	}
}

func TestRefusedUsersReachAGatewayWithFreeFlows(t *testing.T) {
	const maxFlowCount = 64
	config := networkConfig{gatewayCount: *fleetGatewayCount, regionCount: 1, limits: gateway.Limits{MaxFlowCount: maxFlowCount}}
	runFleetTest(t, config, 60, 10, func(n *network) {
		users := slices.Clone(n.users)
		full := n.deployment.Gateways[:config.gatewayCount*3/4]
		for _, g := range full {
			n.fillGateway(g, maxFlowCount)
		}
		n.world.RunFor(5 * time.Second)
		for _, g := range full {
			n.require(getCellSummary(g).FlowCount == maxFlowCount, "gateway %d is not full", g.ID)
		}
		n.expectServiceWithin(append(users, n.addControlUsers(5*config.gatewayCount)...), maxStall)
	})
}

func TestGatewayWithoutDirectoryReleasesUsersAsItLosesRelays(t *testing.T) {
	const relayCount, relayLifetime = 560, 5 * time.Minute
	if testing.Short() {
		t.Skip("the test simulates 10 minutes of 560 relays")
	}
	runFleetTest(t, networkConfig{gatewayCount: 8, regionCount: 1}, relayCount/8, 20, func(n *network) {
		for _, user := range n.users {
			user.openFlow(idlePlan)
		}
		n.world.RunFor(time.Second)
		partitioned, liveRelays := n.deployment.Gateways[0], slices.Clone(n.relays)
		initial := getCellSummary(partitioned)
		partitioned.IsPartitioned = true
		for index := range 2 * relayCount {
			replacedIndex := n.random.IntN(relayCount)
			liveRelays[replacedIndex].process.Kill()
			liveRelays[replacedIndex] = n.addRelay(controlLink, 2*wire.Mbit, hostile.Config{})
			n.users[index%len(n.users)].openFlow(planDownload(100))
			n.world.RunFor(relayLifetime / relayCount)
		}
		final := getCellSummary(partitioned)
		if n.logEvent("%d of %d relays, %d of %d users", final.RelayCount, initial.RelayCount, final.UserCount, initial.UserCount); 2*final.RelayCount*initial.UserCount < initial.RelayCount*final.UserCount {
			n.t.Error("the relay count per user fell below half of its initial value")
		}
	})
}

func TestRoutedSessionsCountAsUsers(t *testing.T) {
	const userCount = 40
	runFleetTest(t, networkConfig{gatewayCount: 2}, 32, 0, func(n *network) {
		for range userCount {
			n.addUser(controlLink, sender.Route{Domain: originDomain, Region: "region-0"}).openFlow(idlePlan)
		}
		n.world.RunFor(time.Minute)
		count := getCellSummary(n.deployment.Gateways[0]).UserCount
		n.require(count == userCount, "UserCount = %d, expected %d", count, userCount)
	})
}

func TestRemovedGatewayGetsNoNewFlows(t *testing.T) {
	t.Parallel()
	for _, hasStandby := range []bool{true, false} {
		t.Run(fmt.Sprint("standby=", hasStandby), func(t *testing.T) {
			c := cluster{gatewayCount: 2}
			if !hasStandby {
				c.nat = wire.ReachabilityCone
			}
			c.runTest(t, func(n *network, user *userNode) {
				user.allowFailures(time.Hour)
				removed, replica, manifest := user.openIdleFlow().gateway, n.deployment.Directories[0], *n.deployment.Manifest
				manifest.Gateways = slices.Delete(slices.Clone(manifest.Gateways), int(removed.ID)-1, int(removed.ID))
				n.deployment.Manifest, replica.IsOverloaded = &manifest, true
				user.host.Post(func(machine.Time) { user.sender.SetManifest(&manifest) })
				removed.Start()
				for second := range 20 {
					replica.IsOverloaded = second < 8
					user.openFlow(planDownload(100))
					n.world.RunFor(time.Second)
				}
				user.openIdleFlow()
				for _, f := range n.flows[1:] {
					n.require(f.gateway != removed, "a new flow used the removed gateway: %v", f)
				}
			})
		})
	}
}

func TestUnansweredOpenMovesToTheStandbyWithoutADirectory(t *testing.T) {
	cluster{gatewayCount: 3}.runTest(t, func(n *network, user *userNode) {
		user.allowFailures(0)
		n.require(len(user.getStatus().Destinations) == 1, "the standby is not silent")
		idle := user.openIdleFlow()
		user.allowFailures(time.Hour)
		idle.gateway.Process.Kill()
		n.deployment.Directories[0].Process.Kill()
		user.openFlow(planDownload(50_000)).expectSuccess(2 * time.Second)
		n.require(user.getStatus().Counters.Transport.RefusedFlows == 0, "the moved open counts as refused")
	})
}

func TestFailoverAtLongRoundTrips(t *testing.T) {
	t.Parallel()
	for _, rtt := range []time.Duration{600 * time.Millisecond, 1200 * time.Millisecond, 3 * time.Second} {
		t.Run(rtt.String(), func(t *testing.T) { checkFailoverAtRoundTrip(t, rtt) })
	}
}

// maxPromisedFailoverRTT is the round trip up to which a new flow must be accepted within maxStall of a gateway's death.
const maxPromisedFailoverRTT = 1500 * time.Millisecond

func TestFailoverAtTheLongestPromisedRoundTrip(t *testing.T) {
	checkFailoverAtRoundTrip(t, maxPromisedFailoverRTT)
}

func checkFailoverAtRoundTrip(t *testing.T, rtt time.Duration) {
	cluster{gatewayCount: 3, relayCount: 48}.runTest(t, func(n *network, _ *userNode) {
		user := n.addUser(link.Config{Delay: rtt / 2})
		n.waitUntil(20*rtt, "the first session", user.isConnected)
		user.waitForService(4 * rtt).gateway.Process.Kill()
		killTime, firstIndex := n.world.Now(), len(n.flows)
		user.allowFailures(time.Hour)
		user.waitForService(2*time.Second + 14*rtt)
		delay := time.Hour
		for _, f := range n.flows[firstIndex:] {
			if f.client.socket != nil {
				delay = min(delay, f.acceptTime.Sub(killTime))
			}
		}
		n.require(rtt > maxPromisedFailoverRTT || delay <= maxStall, "no new flow was accepted for %v, expected at most %v", delay, maxStall)
	})
}

func TestUsersReturnToARestartedGatewayWithOneLookupEach(t *testing.T) {
	runFleetTest(t, networkConfig{gatewayCount: 4, regionCount: 1}, 100, 30, func(n *network) {
		restarted, replica := n.deployment.Gateways[0], n.deployment.Directories[0]
		userCount := getCellSummary(restarted).UserCount
		restarted.Process.Kill()
		n.world.RunFor(30 * time.Second)
		restarted.Start()
		replica.LookupCount = 0
		n.waitUntil(35*time.Second, "the users' return", func() bool { return getCellSummary(restarted).UserCount == userCount })
		n.require(userCount > 0 && replica.LookupCount <= userCount*11/10, "%d users made %d lookups", userCount, replica.LookupCount)
	})
}

// The users of two gateways open twice the flow limit within 2 s, beside two idle gateways.
func TestRefusalsCauseNoLookupStampede(t *testing.T) {
	const userCount = 400
	if testing.Short() {
		t.Skip("a smaller cell may exceed the rate")
	}
	runFleetTest(t, networkConfig{gatewayCount: 4, regionCount: 1, limits: gateway.Limits{MaxFlowCount: userCount / 2}}, 100, userCount, func(n *network) {
		replica, maxCount := n.deployment.Directories[0], 0
		for _, user := range n.users {
			if user.listHomeGateways(1)[0].ID <= 2 {
				n.world.Schedule(drawBetween(n, 0, 2*time.Second), func(machine.Time) { user.openFlow(idlePlan) })
			}
		}
		for range 12 {
			replica.LookupCount = 0
			n.world.RunFor(time.Second)
			maxCount = max(maxCount, replica.LookupCount)
		}
		rate := float64(maxCount) / float64(len(n.users))
		if n.logEvent("up to %.3f lookups per user and second", rate); rate == 0 || rate > 0.033 {
			n.t.Error("expected some, and at most 0.033")
		}
	})
}

func TestOneLiveStandbyCandidateSuffices(t *testing.T) {
	cluster{gatewayCount: 2, relayCount: 26}.runTest(t, func(n *network, user *userNode) {
		killed := user.openIdleFlow().gateway
		user.allowFailures(time.Hour)
		n.deployment.Directories[0].Process.Kill()
		killed.Process.Kill()
		for _, r := range slices.DeleteFunc(slices.Clone(n.relays), func(r *relayNode) bool { return r.getStatus().Gateway == killed.ID })[1:] {
			r.process.Kill()
		}
		user.openFlow(planDownload(100)).expectSuccess(5 * time.Second)
	})
}
