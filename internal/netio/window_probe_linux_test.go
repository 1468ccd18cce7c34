//go:build !portable

package netio

import (
	"testing"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/testing/knownbug"
)

// Without TCP_RTO_MAX_MS, window probes are 120 s apart, so at most one follows a peer's last answer within peerTimeout.
func TestDeadPeerIsNoticedBetweenTwoWindowProbes(t *testing.T) {
	knownbug.ExpectFailure(t, "stream-6", "is not noticed", func(t *testing.T) {
		if !isPeerSilent(&unix.TCPInfo{Last_ack_recv: uint32(peerTimeout.Milliseconds()), Probes: 1}) {
			t.Fatalf("a silence of %v is not noticed", peerTimeout)
		}
	})
}
