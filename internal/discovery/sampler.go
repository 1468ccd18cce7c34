package discovery

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"

	"lirra.example/lirra/internal/wire"
)

const (
	// sampleSize is the number of candidates drawn by weight alone.
	sampleSize = 64
	// A sample is extended until it has this many public relays. A sender of
	// unknown NAT class may turn out to reach no others.
	minPublicCount        = 8
	minUnknownPublicCount = 28
	// MaxCandidateCount is the size of the largest sample.
	MaxCandidateCount = sampleSize + minUnknownPublicCount

	reachabilityCount = int(wire.ReachabilitySymmetric) + 1
)

// distribution holds the cumulative weights of a table for one kind of request.
type distribution struct {
	once       sync.Once
	cumulative []float64
}

// Sampler draws candidates from one table. It is safe for concurrent use.
type Sampler struct {
	entries       []TableEntry
	distributions [3][reachabilityCount]distribution
}

// NewSampler returns the sampler of table.
func NewSampler(table CellTable) *Sampler { return &Sampler{entries: table.Entries} }

// Sample returns distinct candidates that the sender's NAT can reach, in weighted random order.
func (s *Sampler) Sample(request LookupRequest, random *rand.Rand) []Candidate {
	isDrawn := make([]bool, len(s.entries))
	candidates := s.draw(make([]Candidate, 0, sampleSize), sampleSize, request, isDrawn, random)
	missingCount := minPublicCount
	if request.Reachability == wire.ReachabilityUnknown {
		missingCount = minUnknownPublicCount
	}
	for index := range candidates {
		if candidates[index].Reachability == wire.ReachabilityPublic {
			missingCount--
		}
	}
	request.Reachability = wire.ReachabilitySymmetric
	return s.draw(candidates, missingCount, request, isDrawn, random)
}

// draw appends up to count entries that are not yet drawn.
func (s *Sampler) draw(candidates []Candidate, count int, request LookupRequest, isDrawn []bool, random *rand.Rand) []Candidate {
	if count <= 0 || len(s.entries) == 0 {
		return candidates
	}
	cumulative := s.getCumulativeWeights(request)
	total := cumulative[len(cumulative)-1]
	for attemptCount := 4 * count; attemptCount > 0 && count > 0 && total > 0; attemptCount-- {
		if index, _ := slices.BinarySearch(cumulative, (1-random.Float64())*total); !isDrawn[index] {
			isDrawn[index] = true
			candidates = append(candidates, s.entries[index].Candidate)
			count--
		}
	}
	if count == 0 {
		return candidates
	}
	// Most of the weight is drawn. Ordering the rest by exponential keys has the same distribution.
	type keyedIndex struct {
		key   float64
		index int
	}
	var remaining []keyedIndex
	for index := range s.entries {
		if weight := getWeight(&s.entries[index], request); weight > 0 && !isDrawn[index] {
			remaining = append(remaining, keyedIndex{random.ExpFloat64() / weight, index})
		}
	}
	slices.SortFunc(remaining, func(a, b keyedIndex) int { return cmp.Compare(a.key, b.key) })
	for _, entry := range remaining[:min(count, len(remaining))] {
		isDrawn[entry.index] = true
		candidates = append(candidates, s.entries[entry.index].Candidate)
	}
	return candidates
}

func (s *Sampler) getCumulativeWeights(request LookupRequest) []float64 {
	weighting := 0
	if request.Uniform {
		weighting = 1
	} else if request.Advertised {
		weighting = 2
	}
	result := &s.distributions[weighting][request.Reachability]
	result.once.Do(func() {
		result.cumulative = make([]float64, len(s.entries))
		var total float64
		for index := range s.entries {
			total += getWeight(&s.entries[index], request)
			result.cumulative[index] = total
		}
	})
	return result.cumulative
}

// reachabilityFactors scales a relay's weight by the NAT classes of sender (row)
// and relay (column). Each relay goes first to the senders who have no alternative to it.
var reachabilityFactors = [reachabilityCount][reachabilityCount]float64{
	wire.ReachabilityUnknown:   {1, 1, 1, 0.5},
	wire.ReachabilityPublic:    {1, 0.7, 1, 4},
	wire.ReachabilityCone:      {1, 1, 1, 0},
	wire.ReachabilitySymmetric: {0, 1, 0, 0},
}

func getWeight(entry *TableEntry, request LookupRequest) float64 {
	factor := reachabilityFactors[request.Reachability][entry.Reachability]
	switch {
	case request.Uniform:
		return factor
	case request.Advertised:
		return factor * float64(cmp.Or(entry.AdvertisedRate, entry.Capacity))
	default:
		return factor * float64(entry.Weight)
	}
}
