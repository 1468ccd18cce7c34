package systemtest

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
)

// offerRequests starts downloads of 50 kB by random users as a Poisson process with a total of rate, for duration.
// It returns their median duration, in which a refused or unfinished request counts as duration.
func (n *network) offerRequests(rate wire.Rate, duration time.Duration) time.Duration {
	const byteCount = 50_000
	firstIndex := len(n.flows)
	for endTime := n.world.Now().Add(duration); n.world.Now() < endTime; {
		drawOne(n, n.users...).openFlow(planDownload(byteCount))
		n.world.RunFor(time.Duration(n.random.ExpFloat64() * float64(rate.GetDuration(byteCount))))
	}
	var durations []time.Duration
	for _, f := range n.flows[firstIndex:] {
		if f.client.readBytes == byteCount {
			durations = append(durations, f.client.lastReadTime.Sub(f.startTime))
		} else {
			durations = append(durations, duration)
		}
	}
	slices.Sort(durations)
	n.logEvent("median request = %v", durations[len(durations)/2])
	return durations[len(durations)/2]
}

func TestRequestsRecoverAfterSharedLinkDip(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		const linkRate, load = 40 * wire.Mbit, 6 * wire.Mbit
		uplink := gatewayUplink{rate: linkRate, queueDuration: 40 * time.Millisecond, lossFraction: 0.015}
		n := newCellBehindUplink(t, seed, 10, &uplink)
		limit := 2 * n.offerRequests(load, 8*time.Second)
		uplink.rate = 3400 * wire.Kbit
		n.offerRequests(load, 12*time.Second)
		uplink.rate = linkRate
		n.offerRequests(load, 30*time.Second)
		median := n.offerRequests(load, 15*time.Second)
		n.require(median <= limit, "median request = %v from 30 s after the dip, expected at most %v", median, limit)
	})
}

func TestSharedQueueDrainsAtTwoThirdsLoad(t *testing.T) {
	runSeeds(t, 3, func(t *testing.T, seed uint64) {
		const linkRate, load = 10 * wire.Mbit, 6600 * wire.Kbit
		uplink := gatewayUplink{rate: linkRate, queueDuration: time.Second}
		n := newCellBehindUplink(t, seed, 20, &uplink)
		n.offerRequests(load, 10*time.Second)
		uplink.rate = linkRate / 2
		n.offerRequests(load, 5*time.Second)
		uplink.rate = linkRate
		n.offerRequests(load, 25*time.Second)
		median := n.offerRequests(load, 40*time.Second)
		n.require(median <= time.Second, "median request = %v from 25 s after the dip, expected at most 1s", median)
	})
}
