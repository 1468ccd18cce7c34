package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/seeded"
	"lirra.example/lirra/internal/testing/simulation"
)

// The latency stands for the retransmission timeouts of the gateway's connection to the origin.
func TestUploadThatTheOriginDoesNotAcknowledgeIsReset(t *testing.T) {
	seeded.MarkKnownBug(t, "origin-1", "violation: stall")
	cluster{}.runTest(t, func(_ *network, user *userNode) {
		plan := planUpload(1000)
		plan.originSocket = simulation.SocketConfig{Latency: 18 * time.Second}
		user.allowFailures(2 * maxStall)
		user.openFlow(plan).client.expectReset(2 * maxStall)
	})
}
