package window

import (
	"crypto/rand"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/wire"
)

type introductionCounter struct {
	discovery.Directory
	count int
}

func (d *introductionCounter) Introduce(wire.GatewayID, []discovery.Introduction) { d.count++ }

// The window starts its reconnect only at the Advance that follows the session's end.
func TestAttestationJustAfterTheSessionsEndGoesToADirectory(t *testing.T) {
	w, _ := newPollingWindow()
	directory := &introductionCounter{}
	w.Directory, w.Entropy, w.IntroductionKey = directory, rand.Reader, identity.NewIntroductionKey([32]byte{1})
	w.reconnect.since = 0
	w.traversal.phase, w.traversal.candidate.Key = traversalAttesting, wire.PublicKey{9}
	w.SetSession(firstPollTime, nil)
	w.HandleAttestation(firstPollTime, &nat.Attestation{})
	if directory.count != 1 {
		t.Errorf("introductions = %d, expected 1", directory.count)
	}
}
