package systemtest

import (
	"strconv"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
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

func TestOutageResetsTheWriterOfASlowReaderButNotOfAStoppedOne(t *testing.T) {
	cluster{}.runInBothDirections(t, func(n *network, user *userNode, isUpload bool) {
		slow, stopped := user.openEndlessFlow(isUpload), user.openEndlessFlow(isUpload)
		slow.peer.readRate, stopped.peer.readDelay = 160*wire.Kbit, time.Minute
		n.world.RunFor(15 * time.Second)
		user.allowFailures(0)
		user.changeAddress(30 * time.Second)
		slow.flow.waitUntil(maxStall, "the writer's reset", func() bool { return slow.err != nil })
		n.world.RunFor(40 * time.Second)
		n.require(!stopped.flow.isResolved() && stopped.peer.readBytes > 1_000_000, "expected the flow to continue: %v", stopped.flow)
	})
}
