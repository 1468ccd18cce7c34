package systemtest

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/wire"
)

// addMappingUser returns a user behind a NAT of class, whose router grants a mapping, and the number of its requests.
// Unless isEffective is set, the granted port receives nothing, as behind a second NAT.
func (n *network) addMappingUser(class wire.Reachability, isEffective bool) (user *userNode, requestCount *int) {
	config := buildNATLink(class, 30*time.Second)
	config.NAT.GrantsPortMapping = isEffective
	user, requestCount = n.addUser(config), new(0)
	user.configureSender = func(senderConfig *sender.Config) {
		senderConfig.RequestPortMapping = func(netip.Addr) {
			*requestCount++
			n.world.Schedule(20*time.Millisecond, func(machine.Time) {
				port := uint16(9)
				if mapped, isGranted := user.host.MapPort(); isGranted {
					port = mapped.Port()
				}
				user.sender.SetMappedPort(user.process.Now(), port)
			})
		}
	}
	user.restartSender()
	return user, requestCount
}

func TestPortMappingBringsFilteredRelaysIntoReach(t *testing.T) {
	for name, classes := range map[string]struct{ user, relay wire.Reachability }{
		"cone user":      {wire.ReachabilityCone, wire.ReachabilitySymmetric},
		"symmetric user": {wire.ReachabilitySymmetric, wire.ReachabilityCone},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 2, func(t *testing.T, seed uint64) {
				n := newNetwork(t, networkConfig{seed: 2 * seed})
				n.addHonestRelays(4, buildNATLink(wire.ReachabilityPublic, 0), 200*wire.Kbit)
				n.addHonestRelays(16, buildNATLink(classes.relay, 30*time.Second), 500*wire.Kbit)
				n.world.RunFor(10 * time.Second)
				user, _ := n.addMappingUser(classes.user, true)
				user.openFlow(planDownload(1 << 30))
				n.world.RunFor(25 * time.Second)
				goodput, status := n.measureGoodput(3*time.Second), user.getStatus()
				n.require(goodput > 4*wire.Mbit, "%d kbit/s, expected over 5 times the public relays' 800", goodput/wire.Kbit)
				n.require(status.Reachability == "public" && status.Counters.Window.Traversals == 0,
					"class %s after %d traversals, expected public after none", status.Reachability, status.Counters.Window.Traversals)
			})
		})
	}
}

func TestIneffectivePortMappingPreventsNoTraversal(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addHonestRelays(20, buildNATLink(wire.ReachabilityCone, 30*time.Second), 2*wire.Mbit)
		user, requestCount := n.addMappingUser(wire.ReachabilitySymmetric, false)
		n.waitUntil(40*time.Second, "the first session", user.isConnected)
		user.openFlow(planDownload(500_000)).expectSuccess(5 * time.Second)
		n.world.RunFor(10 * time.Second)
		class := user.getStatus().Reachability
		n.require(*requestCount == 1 && class == "symmetric", "class %s after %d requests, expected symmetric after one", class, *requestCount)
	})
}

func TestSenderThatReachesAllRelaysRequestsNoPortMapping(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addHonestRelays(4, buildNATLink(wire.ReachabilityPublic, 0), wire.Mbit)
		n.addHonestRelays(8, buildNATLink(wire.ReachabilityCone, 30*time.Second), wire.Mbit)
		n.world.RunFor(10 * time.Second)
		user, requestCount := n.addMappingUser(wire.ReachabilityCone, true)
		user.openFlow(planDownload(2_000_000)).expectSuccess(time.Minute)
		n.require(*requestCount == 0, "%d requests, expected none", *requestCount)
	})
}
