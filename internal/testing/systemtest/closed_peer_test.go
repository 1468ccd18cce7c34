package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

const (
	// closedPeerBytes fits into a flow's buffers, and takes a reader at slowReadRate over twice as long as a kernel keeps a closed socket.
	closedPeerBytes = 500_000
	slowReadRate    = 24 * wire.Kbit
)

var closingWriter = script{writeBytes: closedPeerBytes, closesAfterFIN: true}

// expectEOF waits until the application has read all of its peer's bytes and EOF.
func (a *application) expectEOF(timeout time.Duration) {
	a.flow.network.t.Helper()
	a.flow.waitUntil(timeout, "EOF", func() bool { return a.hasEOF || a.isEnded })
	a.flow.network.require(a.hasEOF, "expected EOF: %v", a.flow)
}

func (f *flow) expectLoss(timeout time.Duration, isExpected bool) {
	f.network.t.Helper()
	f.waitUntil(timeout, "the result", f.isResolved)
	f.network.requireSafety(!isExpected || f.result.IsBroken(), "unreported loss: %v", f)
	f.network.require(f.result.HasLostBytes == isExpected && f.result.IsBroken() == isExpected, "expected a reported loss to be %t: %v", isExpected, f)
}

func TestBytesOfAClosedPeerReachASlowReader(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		user.allowFailures(0)
		reader := script{staysOpen: true, readRate: slowReadRate}
		upload := user.openFlow(flowPlan{client: closingWriter, origin: reader})
		download := user.openFlow(flowPlan{client: reader, origin: closingWriter})
		for _, a := range []*application{&upload.origin, &download.client} {
			a.expectEOF(3 * time.Minute)
			a.flow.expectLoss(time.Second, false)
		}
		n.expectNoLeak()
	})
}

// The reader first writes more than all buffers hold, which the closed peer answers with a reset.
func TestBytesOfAClosedPeerReachAReaderThatWrites(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		user.allowFailures(time.Hour)
		for _, byteCount := range []int{10, 3_000_000} {
			for _, staysOpen := range []bool{true, false} {
				origin := script{staysOpen: true, readDelay: 30 * time.Second}
				client := origin
				if staysOpen || byteCount > closedPeerBytes {
					// Only a client that has finished writing may pause without a limit.
					client.readDelay, client.readRate = 5*time.Second, 160*wire.Kbit
				}
				upload := user.openFlow(flowPlan{client: closingWriter, origin: origin})
				download := user.openFlow(flowPlan{client: client, origin: closingWriter})
				readers := []*application{&upload.origin, &download.client}
				n.world.RunFor(3 * time.Second)
				for _, a := range readers {
					a.staysOpen = staysOpen
					a.appendBytes(byteCount)
				}
				n.world.RunFor(time.Minute)
				for _, a := range readers {
					n.require(a.readBytes == closedPeerBytes, "expected all bytes: %v", a.flow)
				}
				n.require(upload.origin.hasEOF && upload.origin.writtenBytes == byteCount, "expected EOF and a complete write: %v", upload)
				n.requireSafety(!download.client.hasEOF, "EOF hides the loss: %v", download)
				upload.expectLoss(0, false)
				download.expectLoss(0, true)
			}
		}
		n.expectNoLeak()
	})
}

// Depending on the size, the origin's FIN waits in the sender's socket, in the sender's flow or in the gateway's socket.
func TestClientThatOnlyWritesToAClosedOriginIsReset(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		user.allowFailures(time.Hour)
		for _, byteCount := range []int{200_000, 400_000, 850_000} {
			for _, halfCloses := range []bool{false, true} {
				f := user.openFlow(flowPlan{client: script{staysOpen: true, readDelay: 20 * time.Second}, origin: script{writeBytes: byteCount, closesAfterFIN: true}})
				n.world.RunFor(3 * time.Second)
				n.require(f.origin.isEnded, "expected a closed origin: %v", f)
				f.client.staysOpen = !halfCloses
				if f.client.appendBytes(100); !halfCloses {
					f.expectLoss(maxStall, true)
				}
				f.client.expectReset(2 * maxStall)
				n.requireSafety(!f.client.hasEOF, "EOF hides the loss: %v", f)
			}
		}
	})
}

func TestFlowBetweenTwoClosedPeersEnds(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		user.allowFailures(0)
		writer := script{writeBytes: 1000, closesAfterFIN: true}
		user.openFlow(flowPlan{client: writer, origin: writer}).expectLoss(maxStall, true)
		n.expectNoLeak()
	})
}

func TestOriginThatNeverReadsCannotWriteToAClosedClientForEver(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		user.allowFailures(0)
		f := user.openFlow(flowPlan{client: closingWriter, origin: script{staysOpen: true, readDelay: time.Hour}})
		n.world.RunFor(3 * time.Second)
		f.origin.appendBytes(1 << 30)
		f.expectLoss(2*time.Minute, true)
	})
}

// The upload fills every buffer up to the client's own, where its FIN waits.
func TestEOFIsWithheldFromARemoteClientWhoseFINIsBlocked(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		f := user.openFlow(flowPlan{client: script{writeBytes: 1 << 30}, origin: script{staysOpen: true, readDelay: time.Minute}})
		n.world.RunFor(5 * time.Second)
		f.client.appendBytes(f.client.writtenBytes - f.client.writeBytes)
		f.origin.staysOpen = false
		f.origin.appendBytes(0)
		n.world.RunFor(5 * time.Second)
		n.require(f.client.finTime != 0, "expected a half-closed client: %v", f)
		n.requireSafety(!f.client.hasEOF, "EOF before the blocked upload's delivery: %v", f)
	})
}

// The origin's whole stream has reached the sender when the client writes.
func TestSlowReaderThatWritesToAClosedOriginGetsAllBytes(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		user.allowFailures(0)
		f := user.openFlow(flowPlan{client: script{staysOpen: true, readRate: 80 * wire.Kbit}, origin: script{writeBytes: 250_000, closesAfterFIN: true}})
		n.world.RunFor(time.Second)
		f.client.appendBytes(1)
		f.expectLoss(time.Minute, true)
		f.waitUntil(time.Minute, "the end", f.isEnded)
		n.require(f.client.readBytes == f.origin.writtenBytes, "the download is incomplete: %v", f)
	})
}

// The origin has read all that arrived, so its close is a FIN, and only the next byte draws a reset.
func TestOriginsCloseDuringAnUploadIsAResetForARemoteClient(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		user.allowFailures(0)
		f := user.openFlow(flowPlan{
			client: script{writeBytes: 1 << 30}, origin: script{staysOpen: true},
			originSocket: simulation.SocketConfig{Latency: 100 * time.Millisecond},
		})
		n.world.RunFor(3 * time.Second)
		f.client.appendBytes(f.client.writtenBytes - f.client.writeBytes)
		f.origin.staysOpen, f.origin.closesAfterFIN = false, true
		f.origin.appendBytes(0)
		f.client.expectReset(maxStall)
		f.expectLoss(0, true)
	})
}

func TestRemoteClientThatKeepsWritingGetsEOFWithinTheStallBound(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		for _, readDelay := range []time.Duration{0, time.Minute} {
			f := user.openFlow(flowPlan{client: script{writeBytes: 1 << 30}, origin: script{staysOpen: true, readDelay: readDelay}})
			n.world.RunFor(3 * time.Second)
			f.origin.staysOpen = false
			f.origin.appendBytes(0)
			f.client.expectEOF(maxStall)
		}
	})
}
