package registry_test

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/registry/registrytest"
)

func TestDrainWithoutFlowsKeepsRelaysForNewOnes(t *testing.T) {
	for _, relayCount := range []int{4, 32, 100} {
		n := registrytest.NewNetwork(t, 1, 2, true)
		startRelays(n, relayCount, labLink)
		startUsers(n, relayCount)
		n.RunFor(20 * time.Second)
		initialCount := n.GetRelayCounts()[0]
		n.Gateways[0].FlowCount = 0
		n.Gateways[0].StartDrain(n.Now())
		n.RunFor(time.Minute)
		if count, expectedCount := n.GetRelayCounts()[0], min(12, (initialCount+1)/2); count == 0 || count != expectedCount {
			t.Errorf("the draining cell keeps %d of %d relays, expected %d", count, initialCount, expectedCount)
		}
	}
}
