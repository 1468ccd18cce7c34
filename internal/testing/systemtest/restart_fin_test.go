package systemtest

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

// The sender withholds the origin's FIN until it learns that the upload has arrived, and the gateway crashes before it can report that.
// Its next process is cut off after a few datagrams. The network's checks fail if the resumption restarts the FIN's stall bound.
func TestStallOfAWithheldFINCountsThroughAResumption(t *testing.T) {
	runSeeds(t, 12, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addMixedRelays(12)
		g, user := n.deployment.Gateways[0], n.addUser(link.Config{Delay: 20 * time.Millisecond})
		f := user.openFlow(flowPlan{client: script{writeBytes: 1, staysOpen: true}, origin: script{waitBytes: 1}, originSocket: simulation.SocketConfig{Latency: 200 * time.Millisecond}})
		f.waitUntil(maxStall, "the origin's FIN", func() bool { return f.origin.finTime != 0 })
		f.client.staysOpen = false
		f.client.appendBytes(1000)
		f.waitUntil(maxStall, "the upload", func() bool { return f.origin.hasEOF })
		n.require(!f.client.hasEOF, "the sender has not withheld the FIN")
		user.allowFailures(0)
		g.Crash(drawBetween(n, 2*time.Second, 5*time.Second))
		remainingCount := 1 + n.random.IntN(4)
		n.addFilter(func(source, _ netip.AddrPort, datagram []byte) bool {
			if source == g.Address && wire.Type(datagram[0]) == wire.TypeData {
				remainingCount--
				return remainingCount >= 0
			}
			return true
		})
		f.waitUntil(2*maxStall, "the flow's end", f.isResolved)
	})
}
