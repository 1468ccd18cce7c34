package window

import (
	"slices"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

// ListPublicCandidates returns the relays from which AttachProvisionally can start a later window for the same gateway.
func (w *Window) ListPublicCandidates() (candidates []discovery.Candidate) {
	for _, member := range w.members {
		candidates = append(candidates, member.candidate)
	}
	return slices.DeleteFunc(append(candidates, w.cache.candidates...), func(c discovery.Candidate) bool { return c.Reachability != wire.ReachabilityPublic })
}
