package systemtest

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/wire"
)

// delaySelectedDatagrams holds each datagram for the result of getDelay, unless that is zero.
func (n *network) delaySelectedDatagrams(getDelay func(source, destination netip.AddrPort) time.Duration) {
	n.addFilter(func(source, destination netip.AddrPort, datagram []byte) bool {
		delay := getDelay(source, destination)
		if delay > 0 && !n.isPartitioned(source, destination) {
			n.injectLater(delay, source, destination, datagram)
		}
		return delay == 0
	})
}

func (f *flow) expectSurvivalOfOutage() {
	outage := drawBetween(f.network, 10*time.Second, 55*time.Second)
	f.network.logEvent("outage of %v", outage)
	f.user.partitionLink(outage)
	f.network.world.RunFor(outage + maxStall)
	f.origin.expectDelivery(1000, maxStall)
}

// Only the gateway's rate keeps the queue of its link short.
func TestIdleFlowSurvivesAnOutageUnderTheGatewaysRate(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		const datagramCost = time.Second / 200
		n := newNetwork(t, networkConfig{seed: seed})
		n.populateCell(8, 2*wire.Mbit, starvedLink)
		idle := n.users[0].openIdleFlow()
		var idleAt machine.Time
		n.delaySelectedDatagrams(func(source, destination netip.AddrPort) time.Duration {
			if getRole(source) != roleGateway && getRole(destination) != roleGateway {
				return 0
			}
			idleAt = max(idleAt, n.world.Now()).Add(datagramCost)
			return idleAt.Sub(n.world.Now())
		})
		for _, user := range n.users[1:] {
			user.allowFailures(10 * time.Second)
			user.openFlow(planDownload(1 << 30))
			n.world.RunFor(time.Second)
		}
		n.world.RunFor(drawBetween(n, 10*time.Second, 15*time.Second))
		idle.expectSurvivalOfOutage()
	})
}

func TestIdleFlowSurvivesAnOutageAfterALongQueue(t *testing.T) {
	runIdleFlowTest(t, 12, 100*time.Millisecond, func(n *network, idle *flow) {
		const maxDelay, growthDuration = 3300 * time.Millisecond, 20 * time.Second
		start, outageAt := n.world.Now(), n.world.Now().Add(growthDuration+drawBetween(n, 5*time.Second, 10*time.Second))
		n.addFilter(func(source, destination netip.AddrPort, datagram []byte) bool {
			now := n.world.Now()
			if getRole(destination) != roleUser || now >= outageAt {
				return true
			}
			if delay := time.Duration(min(float64(now.Sub(start))/float64(growthDuration), 1) * float64(maxDelay)); now.Add(delay) < outageAt {
				n.injectLater(delay, source, destination, datagram)
			}
			return false
		})
		n.world.RunFor(outageAt.Sub(start))
		idle.expectSurvivalOfOutage()
	})
}

func TestSilentRelayStaysWithinItsAllowanceDuringAnOutage(t *testing.T) {
	const evictionBound, duration, allowedBytesPerSecond = 15 * time.Second, 40 * time.Second, 150
	runIdleFlowTest(t, 3, 20*time.Millisecond, func(n *network, idle *flow) {
		idle.user.markUnavailable(evictionBound + duration)
		byteCounts := map[netip.AddrPort]int{}
		n.addFilter(func(source, destination netip.AddrPort, datagram []byte) bool {
			if getRole(source) == roleUser && wire.Type(unwrapPacket(datagram)[0]) == wire.TypeData {
				byteCounts[destination] += mask.GetMeanEncodedSize(datagram) + wire.IPOverhead
			}
			return getRole(source) != roleUser
		})
		n.world.RunFor(evictionBound)
		clear(byteCounts)
		n.world.RunFor(duration)
		n.require(len(byteCounts) > 0, "no probe left, expected a search for the link's return")
		for address, byteCount := range byteCounts {
			n.require(byteCount <= allowedBytesPerSecond*int(duration.Seconds()), "%v got %d bytes in %v, expected at most %d bytes/s", address, byteCount, duration, allowedBytesPerSecond)
		}
	})
}

// The sender cannot tell this from a queue that other senders fill too.
func TestSenderSendsLittleInTheFirstSecondsOfASilence(t *testing.T) {
	const duration, maxDatagramCount = 3 * time.Second, 16
	runIdleFlowTest(t, 20, 40*time.Millisecond, func(n *network, idle *flow) {
		n.world.RunFor(30 * time.Second)
		idle.origin.expectDelivery(1000, time.Second)
		sentCount := n.countDatagrams(func(source, _ netip.AddrPort, _ []byte) bool { return getRole(source) == roleUser })
		n.delaySelectedDatagrams(func(_, destination netip.AddrPort) time.Duration {
			if getRole(destination) == roleUser {
				return duration
			}
			return 0
		})
		idle.client.appendBytes(100)
		n.world.RunFor(duration)
		n.require(*sentCount <= maxDatagramCount, "%d datagrams in %v, expected at most %d", *sentCount, duration, maxDatagramCount)
	})
}
