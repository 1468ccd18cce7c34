package systemtest

import (
	"strings"
	"testing"

	"lirra.example/lirra/internal/testing/seeded"
)

// regressionSeeds lists, by top-level test, the seeds that once failed and have no directed test. They keep their networks,
// but not their traces, so they count like any other seed. Add none: write the fault schedule as a test instead.
var regressionSeeds = map[string][]uint64{
	"TestAllPathsRecoverAfterBufferedOutage":                    {7000027},
	"TestBackloggedSymmetricUserTraversesBelowTheRateThreshold": {5, 19},

	"TestDegradedGatewayKeepsThePromises":           {1142, 1369},
	"TestDegradedGatewayWithBlackholes":             {9015720},
	"TestDegradedGatewayWithLowSizeThresholds":      {179, 180},
	"TestDownloadsSurviveSaturatedGatewayLink":      {13, 51, 115},
	"TestFieldConditionsBreakNoFlow":                {13000278, 13000913, 13001045, 40002016},
	"TestGoodputRecoversAfterASuspend":              {20, 68, 78},
	"TestHostileUserDoesNotDelayOthers":             {7000050},
	"TestLongRoundTripBreaksNoFlowAndEvictsNoRelay": {310267},
	"TestOverloadDropsDatagramsInsteadOfQueueing":   {31000001, 31000015, 31000023, 31000027},
	"TestPauseOfBusiestRelay":                       {3009891},
	"TestRandomFaults":                              {900, 1001, 9843, 12453, 9016877},
	"TestRateDropBehindDeepQueuesBreaksNoFlow":      {36, 58, 72, 91, 97, 100, 101, 105, 108},
	"TestSlowLinkStartsItsFailoverWithTheOutage":    {7100594},
	"TestSparseLossOnSlowLinkEvictsNoRelay":         {7000181},
	"TestTransferSurvivesALongerRoute":              {7, 84, 31000012, 31000039, 31000052},
}

// runSeeds is seeded.Run with the test's regression seeds and known bugs.
func runSeeds(t *testing.T, defaultCount int, test func(t *testing.T, seed uint64)) []seeded.Outcome {
	t.Helper()
	name, _, _ := strings.Cut(t.Name(), "/")
	for _, bug := range rareKnownBugs[name] {
		seeded.MarkKnownBug(t, bug.id, bug.failurePattern)
	}
	return seeded.Run(t, defaultCount, test, regressionSeeds[name]...)
}
