package window

import (
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
)

// FillFromGateway asks the gateway once for the candidates that replace standbyCandidates, from which AttachProvisionally has started
// the session. It returns false for a small cell, whose window needs a directory's list of all relays and of those that arrive.
func (w *Window) FillFromGateway(now machine.Time, standbyCandidates []discovery.Candidate) bool {
	if len(standbyCandidates) < largePublicBatchSize {
		return false
	}
	if !w.cache.isSample && w.cache.answeredAt == 0 {
		w.cache.isSample = true
		w.sendSessionLookup(now)
	}
	return true
}
