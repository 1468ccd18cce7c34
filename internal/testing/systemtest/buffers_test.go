package systemtest

import (
	"strconv"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/wire"
)

func TestBytesBeforeResetAreDelivered(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		for _, byteCount := range []int{100, 100_000} {
			resetting := script{writeBytes: byteCount, staysOpen: true, readDelay: time.Hour, resetDelay: time.Microsecond}
			writing := script{writeBytes: 10_000_000}
			first, second := user.openFlow(flowPlan{client: writing, origin: resetting}), user.openFlow(flowPlan{client: resetting, origin: writing})
			for _, reader := range []*application{&first.client, &second.origin} {
				reader.expectReset(2 * time.Second)
				n.require(reader.readBytes == byteCount, "expected %d bytes before the reset: %v", byteCount, reader.flow)
			}
		}
		n.expectNoLeak()
	})
}

func TestBlockedReaderDoesNotHoldBackReset(t *testing.T) {
	cluster{}.runTest(t, func(_ *network, user *userNode) {
		blocked := script{staysOpen: true, readDelay: 10 * time.Second}
		f := user.openFlow(flowPlan{client: blocked, origin: script{writeBytes: 10_000_000, resetDelay: 5 * time.Second}})
		f.waitUntil(6*time.Second, "the result", f.isResolved)
		f.client.expectReset(5 * time.Second)
	})
}

// All flows are open before the first byte, and together they would fill the memory many times.
func TestBlockedReadersStayWithinMemoryLimitAndDelayNoOtherUser(t *testing.T) {
	const memoryBytes = 6 << 20
	t.Parallel()
	for _, isUpload := range []bool{false, true} {
		t.Run("upload="+strconv.FormatBool(isUpload), func(t *testing.T) {
			cluster{relayCount: 12, relayRate: 20 * wire.Mbit, limits: gateway.Limits{MemoryBytes: memoryBytes}}.runTest(t, func(n *network, user *userNode) {
				other, blocked := n.addUser(user.link), script{staysOpen: true, readDelay: 25 * time.Second}
				var writers []*application
				for range 120 {
					f := user.openFlow(flowPlan{client: blocked, origin: blocked})
					writers = append(writers, map[bool]*application{false: &f.origin, true: &f.client}[isUpload])
				}
				n.world.RunFor(2 * time.Second)
				for _, writer := range writers {
					writer.staysOpen, writer.peer.staysOpen = false, false
					writer.appendBytes(900_000)
				}
				for range 20 {
					other.openFlow(planDownload(100_000)).expectSuccess(time.Second)
					f := other.openFlow(planUpload(100_000)).expectSuccess(time.Second)
					bufferedBytes := f.gateway.Machine.GetStatus().BufferedBytes
					n.require(bufferedBytes <= memoryBytes, "buffered bytes = %d, expected at most %d", bufferedBytes, memoryBytes)
					n.world.RunFor(time.Second)
				}
				n.waitUntil(time.Minute, "the end of all flows", n.areFlowsEnded)
				n.expectNoLeak()
			})
		})
	}
}
