package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// runLargeCellTest calls test with 60 connected users and 100 relays per gateway, a quarter of them public.
func runLargeCellTest(t *testing.T, gatewayCount int, test func(n *network)) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed, gatewayCount: gatewayCount})
		config := link.Config{Delay: 10 * time.Millisecond, NAT: link.NATConfig{Kind: wire.ReachabilityCone, Filtering: true, IdleTimeout: 20 * time.Second}}
		for index := range 100 * gatewayCount {
			relayConfig := config
			if index%4 == 0 {
				relayConfig.NAT = link.NATConfig{Kind: wire.ReachabilityPublic}
			}
			n.addRelay(relayConfig, 2*wire.Mbit, hostile.Config{})
		}
		n.world.RunFor(8 * time.Second)
		for range 60 {
			n.waitUntil(2*time.Second, "the first session", n.addUser(config).isConnected)
		}
		n.world.RunFor(5 * time.Second)
		test(n)
	})
}

func TestWindowsDoNotAccumulatePublicRelays(t *testing.T) {
	runLargeCellTest(t, 1, func(n *network) {
		n.deployment.Gateways[0].Process.Pause(5 * time.Second)
		n.world.RunFor(15 * time.Second)
		var publicCount, totalCount int
		for _, user := range n.users {
			for _, r := range user.listWindowRelays() {
				if totalCount++; r.link.NAT.Kind == wire.ReachabilityPublic {
					publicCount++
				}
			}
		}
		n.require(3*publicCount <= totalCount, "%d of %d window members are public, expected about a quarter", publicCount, totalCount)
	})
}

func TestFailoverCostsOneSpreadDirectoryRequestPerUser(t *testing.T) {
	runLargeCellTest(t, 2, func(n *network) {
		for _, user := range n.users {
			user.openIdleFlow()
			user.allowFailures(maxStall)
		}
		killed, replica := n.deployment.Gateways[0], n.deployment.Directories[0]
		userCount, totalCount := killed.Machine.GetStatus().SessionCount, 0
		killed.Process.Kill()
		for second := range 30 {
			replica.LookupCount, replica.IntroductionCount = 0, 0
			n.world.RunFor(time.Second)
			count := replica.LookupCount + replica.IntroductionCount
			totalCount += count
			n.require(2*count <= userCount, "%d users made %d directory requests in second %d", userCount, count, second)
			for _, user := range n.users {
				n.require(second < 9 || user.isConnected(), "%v has no session", user)
			}
		}
		n.require(totalCount <= userCount*11/10, "%d users made %d directory requests", userCount, totalCount)
	})
}

func TestFailoverSkipsASecondDeadGateway(t *testing.T) {
	cluster{gatewayCount: 3, relayCount: 48}.runTest(t, func(n *network, user *userNode) {
		user.openIdleFlow()
		for _, g := range user.listHomeGateways(2) {
			g.Process.Kill()
		}
		user.waitForService(6 * time.Second)
	})
}

func TestPathsReturnGraduallyAfterAGatewayRestart(t *testing.T) {
	runLargeCellTest(t, 1, func(n *network) {
		restarted := n.deployment.Gateways[0]
		restarted.Process.Kill()
		n.world.RunFor(3 * time.Second)
		restarted.Start()
		var previousBytes uint64
		for range 40 {
			n.world.RunFor(time.Second)
			receivedBytes := restarted.Machine.GetStatus().Transport.ReceivedBytes
			bytesPerUser := int(receivedBytes-previousBytes) / len(n.users)
			n.require(bytesPerUser < 5*wire.MaxDatagramSize, "the gateway received %d bytes per user in one second", bytesPerUser)
			previousBytes = receivedBytes
		}
		for _, user := range n.users {
			user.expectNoEviction()
			n.require(len(user.listWindowRelays()) >= 10, "%v did not refill its window", user)
		}
	})
}
