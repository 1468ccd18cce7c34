package systemtest

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
)

// Both queues start a rate, but only that of the gateway's own link also delays its datagrams to other gateways.
func TestOnlyAQueueAtTheGatewaysOwnLinkLowersItsWeight(t *testing.T) {
	t.Parallel()
	for name, isOwnLink := range map[string]bool{"gateway": true, "relays": false} {
		t.Run(name, func(t *testing.T) {
			runFleetTest(t, networkConfig{gatewayCount: 4, regionCount: 1}, 20, 30, func(n *network) {
				limited, uplink := n.deployment.Gateways[0], gatewayUplink{rate: 2 * wire.Mbit, queueDuration: drawBetween(n, 200*time.Millisecond, time.Second)}
				n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
					if source != limited.Address || !isOwnLink && getRole(destination) == roleGateway {
						return true
					}
					uplink.sendDatagram(n, source, destination, datagram)
					return false
				}
				for _, user := range slices.DeleteFunc(slices.Clone(n.users), func(user *userNode) bool { return user.listHomeGateways(1)[0] != limited }) {
					user.openFlow(planDownload(math.MaxInt32))
				}
				impairedSeconds := 0
				for range 60 {
					if n.world.RunFor(time.Second); getCellSummary(limited).Impaired {
						impairedSeconds++
					}
				}
				weight := getCellSummary(limited).Weight
				n.require(impairedSeconds >= 30, "a rate was in force for %d s, expected at least 30", impairedSeconds)
				n.require(weight < 1 == isOwnLink, "the weight is %.2f", weight)
			})
		})
	}
}
