package discovery

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"lirra.example/lirra/internal/wire"
)

const (
	// SampleSize is the number of candidates drawn by weight alone.
	SampleSize = 64
	// A sample is extended until it has this many public relays. A sender of
	// unknown NAT class may turn out to reach no others.
	minPublicCount        = 8
	minUnknownPublicCount = 40
	// A request may ask for this many further relays of the other subsets.
	httpsPortCount   = 8
	traversableCount = 16
	// MaxCandidateCount is the size of the largest sample.
	MaxCandidateCount = SampleSize + minUnknownPublicCount + httpsPortCount + traversableCount

	reachabilityCount = int(wire.ReachabilityNone) + 1
)

// distribution holds the cumulative weights of a table for one kind of request.
type distribution struct {
	cumulative []float64
	// guide[k] is the first index whose cumulative weight reaches k/len(cumulative) of the total.
	guide []int32
}

func (d *distribution) buildTables(entries []entryWeights, request LookupRequest, selected subset) {
	d.cumulative, d.guide = make([]float64, len(entries)), make([]int32, len(entries)+2)
	var total float64
	for index := range entries {
		total += getWeight(&entries[index], request, selected)
		d.cumulative[index] = total
	}
	if total == 0 {
		return
	}
	scale := float64(len(entries)) / total
	for _, value := range d.cumulative {
		d.guide[int(value*scale)+1]++
	}
	var count int32
	for bucket := range d.guide {
		count += d.guide[bucket]
		d.guide[bucket] = min(count, int32(len(entries)-1))
	}
}

// drawBatch fills indexes, of at most SampleSize elements, with replacement. Each table
// has its own loop without dependent branches, so that the cache misses overlap.
func (d *distribution) drawBatch(indexes []int32, random *rand.Rand) {
	var targets, values [SampleSize]float64
	for position := range indexes {
		fraction := 1 - random.Float64()
		targets[position], indexes[position] = fraction*d.cumulative[len(d.cumulative)-1], int32(fraction*float64(len(d.cumulative)))
	}
	for position, bucket := range indexes {
		indexes[position] = d.guide[bucket]
	}
	for position, index := range indexes {
		values[position] = d.cumulative[max(index-1, 0)]
	}
	for position, index := range indexes {
		for previous := values[position]; index > 0 && previous >= targets[position]; previous = d.cumulative[max(index-1, 0)] {
			index-- // Only rounding puts the guide past the result.
		}
		for d.cumulative[index] < targets[position] {
			index++
		}
		indexes[position] = index
	}
}

// entryWeights is the part of a TableEntry that sampling reads.
type entryWeights struct {
	measured, advertised     float32
	classes                  classPair
	isReserved, hasHTTPSPort bool
}

func (e *TableEntry) getWeights() entryWeights {
	weights := entryWeights{
		advertised: float32(max(cmp.Or(e.AdvertisedRate, e.Capacity), 0)), isReserved: e.IsReserved, hasHTTPSPort: e.HasHTTPSPort(),
		classes: classPair{e.FindEndpoint(wire.IPv4).Reachability, e.FindEndpoint(wire.IPv6).Reachability},
	}
	if e.hasValidWeight() {
		weights.measured = e.Weight
	}
	return weights
}

// indexSampler draws the indexes of table entries.
type indexSampler struct {
	entries []entryWeights
	// distributions is indexed by weighting, subset and the sender's two classes. Few are ever built.
	distributions [3][subsetCount][reachabilityCount][reachabilityCount]atomic.Pointer[distribution]
}

// Sampler draws candidates from one table. It is safe for concurrent use.
type Sampler struct {
	entries []TableEntry
	indexes indexSampler
}

// NewSampler returns the sampler of table.
func NewSampler(table CellTable) *Sampler {
	weights := make([]entryWeights, len(table.Entries))
	for index := range table.Entries {
		weights[index] = table.Entries[index].getWeights()
	}
	return &Sampler{entries: table.Entries, indexes: indexSampler{entries: weights}}
}

