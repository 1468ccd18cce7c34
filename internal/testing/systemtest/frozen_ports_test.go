package systemtest

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// freezeTuples drops what follows the first byteLimit bytes from each relay to each port of a user.
func (n *network) freezeTuples(byteLimit int) {
	byteCounts := map[[2]netip.AddrPort]int{}
	n.addFilter(func(source, destination netip.AddrPort, datagram []byte) bool {
		if getRole(source) != roleRelay || getRole(destination) != roleUser {
			return true
		}
		tuple := [2]netip.AddrPort{source, destination}
		byteCounts[tuple] += len(datagram) + wire.IPOverhead
		return byteCounts[tuple] <= byteLimit
	})
}

func TestDownloadsSurviveAFilterThatFreezesEachTuple(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ byteLimit, responseSize, relayCount int }{{16_000, 20_000, 70}, {500_000, 500_000, 12}} {
		t.Run(fmt.Sprint("limit=", test.byteLimit), func(t *testing.T) {
			runSeeds(t, 4, func(t *testing.T, seed uint64) {
				n := newNetwork(t, networkConfig{seed: seed})
				n.addHonestRelays(test.relayCount, link.Config{Delay: 10 * time.Millisecond}, 2*wire.Mbit)
				n.freezeTuples(test.byteLimit)
				user := n.addUser(link.Config{Delay: 20 * time.Millisecond, NAT: coneNAT})
				n.waitUntil(maxStall, "the first session", user.isConnected)
				// The downloads are three times what one port gets from all relays.
				for range 3 * test.relayCount * test.byteLimit / test.responseSize {
					user.openFlow(planDownload(test.responseSize)).expectSuccess(maxStall)
					n.world.RunFor(time.Second / 2)
				}
				n.logEvent("%+v", user.getStatus().Counters.Window)
			})
		})
	}
}

func TestLossAndDeadRelaysChangeNoPort(t *testing.T) {
	runIdleFlowTest(t, 60, 100*time.Millisecond, func(n *network, idle *flow) {
		idle.user.allowFailures(2 * time.Minute)
		lossFraction := drawOne(n, 0.1, 0.3)
		n.addFilter(func(source, destination netip.AddrPort, _ []byte) bool {
			return getRole(source) != roleUser && getRole(destination) != roleUser || !n.drawChance(lossFraction)
		})
		idle.user.openFlow(planDownload(2_000_000))
		for range 3 {
			idle.user.killWindowRelays()
			n.world.RunFor(20 * time.Second)
		}
		n.require(idle.user.getStatus().Counters.Window.PortChanges == 0, "the sender has changed its port at a loss of %v", lossFraction)
	})
}
