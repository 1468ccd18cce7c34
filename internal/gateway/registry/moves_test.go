package registry

import (
	"math/rand/v2"
	"testing"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/wire"
)

func TestHeavilyLoadedRelaysMoveLast(t *testing.T) {
	const relayCount, heavyLoad = 100, 94
	var candidates []moveCandidate
	for load := range wire.Rate(relayCount) {
		candidates = append(candidates, moveCandidate{relay: &Relay{}, snapshot: relaystate.Snapshot{Load: load}})
	}
	registry := Registry{random: rand.New(rand.NewPCG(1, 1))}
	registry.sortMoveCandidates(candidates, heavyLoad)
	for index, candidate := range candidates {
		if load := candidate.snapshot.Load; (load > heavyLoad) != (index > heavyLoad) {
			t.Errorf("the relay with load %d has index %d", load, index)
		}
	}
}
