package systemtest

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// regionPositions puts three regions on a line. The distance between two is the one-way delay.
var regionPositions = [...]time.Duration{0, 30 * time.Millisecond, 90 * time.Millisecond}

const regionCount = len(regionPositions)

// regionalNetwork has two gateways, 60 relays and 10 users per region. A node's index modulo regionCount is its region.
type regionalNetwork struct {
	*network
	regionIndexes map[netip.Addr]int
}

func runRegionalTest(t *testing.T, limits gateway.Limits, test func(n regionalNetwork)) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n := regionalNetwork{newNetwork(t, networkConfig{seed: seed, gatewayCount: 2 * regionCount, regionCount: regionCount, limits: limits}), map[netip.Addr]int{}}
		for index, g := range n.deployment.Gateways {
			n.regionIndexes[g.Address.Addr()] = index % regionCount
		}
		for index := range 60 * regionCount {
			added := n.addRelay(n.buildLink(index%regionCount, roleGateway), 2*wire.Mbit, hostile.Config{})
			n.regionIndexes[added.link.Address] = index % regionCount
		}
		n.world.RunFor(8 * time.Second)
		for index := range 10 * regionCount {
			n.addUser(n.buildLink(index%regionCount, roleRelay))
		}
		test(n)
	})
}

// buildLink adds the distance to the peers of one role, so that no hop has it twice.
func (n regionalNetwork) buildLink(regionIndex int, peerRole role) link.Config {
	config := controlLink
	config.LocatePeer = func(peer netip.AddrPort) (location link.PeerLocation) {
		if getRole(peer) == peerRole {
			location.Delay = (regionPositions[regionIndex] - regionPositions[n.regionIndexes[peer.Addr()]]).Abs()
		}
		return location
	}
	return config
}

func (n regionalNetwork) getRegionIndex(g *deployment.Gateway) int {
	return n.regionIndexes[g.Address.Addr()]
}

// expectExits opens one flow per user. expected maps a user's region to that of its gateway.
func (n regionalNetwork) expectExits(expected [regionCount]int) {
	n.t.Helper()
	var flows []*flow
	for _, user := range n.users {
		flows = append(flows, user.openFlow(planDownload(100)))
	}
	for index, f := range flows {
		actual := n.getRegionIndex(f.expectSuccess(maxStall).gateway)
		n.require(actual == expected[index%regionCount], "%v used region %d, expected %d", f.user, actual, expected[index%regionCount])
	}
}

func (n regionalNetwork) countDistantRelays() (count int) {
	for index, r := range n.relays {
		if int(r.getStatus().Gateway-1)%regionCount != index%regionCount {
			count++
		}
	}
	return count
}

func TestFirstFlowsAndRelaysUseTheNearestRegion(t *testing.T) {
	runRegionalTest(t, gateway.Limits{}, func(n regionalNetwork) {
		n.expectExits([...]int{0, 1, 2})
		n.world.RunFor(time.Minute)
		n.expectExits([...]int{0, 1, 2})
		for index := range n.users {
			n.require(n.flows[index].gateway == n.flows[len(n.users)+index].gateway, "the gateway of user %d changed", index)
		}
		n.require(n.countDistantRelays() == 0, "%d relays are outside their region", n.countDistantRelays())
	})
}

func TestLostRegionSpillsToTheNextAndReturns(t *testing.T) {
	runRegionalTest(t, gateway.Limits{}, func(n regionalNetwork) {
		n.expectExits([...]int{0, 1, 2})
		lost := slices.DeleteFunc(slices.Clone(n.deployment.Gateways), func(g *deployment.Gateway) bool { return n.getRegionIndex(g) != 0 })
		for _, g := range lost {
			g.Process.Kill()
		}
		n.expectExits([...]int{1, 1, 2})
		for _, user := range n.users {
			user.openFlow(idlePlan)
		}
		n.world.RunFor(20 * time.Second)
		for _, g := range lost {
			g.Start()
		}
		n.world.RunFor(time.Minute)
		n.expectExits([...]int{0, 1, 2})
		n.require(n.countDistantRelays() <= len(n.relays)/10, "%d relays are outside their region", n.countDistantRelays())
	})
}

func TestFullRegionSpillsToTheNext(t *testing.T) {
	const maxFlowCount = 64
	runRegionalTest(t, gateway.Limits{MaxFlowCount: maxFlowCount}, func(n regionalNetwork) {
		n.expectExits([...]int{0, 1, 2})
		for index := 2; index < len(n.users); index += regionCount {
			// The ten users overfill their own two gateways. The opens that move leave room in the next region.
			for range maxFlowCount / 4 {
				n.users[index].openFlow(idlePlan)
			}
		}
		n.world.RunFor(maxStall)
		spilledCount := 0
		for index := 2; index < len(n.users); index += regionCount {
			f := n.users[index].waitForService(maxStall)
			n.require(n.getRegionIndex(f.gateway) != 0, "%v skipped the next region", f.user)
			spilledCount += 2 - n.getRegionIndex(f.gateway)
		}
		n.require(spilledCount > 0, "no user left the full region")
	})
}

func TestConfiguredRegionIsNeverLeft(t *testing.T) {
	runRegionalTest(t, gateway.Limits{}, func(n regionalNetwork) {
		user := n.users[0]
		user.region = "Region-2"
		user.restartSender()
		n.require(n.getRegionIndex(user.openIdleFlow().gateway) == 2 && user.getStatus().Region == "region-2", "the flow did not use the region")
		user.allowFailures(time.Hour)
		n.deployment.Gateways[2].Process.Kill()
		n.deployment.Gateways[2+regionCount].Process.Kill()
		for range 2 {
			user.openFlow(idlePlan).expectEnd(maxStall, wire.ReasonGatewayUnreachable)
		}
		user.region = "mars"
		user.restartSender()
		user.openFlow(idlePlan).expectEnd(100*time.Millisecond, wire.ReasonGatewayUnreachable)
		n.require(user.getStatus().LastError == fmt.Sprintf("the manifest lists no gateway in region %q", user.region), "the status does not name the region")
	})
}

func TestDirectoriesAreTheLandmarksWithoutPublicRelays(t *testing.T) {
	cluster{gatewayCount: 2, nat: wire.ReachabilityCone}.runTest(t, func(n *network, user *userNode) {
		for _, g := range n.deployment.Gateways {
			n.deployment.Manifest.Directories[0].Region = n.deployment.Manifest.FindGateway(g.ID).Region
			user.restartSender()
			n.require(user.openFlow(planDownload(100)).expectSuccess(maxStall).gateway == g, "the flow did not use the only measured region")
		}
	})
}
