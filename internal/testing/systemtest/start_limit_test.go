package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/seeded"
)

func TestStartAtTheRateLimitEndsWithinTheTimeoutOfAnOpen(t *testing.T) {
	seeded.MarkKnownBug(t, "proxy-9", "the end of the start")
	cluster{}.runTest(t, func(_ *network, user *userNode) { user.runStart(40*time.Second, 19*time.Second) })
}
