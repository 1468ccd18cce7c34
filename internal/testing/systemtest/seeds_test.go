package systemtest

import (
	"strings"
	"testing"

	"lirra.example/lirra/internal/testing/seeded"
)

// regressionSeeds lists, by top-level test, the seeds that once failed. runSeeds adds them to the default ones.
var regressionSeeds = map[string][]uint64{
	"TestAllPathsRecoverAfterBufferedOutage":                    {7000027},
	"TestBackloggedSymmetricUserTraversesBelowTheRateThreshold": {5, 19},

	"TestDegradedGatewayKeepsThePromises":           {1142, 1369},
	"TestDegradedGatewayWithBlackholes":             {2910, 2989, 109210, 311942, 5018227, 9015720, 9016689, 12008503, 12015884, 12019416, 70002544, 80016742},
	"TestDegradedGatewayWithLocalOutages":           {1081, 2952, 5303, 102658, 5009453, 12000846, 12012045},
	"TestDegradedGatewayWithLowSizeThresholds":      {179, 180, 1542, 2087, 10057, 105352, 311480, 5011892, 5012083, 5015606, 5015616, 12006126, 12017875, 80003530, 80010913},
	"TestDownloadsDoNotFillSharedQueue":             {7, 8, 10, 12, 14},
	"TestDownloadsSurviveSaturatedGatewayLink":      {13, 51, 115},
	"TestFieldConditionsBreakNoFlow":                {13000278, 13000913, 13001045, 40002016},
	"TestGoodputRecoversAfterASuspend":              {20, 68, 78},
	"TestHostileUserDoesNotDelayOthers":             {7000050},
	"TestLongRoundTripBreaksNoFlowAndEvictsNoRelay": {310267},
	"TestOverloadDropsDatagramsInsteadOfQueueing":   {31000001, 31000015, 31000023, 31000027},
	"TestPauseOfBusiestRelay":                       {3009891},
	"TestRandomFaults":                              {900, 1001, 9843, 12453, 9016877, 80004122, 80004278, 80008236},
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
