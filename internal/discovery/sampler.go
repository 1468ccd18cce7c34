package discovery

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"lirra.example/lirra/internal/wire"
)

// MaxCandidateCount is the size of a full sample.
const MaxCandidateCount = 64

// Sampler draws candidates from one table. It is safe for concurrent use.
type Sampler struct{ entries []TableEntry }

// NewSampler returns the sampler of table.
func NewSampler(table CellTable) *Sampler { return &Sampler{entries: table.Entries} }

// Sample returns distinct candidates that the sender's NAT can reach, in weighted random order.
func (s *Sampler) Sample(request LookupRequest, random *rand.Rand) []Candidate {
	type draw struct {
		key   float64
		entry *TableEntry
	}
	draws := make([]draw, 0, len(s.entries))
	for index := range s.entries {
		if weight := getWeight(&s.entries[index], request); weight > 0 {
			draws = append(draws, draw{random.ExpFloat64() / weight, &s.entries[index]})
		}
	}
	slices.SortFunc(draws, func(a, b draw) int { return cmp.Compare(a.key, b.key) })
	var candidates []Candidate
	publicCount := 0
	for _, next := range draws {
		isPublic := next.entry.Reachability == wire.ReachabilityPublic
		if len(candidates) < MaxCandidateCount || isPublic && publicCount < 8 {
			candidates = append(candidates, next.entry.Candidate)
			if isPublic {
				publicCount++
			}
		}
	}
	return candidates
}

func getWeight(entry *TableEntry, request LookupRequest) float64 {
	switch {
	case request.Reachability == wire.ReachabilitySymmetric && entry.Reachability != wire.ReachabilityPublic,
		request.Reachability == wire.ReachabilityCone && entry.Reachability == wire.ReachabilitySymmetric:
		return 0
	case request.Uniform:
		return 1
	case request.Advertised:
		return float64(cmp.Or(entry.AdvertisedRate, entry.Capacity))
	default:
		return float64(entry.Weight)
	}
}
