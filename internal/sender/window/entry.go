package window

import (
	"math"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
)

// ListDeliveringCandidates returns the members through which the gateway confirms packets.
func (w *Window) ListDeliveringCandidates() (candidates []discovery.Candidate) {
	for _, member := range w.members {
		if member.isHealthy() {
			candidates = append(candidates, member.candidate)
		}
	}
	return candidates
}

// AttachEntryRelay adds a public relay that has just answered, as a provisional member. It reports whether the window took it.
func (w *Window) AttachEntryRelay(now machine.Time, candidate discovery.Candidate) bool {
	if len(w.members) == maxMemberCount || !w.isAdmissible(now, candidate) {
		return false
	}
	w.addMember(now, w.NAT.selectEndpoint(candidate, true), math.MaxInt)
	w.deadline = now
	return true
}
