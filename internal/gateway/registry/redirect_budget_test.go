package registry_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/wire"
)

func TestGatewaysThatBecomeSlowTogetherDivideOneBudget(t *testing.T) {
	const cellUserCount, measuredSeconds, maxRedirectShare = 10_000, 4, 0.016
	n := startLoadedFleet(t, 8, 60)
	slow, random := n.Gateways[:2], rand.New(n.Entropy)
	for _, g := range n.Gateways {
		g.UserCount = cellUserCount
	}
	slow[0].Delay, slow[1].Delay = 60*time.Millisecond, 60*time.Millisecond
	n.WaitUntil(10*time.Second, "the fall of the weights", func() bool { return slow[0].Summary.Weight < 0.9 })
	countRedirects := func() (count int) {
		for _, g := range slow {
			for range cellUserCount / 10 {
				if _, isRedirected := g.Redirector.CheckUser(n.Now(), &placement.User{ID: wire.UserID(random.Uint64())}, true, random); isRedirected {
					count++
				}
			}
		}
		return count
	}
	countRedirects() // This uses up the burst.
	redirectCount := 0
	for range 10 * measuredSeconds {
		n.RunFor(100 * time.Millisecond)
		redirectCount += countRedirects()
	}
	if share := float64(redirectCount) / measuredSeconds / float64(cellUserCount*len(n.Gateways)); share < maxRedirectShare/2 || share > maxRedirectShare {
		t.Errorf("%.4f of the fleet's users were redirected per second, expected %.3f to %.3f", share, maxRedirectShare/2, maxRedirectShare)
	}
}
