package systemtest

import (
	"strings"
	"testing"

	"lirra.example/lirra/internal/testing/seeded"
)

// runSeeds is seeded.Run with the test's known bugs.
func runSeeds(t *testing.T, defaultCount int, test func(t *testing.T, seed uint64)) []seeded.Outcome {
	t.Helper()
	name, _, _ := strings.Cut(t.Name(), "/")
	for _, bug := range rareKnownBugs[name] {
		seeded.MarkKnownBug(t, bug.id, bug.failurePattern)
	}
	return seeded.Run(t, defaultCount, test)
}
