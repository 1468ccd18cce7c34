package systemtest

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// gatewayUplink is a FIFO link for the datagrams that the gateway sends.
type gatewayUplink struct {
	rate                     wire.Rate
	queueDuration, jitter    time.Duration
	lossFraction             float64
	busyUntil, lastArrival   machine.Time
	sentCount, overflowCount int
}

func (uplink *gatewayUplink) sendDatagram(n *network, source, destination netip.AddrPort, datagram []byte) {
	now := n.world.Now()
	if uplink.sentCount++; uplink.busyUntil.Sub(now) > uplink.queueDuration {
		uplink.overflowCount++
	} else if uplink.busyUntil = max(uplink.busyUntil, now).Add(uplink.rate.GetDuration(len(datagram) + wire.IPOverhead)); !n.drawChance(uplink.lossFraction) {
		uplink.lastArrival = max(uplink.lastArrival+1, uplink.busyUntil.Add(drawBetween(n, 0, uplink.jitter)))
		n.injectLater(uplink.lastArrival.Sub(now), source, destination, datagram)
	}
}

// newCellBehindUplink returns a network with connected users.
func newCellBehindUplink(t *testing.T, seed uint64, userCount int, uplink *gatewayUplink) *network {
	n := newNetwork(t, networkConfig{seed: 2 * seed})
	n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		if getRole(source) != roleGateway {
			return true
		}
		uplink.sendDatagram(n, source, destination, datagram)
		return false
	}
	n.populateCell(userCount, 2*wire.Mbit, link.Config{Delay: 20 * time.Millisecond, DownlinkRate: 10 * wire.Mbit, QueueDuration: 200 * time.Millisecond})
	return n
}

// populateCell adds four relays per user, and then connects the users.
func (n *network) populateCell(userCount int, relayRate wire.Rate, userLink link.Config) {
	for range 4 * userCount {
		n.addRelay(link.Config{Delay: drawBetween(n, 3*time.Millisecond, 20*time.Millisecond)}, relayRate, hostile.Config{})
	}
	n.world.RunFor(3 * time.Second)
	for range userCount {
		n.addUser(userLink)
	}
	n.world.RunFor(5 * time.Second)
}

// measureRequestP95 returns the 95th percentile of the time of a 50 kB request.
func (n *network) measureRequestP95() time.Duration {
	return n.measureRequestPercentile(95, 100, 50_000)
}

// measureRequestPercentile times requestCount downloads of byteCount bytes by random users, one after another.
func (n *network) measureRequestPercentile(percentile, requestCount, byteCount int) time.Duration {
	var durations []time.Duration
	for range requestCount {
		f := drawOne(n, n.users...).openFlow(planDownload(byteCount))
		f.waitUntil(maxStall, "the response", func() bool { return f.client.readBytes == byteCount })
		durations = append(durations, n.world.Now().Sub(f.startTime))
	}
	slices.Sort(durations)
	return durations[requestCount*percentile/100]
}

func TestLossyGatewayLinkAddsLittleMoreThanItsDelay(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		const jitter = 20 * time.Millisecond
		clean := gatewayUplink{rate: 1000 * wire.Mbit, queueDuration: time.Second}
		lossy := clean
		lossy.jitter, lossy.lossFraction = jitter, 0.02
		limit := (newCellBehindUplink(t, seed, 6, &clean).measureRequestP95() + 2*jitter) * 5 / 4
		p95 := newCellBehindUplink(t, seed, 6, &lossy).measureRequestP95()
		if t.Logf("p95 = %v, limit = %v", p95, limit); p95 > limit {
			t.Error("p95 exceeds the limit")
		}
	})
}

func TestDownloadsSurviveSaturatedGatewayLink(t *testing.T) {
	runSeeds(t, 6, func(t *testing.T, seed uint64) { measureSaturatedLinkLoss(t, seed) })
}

func checkSaturatedLinkLoss(t *testing.T, seed uint64) {
	if loss := measureSaturatedLinkLoss(t, seed); loss > 0.03 {
		t.Errorf("loss = %.3f, expected at most 0.03", loss)
	}
}

// measureSaturatedLinkLoss also checks that the downloads use the gateway's link.
func measureSaturatedLinkLoss(t *testing.T, seed uint64) float64 {
	const duration = 20 * time.Second
	uplink := gatewayUplink{rate: 15 * wire.Mbit, queueDuration: []time.Duration{200, 60}[seed/3%2] * time.Millisecond}
	n := newCellBehindUplink(t, seed, []int{6, 12, 20}[seed%3], &uplink)
	for _, user := range n.users {
		user.openFlow(planDownload(math.MaxInt32))
	}
	n.world.RunFor(duration)
	uplink.sentCount, uplink.overflowCount = 0, 0
	n.world.RunFor(duration)
	loss := float64(uplink.overflowCount) / float64(uplink.sentCount)
	t.Logf("queue of %v, %d users: loss = %.3f, %d datagrams sent", uplink.queueDuration, len(n.users), loss, uplink.sentCount)
	deliveredCount := uplink.sentCount - uplink.overflowCount
	minCount := uplink.rate.GetByteCount(duration) / wire.MaxDatagramSize * 3 / 4
	n.require(deliveredCount >= minCount, "the link delivered %d datagrams, expected at least %d", deliveredCount, minCount)
	return loss
}
