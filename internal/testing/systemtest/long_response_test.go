package systemtest

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// measureResponses returns the sorted times of count responses of byteCount bytes on f.
func (f *flow) measureResponses(count, byteCount int) (durations []time.Duration) {
	n := f.user.network
	for range count {
		start := n.world.Now()
		f.origin.expectDelivery(byteCount, 10*time.Second)
		durations = append(durations, n.world.Now().Sub(start))
		n.world.RunFor(2 * time.Second)
	}
	slices.Sort(durations)
	return durations
}

// Three of four responses lose a packet. The first 17 MB take the flow beyond the offsets that three bytes hold.
func TestLongResponsesRarelyWaitForAResend(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		const rtt = 300 * time.Millisecond
		n := newNetwork(t, networkConfig{seed: 2 * seed})
		n.addHonestRelays(16, link.Config{Delay: time.Millisecond}, 8*wire.Mbit)
		n.world.RunFor(3 * time.Second)
		f := n.addUser(link.Config{Delay: rtt / 2, LossFraction: 0.012}).openIdleFlow()
		f.origin.expectDelivery(17_000_000, 2*time.Minute)
		n.world.RunFor(2 * time.Second)
		durations := f.measureResponses(40, 140_000)
		n.require(durations[25] < durations[0]+rtt/2, "the responses took %v, expected two thirds within half a round trip of the fastest", durations)
	})
}

func TestVideoSegmentsPassOtherUsersDownloads(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n, config := newNetwork(t, networkConfig{seed: 2 * seed}), link.Config{Delay: 10 * time.Millisecond}
		n.addHonestRelays(10, link.Config{Delay: 5 * time.Millisecond}, 2*wire.Mbit)
		n.world.RunFor(3 * time.Second)
		f := n.addUser(config).openIdleFlow()
		for range 3 {
			n.addUser(config).openFlow(planDownload(1 << 30))
		}
		n.world.RunFor(5 * time.Second)
		// An equal share of the relays would take 0.5 s.
		median := f.measureResponses(7, 300_000)[3]
		n.require(median < 350*time.Millisecond, "median = %v, expected less than 350 ms", median)
	})
}
