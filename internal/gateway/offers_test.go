package gateway

import (
	"maps"
	"math/rand/v2"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

var cellSummary = discovery.CellSummary{UserCount: 1000, RelayCount: 300, Capacity: 300 * wire.Mbit}

func TestOffersAreSpareReachableAndRationed(t *testing.T) {
	buildEntry := func(id wire.RelayID, class wire.Reachability, weight wire.Rate) discovery.TableEntry {
		return discovery.TableEntry{Candidate: discovery.Candidate{ID: id, Reachability: class, Capacity: 4 * wire.Mbit}, Weight: float32(weight)}
	}
	table := discovery.CellTable{Summary: cellSummary, Entries: []discovery.TableEntry{
		buildEntry(1, wire.ReachabilityPublic, 4*wire.Mbit), buildEntry(2, wire.ReachabilityPublic, 2*wire.Mbit),
		buildEntry(3, wire.ReachabilityCone, wire.Mbit), buildEntry(4, wire.ReachabilityCone, 3*wire.Mbit),
		buildEntry(5, wire.ReachabilitySymmetric, 2*wire.Mbit),
	}}
	getClass := func(id wire.RelayID) wire.Reachability { return table.Entries[id-1].Reachability }
	for member, expected := range map[wire.RelayID]map[wire.RelayID]int{1: {2: 3}, 3: {1: 5, 2: 3, 4: 4}} {
		var spare spareRelays
		spare.setTable(table)
		counts, random := map[wire.RelayID]int{}, rand.New(rand.NewPCG(1, 1))
		for range 100 {
			for _, candidate := range spare.takeCandidates(0, []*transport.Path{{Relay: member}}, getClass, random) {
				counts[candidate.ID]++
			}
		}
		if !maps.Equal(counts, expected) {
			t.Errorf("users of relay %d got offers %v, expected %v", member, counts, expected)
		}
	}
}

func TestOneTableServesABoundedShareOfUsers(t *testing.T) {
	table := discovery.CellTable{Summary: cellSummary}
	for id := range wire.RelayID(300) {
		candidate := discovery.Candidate{ID: id, Reachability: wire.ReachabilityPublic, Capacity: wire.Mbit}
		table.Entries = append(table.Entries, discovery.TableEntry{Candidate: candidate, Weight: float32(wire.Mbit)})
	}
	var spare spareRelays
	spare.setTable(table)
	random, servedCount := rand.New(rand.NewPCG(1, 1)), 0
	for len(spare.takeCandidates(0, nil, nil, random)) > 0 {
		servedCount++
	}
	if servedCount != 11 {
		t.Fatalf("servedCount = %d, expected 11", servedCount)
	}
}

func TestOfferRateFollowsTheMeanCapacityOfRelays(t *testing.T) {
	for capacity, offerRate := range map[wire.Rate]wire.Rate{200 * wire.Kbit: 600 * wire.Kbit, 10 * wire.Mbit: 2 * wire.Mbit} {
		candidate := discovery.Candidate{Reachability: wire.ReachabilityPublic, Capacity: capacity}
		var spare spareRelays
		spare.setTable(discovery.CellTable{
			Summary: discovery.CellSummary{RelayCount: 1, Capacity: capacity},
			Entries: []discovery.TableEntry{{Candidate: candidate, Weight: float32(capacity)}},
		})
		for _, deliveryRate := range []wire.Rate{offerRate, offerRate - 1} {
			if isOffered := len(spare.takeCandidates(deliveryRate, nil, nil, rand.New(rand.NewPCG(1, 1)))) > 0; isOffered != (deliveryRate < offerRate) {
				t.Errorf("isOffered = %t with capacity = %d and deliveryRate = %d", isOffered, capacity, deliveryRate)
			}
		}
	}
}
