package systemtest

import (
	"fmt"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/knownbug"
)

const resetPattern = "violation: .*Reason:(stalled|gateway unreachable)"

// Any change of the protocol moves the seeds' traces, so each case may pass.
func TestKnownBugs(t *testing.T) {
	t.Parallel()
	firstSeeds := []uint64{0, 1, 2, 3}
	for _, bug := range []struct {
		id, name, failurePattern string
		seeds                    []uint64
		test                     func(*testing.T, uint64)
	}{
		{"guards-4", "bursts", "late eviction", []uint64{7, 40000000, 40000101}, checkRelaysThatDropHalfOfTheTime},
		{"guards-4", "random", "late eviction", firstSeeds, checkRelaysThatDropAtRandom},
		{"history-3", "uplink", resetPattern, firstSeeds, buildIdleFlowTest(20, 200*time.Millisecond, checkUplinkOutageDuringDownload)},
		{"known-17", "window-death", resetPattern, firstSeeds, buildIdleFlowTest(12, 2*time.Second, checkDeathOfAllKnownRelays)},
		{"core-3", "address-change", resetPattern, firstSeeds, buildIdleFlowTest(12, 2500*time.Millisecond, checkAddressChange)},
	} {
		t.Run(bug.id+"_"+bug.name, func(t *testing.T) {
			t.Parallel()
			knownbug.AllowFailure(t, bug.id, bug.failurePattern, func(t *testing.T) {
				for _, seed := range bug.seeds {
					if !t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { bug.test(t, seed) }) {
						return
					}
				}
			})
		})
	}
}
