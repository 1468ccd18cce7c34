package gateway

import (
	"slices"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// minReplacementInterval bounds the samples that one session causes.
const minReplacementInterval = 2 * time.Second

// replacementState keeps the front of a sender's cached candidates current. A directory's batch ages as fast as
// relays exit, and each attach to an exited relay leaves the window short of a member for seconds.
type replacementState struct {
	nextAt    machine.Time
	pathCount int32
	// isNeeded is set once the window has lost a member, or has tried a candidate in vain.
	isNeeded bool
}

func (r *replacementState) recordPathCount(count int) {
	r.isNeeded, r.pathCount = r.isNeeded || int32(count) < r.pathCount, int32(count)
}

// sendReplacements sends one message of candidates, drawn like those of a directory.
func (s *session) sendReplacements(now machine.Time) {
	state := &s.offers.replacements
	if !state.isNeeded || now < state.nextAt || s.HasBottleneck() || s.GetOutageStart() != 0 {
		return
	}
	classes, isReported := s.offers.GetClasses()
	sampler := s.shard.gateway.sampler.Load()
	if !isReported || sampler == nil {
		return
	}
	state.isNeeded, state.nextAt = false, now.Add(minReplacementInterval)
	request := discovery.LookupRequest{Reachability: classes[wire.IPv4], IPv6Reachability: classes[wire.IPv6]}
	candidates := slices.DeleteFunc(sampler.Sample(s.getViewer(), request, s.Random), func(candidate discovery.Candidate) bool {
		_, hasPath := s.GetOutcome(candidate.ID)
		return hasPath
	})
	s.sendCandidates(now, wire.Message{Kind: wire.MessageReplacements}, candidates[:min(len(candidates), candidatesPerMessage)])
}