// Sample returns distinct candidates that the sender's NAT can reach, in weighted random order.
func (s *Sampler) Sample(request LookupRequest, random *rand.Rand) []Candidate {
	indexes := s.indexes.sampleIndexes(make([]int32, 0, MaxCandidateCount), request, random)
	candidates := make([]Candidate, len(indexes))
	for position, index := range indexes {
		candidates[position] = s.entries[index].Candidate
	}
	return candidates
}

// sampleIndexes appends a sample to the empty slice indexes.
func (s *indexSampler) sampleIndexes(indexes []int32, request LookupRequest, random *rand.Rand) []int32 {
	// The constant capacity keeps the flags of an ordinary cell on the stack.
	isDrawn := append(make([]bool, 0, 2048), make([]bool, len(s.entries))...)
	indexes = s.drawIndexes(indexes, SampleSize, request, subsetReachable, isDrawn, random)
	missingCount := minPublicCount
	if request.Reachability == wire.ReachabilityUnknown {
		missingCount = minUnknownPublicCount
	}
	for _, index := range indexes {
		if s.entries[index].getFactor(request.getClasses(), subsetPublic) > 0 {
			missingCount--
		}
	}
	indexes = s.drawIndexes(indexes, missingCount, request, subsetPublic, isDrawn, random)
	if request.NeedsHTTPSPort {
		indexes = s.drawIndexes(indexes, httpsPortCount, request, subsetHTTPSPort, isDrawn, random)
	}
	if request.CanTraverse {
		indexes = s.drawIndexes(indexes, traversableCount, request, subsetTraversable, isDrawn, random)
	}
	return indexes
}

// drawIndexes appends up to count indexes that are not yet drawn.
func (s *indexSampler) drawIndexes(indexes []int32, count int, request LookupRequest, selected subset, isDrawn []bool, random *rand.Rand) []int32 {
	if count <= 0 || len(s.entries) == 0 {
		return indexes
	}
	slot := &s.distributions[request.getWeighting()][selected][request.Reachability][request.IPv6Reachability]
	weights := slot.Load()
	if weights == nil {
		weights = &distribution{}
		weights.buildTables(s.entries, request, selected)
		slot.Store(weights)
	}
	if weights.cumulative[len(s.entries)-1] == 0 {
		return indexes
	}
	var storage [SampleSize]int32
	for attemptCount := 4 * count; attemptCount > 0 && count > 0; {
		batch := storage[:min(count, attemptCount, len(storage))]
		weights.drawBatch(batch, random)
		attemptCount -= len(batch)
		for _, index := range batch {
			if !isDrawn[index] {
				isDrawn[index] = true
				indexes = append(indexes, index)
				count--
			}
		}
	}
	if count == 0 {
		return indexes
	}
	// Most of the weight is drawn. Ordering the rest by exponential keys has the same distribution.
	type keyedIndex struct {
		key   float64
		index int
	}
	var remaining []keyedIndex
	for index := range s.entries {
		if weight := getWeight(&s.entries[index], request, selected); weight > 0 && !isDrawn[index] {
			remaining = append(remaining, keyedIndex{random.ExpFloat64() / weight, index})
		}
	}
	slices.SortFunc(remaining, func(a, b keyedIndex) int { return cmp.Compare(a.key, b.key) })
	for _, entry := range remaining[:min(count, len(remaining))] {
		isDrawn[entry.index] = true
		indexes = append(indexes, int32(entry.index))
	}
	return indexes
}

func getWeight(entry *entryWeights, request LookupRequest, selected subset) float64 {
	factor := entry.getFactor(request.getClasses(), selected)
	switch {
	case request.Uniform:
		return factor
	case selected == subsetTraversable:
		return factor * min(float64(entry.measured), maxTraversalWeight)
	case request.Advertised:
		return factor * float64(entry.advertised)
	default:
		return factor * float64(entry.measured)
	}
}
