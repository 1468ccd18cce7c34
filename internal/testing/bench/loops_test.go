//go:build linux

package bench

import (
	"context"
	"testing"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/sender/client/clienttest"
)

// cost-scaling sets clusterSize.loopCount, --loops sets Config.LoopCount, and --gateway-arg overrides both.
func TestGatewayRunsTheRequestedLoopCount(t *testing.T) {
	if testing.Short() {
		t.Skip("builds lirra and starts three networks")
	}
	executable := clienttest.RequireValue(localnet.FindExecutable(t.Context(), t.TempDir()))
	for _, testCase := range []struct {
		caseCount, configCount, expectedCount int
		arguments                             []string
	}{
		{caseCount: 4, configCount: 1, expectedCount: 4},
		{configCount: 2, expectedCount: 2},
		{configCount: 2, arguments: []string{"--loops=3"}, expectedCount: 3},
	} {
		current := trial{Config: newTestConfig(t, executable), directory: t.TempDir()}
		current.LoopCount, current.GatewayArguments = testCase.configCount, testCase.arguments
		if err := current.runCluster(t.Context(), clusterSize{loopCount: testCase.caseCount}, func(ctx context.Context, c *cluster) error {
			status, err := c.getNode(localnet.RoleGateway).GetStatus(ctx)
			if err == nil && len(status.Gateway.Loops) != testCase.expectedCount {
				t.Errorf("%+v: the gateway has %d loops", testCase, len(status.Gateway.Loops))
			}
			return err
		}); err != nil {
			t.Errorf("%+v: %v", testCase, err)
		}
	}
}
