package systemtest

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/deployment"
)

// failoverSlack is the part of the promised 10 s that is left for scheduling delays and slow lookups.
const failoverSlack = 1500 * time.Millisecond

func (n *network) dropRandomDatagrams(probability float64) {
	n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		return n.filterDatagram(source, destination, datagram) && !n.drawChance(probability)
	}
}

// restartGatewayWithoutRelays kills the user's gateway, and restarts it after all its relays have moved.
func (u *userNode) restartGatewayWithoutRelays() *deployment.Gateway {
	u.allowFailures(time.Hour)
	restarted := u.openIdleFlow().gateway
	restarted.Process.Kill()
	u.network.world.RunFor(12 * time.Second)
	restarted.Start()
	return restarted
}

// Each gateway dies 2 s after the other has returned, so every failover waits for the relays. A path loses 3% each way.
func TestRepeatedFailoverToAnEmptyCellUnderLoss(t *testing.T) {
	cluster{gatewayCount: 2, relayCount: 18}.runTest(t, func(n *network, user *userNode) {
		n.dropRandomDatagrams(0.015)
		user.restartGatewayWithoutRelays()
		for range 4 {
			transfer := user.openFlow(planDownload(1 << 30))
			n.world.RunFor(2 * time.Second)
			transfer.gateway.Process.Kill()
			killTime := n.world.Now()
			user.waitForService(maxStall - failoverSlack)
			n.logEvent("failover after %.2f s", n.world.Now().Sub(killTime).Seconds())
			n.world.RunFor(killTime.Add(12 * time.Second).Sub(n.world.Now()))
			transfer.gateway.Start()
		}
	})
}

func TestWindowFillsAfterFailoverToACellWithFewRelays(t *testing.T) {
	cluster{gatewayCount: 2, relayCount: 18}.runTest(t, func(n *network, user *userNode) {
		restarted := user.restartGatewayWithoutRelays()
		killed := user.openIdleFlow().gateway
		n.waitUntil(maxStall, "the first relay", func() bool { return len(restarted.Machine.BuildTable(restarted.Process.Now()).Entries) > 0 })
		killed.Process.Kill()
		for range 9 {
			user.openFlow(planDownload(1000))
			n.world.RunFor(time.Second)
		}
		relayCount := len(user.listWindowRelays())
		n.require(user.isConnected() && relayCount >= 10, "the window has %d relays, expected at least 10", relayCount)
	})
}

// A relay that has lost the last heartbeat replies registers with the empty cell before the pause ends.
func TestFiveSecondGatewayPauseBesideAnEmptyCellBreaksNothing(t *testing.T) {
	cluster{gatewayCount: 2, relayCount: 18}.runTest(t, func(n *network, user *userNode) {
		user.restartGatewayWithoutRelays()
		n.dropRandomDatagrams(0.015)
		idle := user.openIdleFlow()
		user.failuresAllowedUntil = 0
		idle.gateway.Process.Pause(5 * time.Second)
		var flows []*flow
		for range 32 {
			flows = append(flows, user.openFlow(planDownload(30_000)))
			n.world.RunFor(250 * time.Millisecond)
		}
		for _, f := range flows {
			f.expectSuccess(maxStall)
		}
		idle.origin.expectDelivery(1000, maxStall)
	})
}
