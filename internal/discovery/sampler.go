package discovery

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"lirra.example/lirra/internal/wire"
)

const (
	// SampleSize is the number of candidates drawn by weight alone.
	SampleSize = 64
	// MinSampleSize is what a view holds for a sender that reaches only public relays.
	MinSampleSize = minUnknownPublicCount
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

// entryWeights is the part of a TableEntry that sampling reads.
type entryWeights struct {
	measured, advertised     float32
	classes                  classPair
	isReserved, hasHTTPSPort bool
	group                    uint32
	visibility               Visibility
}

func (e *TableEntry) getWeights() entryWeights {
	weights := entryWeights{
		advertised: float32(max(cmp.Or(e.AdvertisedRate, e.Capacity), 0)), isReserved: e.IsReserved, hasHTTPSPort: e.HasHTTPSPort(),
		group: e.Group, visibility: e.getVisibility(),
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
	// sharesVisibilities spares the tables that get no lookup that work.
	sharesVisibilities sync.Once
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

// Sample returns distinct candidates of user's view that the sender's NAT can reach, in weighted random order.
func (s *Sampler) Sample(user wire.UserID, request LookupRequest, random *rand.Rand) []Candidate {
	candidates := make([]Candidate, 0, SampleSize)
	for candidate := range s.IterateSample(user, request, random) {
		candidates = append(candidates, *candidate)
	}
	return candidates
}

// IterateSample is Sample without copies. The caller must not change the candidates.
func (s *Sampler) IterateSample(user wire.UserID, request LookupRequest, random *rand.Rand) iter.Seq[*Candidate] {
	return func(yield func(*Candidate) bool) {
		for _, index := range s.indexes.sampleIndexes(make([]int32, 0, MaxCandidateCount), user, request, random) {
			if !yield(&s.entries[index].Candidate) {
				return
			}
		}
	}
}

// viewMember is a relay of the view from which a sample is drawn.
type viewMember struct {
	index   int32
	chance  float32
	isDrawn bool
}

// typicalViewSize keeps a view's members on the stack.
const typicalViewSize = 2 * SampleSize

// appendView appends the members of user's view.
func (s *indexSampler) appendView(members []viewMember, user wire.UserID) []viewMember {
	view := s.selectView(user)
	for index := range s.entries {
		if chance := view.getChance(&s.entries[index].visibility); chance > 0 {
			members = append(members, viewMember{index: int32(index), chance: chance})
		}
	}
	return members
}

// sampleIndexes appends a sample to the empty slice indexes.
func (s *indexSampler) sampleIndexes(indexes []int32, user wire.UserID, request LookupRequest, random *rand.Rand) []int32 {
	members := s.appendView(make([]viewMember, 0, typicalViewSize), user)
	indexes = s.drawIndexes(indexes, SampleSize, request, subsetReachable, members, random)
	missingCount := minPublicCount
	if request.Reachability == wire.ReachabilityUnknown {
		missingCount = minUnknownPublicCount
	}
	for _, index := range indexes {
		if s.entries[index].getFactor(request.getClasses(), subsetPublic) > 0 {
			missingCount--
		}
	}
	indexes = s.drawIndexes(indexes, missingCount, request, subsetPublic, members, random)
	if request.NeedsHTTPSPort {
		indexes = s.drawIndexes(indexes, httpsPortCount, request, subsetHTTPSPort, members, random)
	}
	if request.CanTraverse {
		indexes = s.drawIndexes(indexes, traversableCount, request, subsetTraversable, members, random)
	}
	return indexes
}

// drawIndexes appends up to count members that are not yet drawn. Ordering them by exponential keys draws them by weight, without replacement.
// A relay that few views hold counts more in those, so that its share of all users' draws still follows its weight.
func (s *indexSampler) drawIndexes(indexes []int32, count int, request LookupRequest, selected subset, members []viewMember, random *rand.Rand) []int32 {
	if count <= 0 {
		return indexes
	}
	// Each element has the bits of a key, which sort like the positive number, above a position in members.
	keyed := make([]uint64, 0, typicalViewSize)
	for position, member := range members {
		if weight := getWeight(&s.entries[member.index], request, selected); weight > 0 && !member.isDrawn {
			keyed = append(keyed, math.Float64bits(random.ExpFloat64()*float64(member.chance)/weight)&^math.MaxUint32|uint64(position))
		}
	}
	slices.Sort(keyed)
	for _, element := range keyed[:min(count, len(keyed))] {
		member := &members[uint32(element)]
		member.isDrawn, indexes = true, append(indexes, member.index)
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
