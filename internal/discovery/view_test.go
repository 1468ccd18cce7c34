package discovery_test

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

// drawEntry returns a relay whose capacity and class resemble those of scenarios/peak.toml.
func drawEntry(random *rand.Rand) discovery.TableEntry {
	capacity := (800 * wire.Kbit).Scale(math.Exp(0.9 * random.NormFloat64()))
	class := []wire.Reachability{wire.ReachabilityPublic, wire.ReachabilityCone, wire.ReachabilityCone, wire.ReachabilityCone, wire.ReachabilitySymmetric}[random.IntN(5)]
	return discovery.TableEntry{Weight: float32(capacity), Candidate: discovery.Candidate{
		ID: wire.RelayID(random.Uint64()), Address: netip.MustParseAddrPort("192.0.2.1:9"), Reachability: class, Group: random.Uint32(), Capacity: capacity,
	}}
}

func drawTable(random *rand.Rand, relayCount int) (table discovery.CellTable) {
	for range relayCount {
		table.Entries = append(table.Entries, drawEntry(random))
	}
	return table
}

func listView(table discovery.CellTable, user wire.UserID) (entries []discovery.TableEntry) {
	sampler := discovery.NewSampler(table)
	view := sampler.SelectView(user)
	for index, entry := range table.Entries {
		if view.Contains(new(sampler.GetVisibility(index))) {
			entries = append(entries, entry)
		}
	}
	return entries
}

func TestViewHasEnoughRelaysOfEveryKind(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		table := drawTable(random, random.IntN(1500))
		for index := range table.Entries {
			switch entry := &table.Entries[index]; random.IntN(40) {
			case 0:
				entry.Address, entry.Reachability = netip.MustParseAddrPort("192.0.2.1:443"), wire.ReachabilityPublic
			case 1:
				entry.Alternate = wire.Endpoint{Address: netip.MustParseAddrPort("[2001:db8::1]:9"), Reachability: wire.ReachabilityPublic}
			case 2, 3, 4, 5:
				entry.Weight = 0
			}
		}
		view := listView(table, wire.UserID(random.Uint64()))
		for minCount, isOfKind := range map[int]func(discovery.TableEntry) bool{
			64: func(discovery.TableEntry) bool { return true },
			40: func(e discovery.TableEntry) bool { return e.Reachability == wire.ReachabilityPublic },
			12: func(e discovery.TableEntry) bool { return e.Alternate.Address.IsValid() },
			8:  func(e discovery.TableEntry) bool { return e.HasHTTPSPort() },
		} {
			count := func(entries []discovery.TableEntry) int {
				return len(slices.DeleteFunc(slices.Clone(entries), func(e discovery.TableEntry) bool { return e.Weight == 0 || !isOfKind(e) }))
			}
			if count(view) < min(minCount, count(table.Entries)) || len(view) > 160 {
				t.Fatalf("a view of %d relays has %d of a kind of which the cell has %d, expected at least %d", len(view), count(view), count(table.Entries), minCount)
			}
		}
	}
}

func TestFirstCandidatesOfAllUsersFollowTheWeights(t *testing.T) {
	const userCount, bandCount = 20_000, 4
	random := rand.New(rand.NewPCG(1, 2))
	table := drawTable(random, 1000)
	slices.SortFunc(table.Entries, func(a, b discovery.TableEntry) int { return int(a.Capacity - b.Capacity) })
	var weights, counts [bandCount]float64
	var totalWeight float64
	bands := map[wire.RelayID]int{}
	for index := range table.Entries {
		entry, band := &table.Entries[index], index*bandCount/len(table.Entries)
		entry.Reachability, entry.Weight = wire.ReachabilityCone, entry.Weight*(0.1+random.Float32())
		bands[entry.ID], weights[band], totalWeight = band, weights[band]+float64(entry.Weight), totalWeight+float64(entry.Weight)
	}
	sampler := discovery.NewSampler(table)
	for range userCount {
		counts[bands[sampler.Sample(wire.UserID(random.Uint64()), discovery.LookupRequest{}, random)[0].ID]]++
	}
	for band, count := range counts {
		if expected := userCount * weights[band] / totalWeight; math.Abs(count-expected) > 0.1*expected {
			t.Errorf("quartile %d of the capacities is first in %.0f samples, expected %.0f", band, count, expected)
		}
	}
}

func TestOnePrefixCannotFillAView(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table := drawTable(random, 1500)
	for index := range 1000 {
		table.Entries[index].Group, table.Entries[index].Capacity = 1, 4*wire.Mbit
	}
	for user := range wire.UserID(200) {
		if hostile := slices.DeleteFunc(listView(table, user), func(e discovery.TableEntry) bool { return e.Group != 1 }); len(hostile) > 8 {
			t.Fatalf("the view of user %d has %d relays of one prefix", user, len(hostile))
		}
	}
}

// Each invitation sees 3 of 40 cells, and learns its whole view every 10 s for ten minutes. Relays live for five minutes, and their measured capacities vary.
func TestHundredInvitationsLearnUnderHalfOfTheRelays(t *testing.T) {
	const cellCount, simulatedCellCount, stepCount, stepsPerLifetime = 40, 10, 60, 30
	random, hasExisted, isLearned := rand.New(rand.NewPCG(1, 2)), map[wire.RelayID]bool{}, map[wire.RelayID]bool{}
	for cell := range simulatedCellCount {
		// An even spread of the 300 views is the worst case. The users of other cells share one more.
		users := make([]wire.UserID, 1+(300+cell%2*cellCount/2)/cellCount)
		for index := range users {
			users[index] = wire.UserID(random.Uint64())
		}
		table := drawTable(random, 1000)
		for range stepCount {
			for index := range table.Entries {
				if random.IntN(stepsPerLifetime) == 0 {
					table.Entries[index] = drawEntry(random)
				}
				entry := &table.Entries[index]
				entry.Capacity = wire.Rate(entry.Weight).Scale(0.7 + 0.6*random.Float64())
				hasExisted[entry.ID] = true
			}
			sampler := discovery.NewSampler(table)
			for _, user := range users {
				view := sampler.SelectView(user)
				for index := range table.Entries {
					if view.Contains(new(sampler.GetVisibility(index))) {
						isLearned[table.Entries[index].ID] = true
					}
				}
			}
		}
	}
	if t.Logf("they learn %d of %d relays", len(isLearned), len(hasExisted)); 2*len(isLearned) >= len(hasExisted) {
		t.Error("expected under half")
	}
}
