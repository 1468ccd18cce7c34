package systemtest

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/link"
)

// buildDistantLink returns a link from which the current relays of distant are 50 ms further away than the others.
func (n *network) buildDistantLink(distant *deployment.Gateway) link.Config {
	config, delays := controlLink, map[netip.Addr]time.Duration{}
	for _, r := range n.relays {
		if r.getStatus().Gateway == distant.ID {
			delays[r.link.Address] = 50 * time.Millisecond
		}
	}
	config.LocatePeer = func(peer netip.AddrPort) link.PeerLocation { return link.PeerLocation{Delay: delays[peer.Addr()]} }
	return config
}

func TestFirstAssignmentServesIfTheDirectoryDiesDuringTheMeasurement(t *testing.T) {
	cluster{gatewayCount: 2}.runTest(t, func(n *network, _ *userNode) {
		gateways, directory := n.deployment.Gateways, n.deployment.Directories[0]
		for index := range 10 {
			n.addUser(n.buildDistantLink(gateways[index/5]))
		}
		countDistantUsers := func() (count int) {
			for index, user := range n.users[1:] {
				if user.openFlow(planDownload(100)).expectSuccess(maxStall).gateway == gateways[index/5] {
					count++
				}
			}
			return count
		}
		for _, user := range n.users {
			n.waitUntil(time.Second, "the first assignment", func() bool { return len(user.getStatus().Destinations) > 0 })
		}
		directory.Process.Kill()
		n.require(countDistantUsers() > 0, "no user was assigned to the distant region")
		directory.Start()
		n.world.RunFor(2 * time.Minute)
		n.require(countDistantUsers() == 0, "users stayed in the distant region")
	})
}

// The loss of two rounds delays the end of the measurement until a directory has assigned the other gateway.
func TestFailoverDuringTheFirstMeasurementLeavesAGateway(t *testing.T) {
	cluster{gatewayCount: 2}.runTest(t, func(n *network, _ *userNode) {
		distant := n.deployment.Gateways[0]
		config := n.buildDistantLink(distant)
		distant.Process.Kill()
		for range 20 {
			n.addUser(config).dropInbound(1200 * time.Millisecond)
			n.world.RunFor(150 * time.Millisecond)
		}
		n.world.RunFor(2 * maxStall)
		for _, user := range n.users {
			user.openFlow(planDownload(100)).expectSuccess(maxStall)
		}
	})
}
