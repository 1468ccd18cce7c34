package systemtest

import (
	"strconv"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/seeded"
	"lirra.example/lirra/internal/wire"
)

// openEndlessFlow returns the writer of a flow in one direction.
func (u *userNode) openEndlessFlow(isUpload bool) *application {
	if isUpload {
		return &u.openFlow(planUpload(1 << 30)).client
	}
	return &u.openFlow(planDownload(1 << 30)).origin
}

func (c cluster) runInBothDirections(t *testing.T, test func(n *network, user *userNode, isUpload bool)) {
	t.Parallel()
	for _, isUpload := range []bool{false, true} {
		t.Run("upload="+strconv.FormatBool(isUpload), func(t *testing.T) {
			c.runTest(t, func(n *network, user *userNode) { test(n, user, isUpload) })
		})
	}
}

// The fast start enlarges the window, so the flow's buffer then holds minutes of the reader's rate.
func TestWriterSeesTheProgressOfAReaderThatSlowsDown(t *testing.T) {
	cluster{relayCount: 8, relayRate: 20 * wire.Mbit}.runInBothDirections(t, func(n *network, _ *userNode, isUpload bool) {
		writer := n.addUser(link.Config{Delay: 5 * time.Millisecond}).openEndlessFlow(isUpload)
		reader := writer.peer
		writer.flow.waitUntil(time.Minute, "the fast start", func() bool { return reader.readBytes > 30_000_000 })
		reader.readRate = 480 * wire.Kbit
		n.world.RunFor(5 * time.Second)
		for range 30 {
			writtenBytes, readBytes := writer.writtenBytes, reader.readBytes
			n.world.RunFor(20 * time.Second)
			writtenBytes, readBytes = writer.writtenBytes-writtenBytes, reader.readBytes-readBytes
			n.require(writtenBytes > readBytes*2/3, "%d bytes were written while %d were read: %v", writtenBytes, readBytes, writer.flow)
		}
	})
}

// The slow reader's buffer outlasts the outage, so neither end has a byte that a ready reader waits for.
func TestFlowsOfSlowAndStoppedReadersSurviveAnOutage(t *testing.T) {
	cluster{}.runInBothDirections(t, func(n *network, user *userNode, isUpload bool) {
		slow, stopped := user.openEndlessFlow(isUpload), user.openEndlessFlow(isUpload)
		slow.peer.readRate, stopped.peer.readDelay = 80*wire.Kbit, time.Minute
		n.world.RunFor(15 * time.Second)
		// Bytes in flight would break the flow, so the outage starts between two credits.
		for writtenBytes := 0; writtenBytes != slow.writtenBytes; n.world.RunFor(200 * time.Millisecond) {
			writtenBytes = slow.writtenBytes
		}
		user.changeAddress(30 * time.Second)
		n.world.RunFor(35 * time.Second)
		writtenBytes := slow.writtenBytes
		n.world.RunFor(15 * time.Second)
		n.require(!slow.flow.isResolved() && slow.writtenBytes > writtenBytes, "expected the flow to continue: %v", slow.flow)
		n.require(!stopped.flow.isResolved() && stopped.peer.readBytes > 1_000_000, "expected the flow to continue: %v", stopped.flow)
	})
}

func checkResetOfASlowReadersWriter(n *network, user *userNode, isUpload bool) {
	slow := user.openEndlessFlow(isUpload)
	slow.peer.readRate = 160 * wire.Kbit
	n.world.RunFor(15 * time.Second)
	if user.allowFailures(0); isUpload {
		n.deployment.Gateways[0].Process.Kill()
	} else {
		user.partitionLink(time.Hour) // A gateway sees the same after the sender's death.
	}
	slow.flow.waitUntil(maxStall, "the writer's reset", func() bool { return slow.err != nil })
}

func TestGatewayDeathResetsTheWriterOfASlowlyReadUpload(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) { checkResetOfASlowReadersWriter(n, user, true) })
}

func TestSenderDeathResetsTheWriterOfASlowlyReadDownload(t *testing.T) {
	seeded.MarkKnownBug(t, "stream-15", "the writer's reset")
	cluster{}.runTest(t, func(n *network, user *userNode) { checkResetOfASlowReadersWriter(n, user, false) })
}
