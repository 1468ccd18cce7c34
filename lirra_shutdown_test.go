package lirra_test

import (
	"sync"
	"testing"

	"lirra.example/lirra"
	"lirra.example/lirra/internal/sender/client/clienttest"
)

// net/http closes an idle connection as soon as the shutdown has reset it.
func TestEOFInAnswerToAShutdownIsNoLoss(t *testing.T) {
	t.Parallel()
	dialer := startDialer(t, lirra.Config{})
	conn := dialOrigin(t, dialer, clienttest.EchoBytes)
	var waiters sync.WaitGroup
	defer waiters.Wait()
	// The first of these runs while the sender still wakes the others.
	for range 2000 {
		waiters.Go(func() {
			_ = conn.WaitForEnd(t.Context())
			_ = conn.CloseWrite()
		})
	}
	if err := dialer.Shutdown(t.Context()); err != nil {
		t.Errorf("Shutdown returned %v, expected nil", err)
	}
}
