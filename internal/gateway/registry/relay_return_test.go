package registry_test

import (
	"testing"
	"time"
)

func TestRestartedGatewayRegainsItsOwnRelays(t *testing.T) {
	n := startLoadedFleet(t, 6, 60)
	g := n.Gateways[0]
	previous := g.BuildTable(n.Now()).Entries
	g.Process.Kill()
	n.RunFor(20 * time.Second)
	g.Restart()
	n.RunFor(30 * time.Second)
	returnedCount := 0
	for _, entry := range previous {
		if g.FindByID(entry.ID) != nil {
			returnedCount++
		}
	}
	if t.Logf("%d of %d relays returned", returnedCount, len(previous)); 3*returnedCount < 2*len(previous) {
		t.Error("expected at least two thirds")
	}
}
