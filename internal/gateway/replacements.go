package gateway

import (
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/gateway/registry"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

// minReplacementInterval bounds the samples that one session causes.
const minReplacementInterval = 2 * time.Second

// replacementState keeps the front of a sender's cached candidates current. A directory's batch ages as fast as
// relays exit, and each attach to an exited relay leaves the window short of a member for seconds.
type replacementState struct {
	nextAt    machine.Time
	pathCount int32
	// neededCount rises by one for each member that the window has lost, and to the most for a candidate that it has tried in vain.
	neededCount uint8
	// needsTraversable is set from a traversal, which uses up a candidate, until the gateway has found others.
	needsTraversable bool
}

func (r *replacementState) recordPathCount(count int) {
	lostCount := max(r.pathCount-int32(count), 0)
	r.neededCount, r.pathCount = uint8(min(int32(r.neededCount)+lostCount, candidatesPerMessage)), int32(count)
}

// sendReplacements sends a few candidates, drawn like those of a directory. It precedes the session's Advance,
// so they share a packet with the notice of the loss, and the sender uses them at once.
func (s *session) sendReplacements(now machine.Time) {
	state := &s.offers.replacements
	state.recordPathCount(s.CountPaths())
	if state.neededCount == 0 && !state.needsTraversable || now < state.nextAt || state.pathCount == 0 || s.HasBottleneck() || s.GetOutageStart() != 0 {
		return
	}
	classes, isReported := s.offers.GetClasses()
	sampler := s.shard.gateway.sampler.Load()
	if !isReported || sampler == nil {
		return
	}
	request := discovery.LookupRequest{Reachability: classes[wire.IPv4], IPv6Reachability: classes[wire.IPv6], CanTraverse: state.needsTraversable}
	reachable, traversable := make([]discovery.Candidate, 0, 2*candidatesPerMessage), make([]discovery.Candidate, 0, candidatesPerMessage)
	isNew := func(candidate *discovery.Candidate) bool {
		_, hasPath := s.GetOutcome(candidate.ID)
		return !hasPath
	}
	for candidate := range sampler.IterateSample(s.getViewer(), request, s.Random) {
		if classes.CanReach(wire.ClassPair{candidate.FindEndpoint(wire.IPv4).Reachability, candidate.FindEndpoint(wire.IPv6).Reachability}) {
			if len(reachable) < int(state.neededCount) && isNew(candidate) {
				reachable = append(reachable, *candidate)
			}
		} else if len(traversable) < candidatesPerMessage && isNew(candidate) && s.mayTraverse(now, s.shard.gateway.registry.FindByID(candidate.ID)) {
			traversable = append(traversable, *candidate)
		}
	}
	state.neededCount, state.needsTraversable, state.nextAt = 0, state.needsTraversable && len(traversable) == 0, now.Add(minReplacementInterval)
	s.sendCandidates(now, wire.Message{Kind: wire.MessageReplacements}, append(reachable, traversable...))
}

// mayTraverse reports whether relay, which may be nil, has NAT entries for a traversal. One without probes would cost
// its sender ten seconds. The last entries are left to the senders that have the fewest relays.
func (s *session) mayTraverse(now machine.Time, relay *registry.Relay) bool {
	requiredRoom := min(1+s.CountPaths()/2, relaywire.MaxTraversalRoom)
	return relay != nil && int(relay.TraversalRoom.Load()) >= requiredRoom && !relay.State.IsSilent(now.Add(-2*time.Second))
}
