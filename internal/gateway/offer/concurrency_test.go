package offer

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// Update releases the mutex between relays, so the event loops draw and settle offers in the middle of it.
func TestOffersDuringUpdatesStayWithinTheRelaysCredit(t *testing.T) {
	const relayCount, updateCount, updateInterval = 200, 200, 500 * time.Millisecond
	var pool Pool
	var updater sync.WaitGroup
	done := make(chan struct{})
	updater.Go(func() {
		defer close(done)
		for step := range updateCount {
			listings := make([]Listing, relayCount)
			for index := range listings {
				listings[index] = Listing{IsFast: true, Candidate: discovery.Candidate{
					ID: wire.RelayID(step + index + 1), Address: netip.MustParseAddrPort("192.0.2.1:1"), Reachability: wire.ReachabilityPublic,
				}}
			}
			pool.Update(machine.Time(time.Hour).Add(time.Duration(step)*updateInterval), listings, 1_000_000)
		}
	})
	random, offerCount := rand.New(rand.NewPCG(1, 2)), 0
	for isRunning := true; isRunning; {
		select {
		case <-done:
			isRunning = false
		default:
		}
		var account Account
		sought := request{need: NeedFastRelay, count: 8, account: &account, classes: wire.ClassPair{wire.ReachabilityPublic, wire.ReachabilityNone}, isKnown: func(wire.RelayID) bool { return false }}
		for _, selected := range pool.draw(machine.Time(time.Hour), sought, random) {
			pool.settle(&account, pendingOffer{relay: selected.candidate.ID, isCharged: true}, OutcomeDelivered)
			offerCount++
		}
	}
	updater.Wait()
	if limit := int(relayCount * fastOffersPerSecond * (updateCount*updateInterval + creditDuration).Seconds()); offerCount == 0 || offerCount > limit {
		t.Errorf("%d offers, expected 1 to %d", offerCount, limit)
	}
}
