package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/testing/seeded"
	"lirra.example/lirra/internal/wire"
)

func TestBlockedUploadsDoNotSlowTheirUsersOtherUploads(t *testing.T) {
	seeded.MarkKnownBug(t, "stream-13", "beside the blocked ones")
	cluster{relayCount: 12, relayRate: 50 * wire.Mbit, limits: gateway.Limits{MemoryBytes: 48 << 20}}.runTest(t, func(n *network, user *userNode) {
		measureUpload := func() time.Duration {
			startTime := n.world.Now()
			user.openFlow(planUpload(300_000)).expectSuccess(3 * time.Minute)
			return n.world.Now().Sub(startTime)
		}
		measureUpload() // The first upload finds the link's rate.
		limit := 2 * measureUpload()
		for range 200 {
			user.openFlow(planBlockedUpload(500_000))
			n.world.RunFor(50 * time.Millisecond)
		}
		n.world.RunFor(maxStall)
		duration := measureUpload()
		n.require(duration <= limit, "an upload took %v beside the blocked ones, expected at most %v", duration, limit)
	})
}
