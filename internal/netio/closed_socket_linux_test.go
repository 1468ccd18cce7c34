//go:build portable

package netio

import (
	"net"
	"testing"

	"lirra.example/lirra/internal/testing/knownbug"
)

func TestPortableLoopSeesAnUnacknowledgedFIN(t *testing.T) {
	knownbug.ExpectFailure(t, "connector-8", "counts as acknowledged", func(t *testing.T) {
		local, _ := connectTCPPair(t)
		fillKernelBuffers(local)
		requireValue(0, local.CloseWrite())
		if !IsFINUnacknowledged(local.LocalAddr().(*net.TCPAddr).AddrPort(), local.RemoteAddr().(*net.TCPAddr).AddrPort()) {
			t.Fatal("the FIN behind a full window counts as acknowledged")
		}
	})
}
