package systemtest

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// filterRelays drops the datagrams between users and relays for which isDropped holds. byteCount is what the pair has exchanged since this call.
func (n *network) filterRelays(users []*userNode, relays []*relayNode, isDropped func(datagram []byte, byteCount int) bool) {
	byteCounts := map[[2]netip.Addr]int{}
	for _, user := range users {
		for _, r := range relays {
			byteCounts[[2]netip.Addr{user.link.Address, r.link.Address}] = 0
		}
	}
	n.addFilter(func(source, destination netip.AddrPort, datagram []byte) bool {
		pair := [2]netip.Addr{source.Addr(), destination.Addr()}
		if getRole(source) == roleRelay {
			slices.Reverse(pair[:])
		}
		if _, isFiltered := byteCounts[pair]; !isFiltered {
			return true
		}
		byteCounts[pair] += len(datagram)
		return !isDropped(datagram, byteCounts[pair])
	})
}

var relayFilters = map[string]func(datagram []byte, byteCount int) bool{
	"volume": func(_ []byte, byteCount int) bool { return byteCount > 16_000 },
	"size":   func(datagram []byte, _ int) bool { return len(datagram) > 600 },
}

func TestFilteredUsersDoNotSlowAnotherUser(t *testing.T) {
	t.Parallel()
	for name, isDropped := range relayFilters {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 2, func(t *testing.T, seed uint64) {
				n, config := newNetwork(t, networkConfig{seed: 2 * seed}), link.Config{Delay: 10 * time.Millisecond} // Even seeds pool the relays' state.
				n.addHonestRelays(12, config, wire.Mbit)
				for range 9 {
					n.waitUntil(2*time.Second, "the first session", n.addUser(config).isConnected)
				}
				download, filtered := n.users[0].openFlow(planDownload(1<<30)), n.users[1:]
				measureBytes := func(roundCount int) int {
					initialCount := download.client.readBytes
					for range roundCount {
						for _, user := range filtered {
							user.allowFailures(time.Minute)
							user.openFlow(planDownload(50_000))
							n.world.RunFor(500 * time.Millisecond)
							excludedCount := n.buildTable().Summary.ExcludedRelayCount
							n.require(excludedCount == 0, "%d honest relays are excluded", excludedCount)
						}
					}
					return (download.client.readBytes - initialCount) / roundCount
				}
				measureBytes(2)
				before := measureBytes(2)
				n.filterRelays(filtered, n.relays[:6], isDropped)
				after := measureBytes(10)
				n.require(after >= before*9/10, "the unfiltered user got %d bytes per round, and %d before the filter", after, before)
				evictionCount := filtered[0].getStatus().Counters.Window
				n.require(evictionCount.BlackholeEvictions+evictionCount.DeadEvictions > 0, "the filter has caused no eviction")
			})
		})
	}
}

// The gateway has no evidence against these relays, so the sender's search must find the others.
func TestNewUserIsServedWhileMostRelaysPassOnlySignals(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		n, config := newNetwork(t, networkConfig{seed: seed}), link.Config{Delay: 25 * time.Millisecond}
		n.addHonestRelays(60, config, 2*wire.Mbit)
		user := n.addUser(config)
		n.filterRelays(n.users, n.relays[:48], func(datagram []byte, _ int) bool { return wire.Type(datagram[0]).IsForwarded() })
		user.openFlow(planDownload(50_000)).expectSuccess(10 * time.Second)
	})
}
