package discovery_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

func TestSamplerDrawsInProportionWithoutReplacement(t *testing.T) {
	const sampleCount = 40_000
	for name, test := range map[string]struct {
		request           discovery.LookupRequest
		weights, expected [4]float64
	}{
		"measured":           {discovery.LookupRequest{}, [4]float64{1, 0, 3, 6}, [4]float64{0.1, 0, 0.3, 0.6}},
		"one dominant relay": {discovery.LookupRequest{}, [4]float64{994, 1, 2, 3}, [4]float64{0.994, 0.001, 0.002, 0.003}},
		"uniform":            {discovery.LookupRequest{Uniform: true}, [4]float64{1, 0, 3, 6}, [4]float64{0.25, 0.25, 0.25, 0.25}},
		"advertised":         {discovery.LookupRequest{Advertised: true}, [4]float64{1, 0, 3, 6}, [4]float64{0.4, 0.3, 0.2, 0.1}},
	} {
		table := buildTable(4)
		for index := range table.Entries {
			entry := &table.Entries[index]
			entry.Reachability, entry.Weight, entry.AdvertisedRate = wire.ReachabilityPublic, float32(test.weights[index]), wire.Rate(4-index)*wire.Mbit
		}
		sampler, random := discovery.NewSampler(table), rand.New(rand.NewPCG(1, 2))
		var pairCounts [4][4]float64
		for range sampleCount {
			sample := sampler.Sample(1, test.request, random)
			pairCounts[sample[0].ID-1][sample[1].ID-1]++
		}
		for first, row := range pairCounts {
			for second, count := range row {
				expected := sampleCount * test.expected[first] * test.expected[second] / (1 - test.expected[first])
				if first == second {
					expected = 0
				}
				if math.Abs(count-expected) > 5*math.Sqrt(expected)+min(math.Ceil(expected), 2) {
					t.Errorf("%s: %v samples start with entries %d and %d, expected %.0f", name, count, first, second, expected)
				}
			}
		}
	}
}

func TestSamplesAreDistinctReachableAndIncludePublicRelays(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, relayCount := range []int{0, 1, 30, 100, 1000, 5000} {
		table := buildTable(relayCount)
		for index := range table.Entries {
			table.Entries[index].Weight = float32(random.IntN(4)) * float32(math.Exp(4*random.NormFloat64()))
		}
		sampler := discovery.NewSampler(table)
		for iteration := range 80 {
			sender := wire.Reachability(iteration % 4)
			eligible, publicCount := map[wire.RelayID]bool{}, 0
			user := wire.UserID(random.Uint64())
			view := sampler.SelectView(user)
			for index, entry := range table.Entries {
				isPublic := entry.Reachability == wire.ReachabilityPublic
				if entry.Weight > 0 && view.Contains(new(sampler.GetVisibility(index))) && (isPublic || sender <= wire.ReachabilityPublic || sender == wire.ReachabilityCone && entry.Reachability == sender) {
					if eligible[entry.ID] = true; isPublic {
						publicCount++
					}
				}
			}
			sample, missingPublicCount := sampler.Sample(user, discovery.LookupRequest{Reachability: sender}, random), min(publicCount, 8)
			if len(sample) < min(len(eligible), discovery.SampleSize) || len(sample) > discovery.MaxCandidateCount {
				t.Fatalf("%v sender got %d of %d eligible relays", sender, len(sample), len(eligible))
			}
			for _, candidate := range sample {
				if !eligible[candidate.ID] {
					t.Fatalf("%v sender got the ineligible or duplicate relay %+v", sender, candidate)
				}
				if delete(eligible, candidate.ID); candidate.Reachability == wire.ReachabilityPublic {
					missingPublicCount--
				}
			}
			if missingPublicCount > 0 {
				t.Fatalf("%v sender lacks %d public relays", sender, missingPublicCount)
			}
		}
	}
}

func BenchmarkSampleAndEncode(b *testing.B) {
	sampler, random, buffer := discovery.NewSampler(buildTable(1000)), rand.New(rand.NewPCG(1, 2)), []byte(nil)
	for b.Loop() {
		buffer = buffer[:0]
		for _, candidate := range sampler.Sample(1, discovery.LookupRequest{}, random) {
			buffer = candidate.Append(buffer)
		}
	}
}

func BenchmarkAppendSample(b *testing.B) {
	table := identitytest.RequireValue(discovery.ParseEncodedTable(identitytest.RequireValue(buildTable(1000).Encode())))
	random, buffer := rand.New(rand.NewPCG(1, 2)), []byte(nil)
	for b.Loop() {
		buffer = table.AppendSample(buffer[:0], wire.UserID(random.Uint64()), discovery.LookupRequest{}, random)
	}
}

// BenchmarkAppendSampleUncached spreads the lookups over more tables than the processor's caches hold.
func BenchmarkAppendSampleUncached(b *testing.B) {
	random, buffer, tables := rand.New(rand.NewPCG(1, 2)), []byte(nil), make([]*discovery.EncodedTable, 2000)
	for index := range tables {
		tables[index] = identitytest.RequireValue(discovery.ParseEncodedTable(identitytest.RequireValue(buildTable(1000).Encode())))
		tables[index].AppendSample(nil, 1, discovery.LookupRequest{}, random)
	}
	for b.Loop() {
		buffer = tables[random.IntN(len(tables))].AppendSample(buffer[:0], wire.UserID(random.Uint64()), discovery.LookupRequest{}, random)
	}
}
