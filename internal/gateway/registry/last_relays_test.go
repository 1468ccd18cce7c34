package registry_test

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/registry/registrytest"
	"lirra.example/lirra/internal/gateway/relaystate"
)

func TestDrainKeepsARelayOfEachUser(t *testing.T) {
	n := registrytest.NewNetwork(t, 1, 2, true)
	startRelays(n, 60, labLink)
	startUsers(n, 60)
	n.RunFor(20 * time.Second)
	gateway := n.Gateways[0]
	entries := gateway.BuildTable(n.Now()).Entries
	var restricted, first, second relaystate.User
	for index, entry := range entries {
		if state := gateway.FindByID(entry.ID).State; index < 2 {
			state.Attach(&restricted)
		} else {
			state.Attach(&first)
			state.Attach(&second)
		}
	}
	gateway.StartDrain(n.Now())
	n.RunFor(time.Minute)
	if gateway.FindByID(entries[0].ID) == nil && gateway.FindByID(entries[1].ID) == nil {
		t.Error("the drain has moved both relays of the user")
	}
	if count := n.GetRelayCounts()[0]; count > (len(entries)+1)/2 {
		t.Errorf("the draining cell keeps %d of %d relays, expected at most half", count, len(entries))
	}
}
