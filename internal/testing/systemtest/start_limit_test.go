package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/knownbug"
)

func TestStartAtTheRateLimitEndsWithinTheTimeoutOfAnOpen(t *testing.T) {
	knownbug.ExpectFailure(t, "proxy-9", "the end of the start", func(t *testing.T) {
		cluster{}.runTest(t, func(_ *network, user *userNode) { user.runStart(40*time.Second, 19*time.Second) })
	})
}
