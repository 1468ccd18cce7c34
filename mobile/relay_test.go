package mobile

import (
	"strings"
	"testing"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/sender/client/clienttest"
)

func TestRelayRunsOnlyWhileChargingAndUnmetered(t *testing.T) {
	network := clienttest.RequireValue(identity.ParseInvitation(clienttest.StartNetwork(t))).Network
	relay := clienttest.RequireValue(StartRelay(&RelayConfig{Network: network.String(), StateDirectory: t.TempDir(), DataCapBytes: 5_000_000}))
	defer func() { clienttest.RequireValue(0, relay.Stop()) }()
	for _, conditions := range [][2]bool{{false, false}, {true, true}, {false, true}} {
		if state := relay.GetState(); state != "paused" {
			t.Fatalf("the state is %q, expected paused", state)
		}
		relay.SetConditions(true, false)
		clienttest.WaitUntil(t, func() bool { return strings.Contains(relay.GetStatusJSON(), `"registered":true`) })
		relay.SetConditions(conditions[0], conditions[1])
	}
	if status := relay.GetStatusJSON(); !strings.Contains(status, `"state":"paused"`) || !strings.Contains(status, `"data_cap_bytes":5000000`) {
		t.Errorf("the status is %s", status)
	}
}
