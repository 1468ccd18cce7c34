package systemtest

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
)

// bufferOutage delivers the datagrams between user and relays at the end of the user's current partition,
// in order, instead of dropping them. TCP does that for a fallback path, and a radio link for all paths.
func (n *network) bufferOutage(user *userNode, relays []*relayNode) {
	filter, releaseAt := n.world.Filter, user.unavailableUntil
	n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		isBuffered := n.isPartitioned(source, destination) && slices.ContainsFunc(relays, func(r *relayNode) bool {
			return r.link.Address == source.Addr() || r.link.Address == destination.Addr()
		})
		if isBuffered {
			releaseAt = releaseAt.Add(10 * time.Microsecond)
			n.injectLater(releaseAt.Sub(n.world.Now()), source, destination, datagram)
		}
		return filter(source, destination, datagram)
	}
}

// The released datagrams show round trips as long as the outage, although no queue remains.
func TestAllPathsRecoverAfterBufferedOutage(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"partition", "inbound", "outbound"} {
		for _, bufferedCount := range []int{3, 9} {
			t.Run(fmt.Sprint(name, "_buffered=", bufferedCount), func(t *testing.T) {
				cluster{relayCount: 9, relayRate: 4 * wire.Mbit}.runTest(t, func(n *network, user *userNode) {
					const stepDuration = time.Second / 6
					runLoad := func(duration time.Duration) {
						for range duration / stepDuration {
							user.openFlow(drawOne(n, planDownload, planUpload)(50_000))
							n.world.RunFor(stepDuration)
						}
					}
					user.openFlow(planDownload(5_000_000))
					user.openFlow(planUpload(5_000_000))
					runLoad(6 * time.Second)
					outage := drawBetween(n, 3*time.Second, 7*time.Second)
					n.logEvent("outage of %v", outage)
					user.allowFailures(outage)
					localOutages[name](user, outage)
					n.bufferOutage(user, n.relays[:bufferedCount])
					runLoad(outage + 3*time.Second)
					// Two relays cannot carry either transfer in time.
					user.openFlow(planDownload(2_000_000)).expectSuccess(2 * time.Second)
					user.openFlow(planUpload(2_000_000)).expectSuccess(2 * time.Second)
				})
			})
		}
	}
}
