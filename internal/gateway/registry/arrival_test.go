package registry_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/registry/registrytest"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// After the first correction, the arrivals alone must keep the loaded cell larger.
func TestChurnFollowsLoadWithoutMoves(t *testing.T) {
	if testing.Short() {
		t.Skip("the sampling error of a smaller fleet exceeds the effect")
	}
	n := registrytest.NewNetwork(t, 1, 4, false)
	random, relays := rand.New(n.Entropy), startRelays(n, 150, link.Config{})
	for index, load := range []wire.Rate{50, 18, 18, 18} {
		n.Gateways[index].UserCount, n.Gateways[index].Load = 1000, load*wire.Mbit
	}
	n.RunFor(45 * time.Second)
	moveCount := countMoves(n)
	for range 2 * len(relays) {
		index := random.IntN(len(relays))
		relays[index].Leave(n.Now())
		relays[index] = startRelays(n, 1, link.Config{})[0]
		n.RunFor(500 * time.Millisecond)
	}
	if counts := n.GetRelayCounts(); counts[0] < 43 || slices.Max(counts[1:]) >= counts[0] || countMoves(n) != moveCount {
		t.Errorf("relay counts are %v after %d and then %d moves, expected at least 43 in the first cell and no move during the churn", counts, moveCount, countMoves(n)-moveCount)
	}
}

// A restart would forget the delay, so a drain empties the cell.
func TestEmptySlowGatewayGetsOnlyTheMinimumOfRelays(t *testing.T) {
	const relayCount = 400
	n := registrytest.NewNetwork(t, 1, 4, false)
	slow := n.Gateways[0]
	slow.Delay = 30 * time.Millisecond
	slow.StartDrain(n.Now())
	n.RunFor(30 * time.Second)
	startRelays(n, relayCount, link.Config{})
	n.RunFor(10 * time.Second)
	slow.StopDrain()
	for _, g := range n.Gateways[1:] {
		g.UserCount = 400
	}
	// Half of a mean cell is the minimum.
	if n.RunFor(30 * time.Second); countMoves(n) > relayCount/len(n.Gateways)/2 {
		t.Errorf("%d relays moved, expected at most half of a mean cell; relay counts are %v", countMoves(n), n.GetRelayCounts())
	}
}
