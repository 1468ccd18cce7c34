package relaystate_test

import (
	"testing"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/wire"
)

func TestProvenPacketCountNeedsThreeDistinctUsers(t *testing.T) {
	c := newTestCell(4*wire.Mbit, 30)
	confirmOnNewPath := func(userIndex int, packetCount int32) {
		c.attachments[userIndex] = c.relays[0].Attach(c.users[userIndex])
		c.reportOutcomes(userIndex, relaystate.Outcomes{ConfirmedCount: packetCount})
	}
	checkCount := func(userIndex, expected int) {
		t.Helper()
		if count := c.attachments[userIndex].GetProvenPacketCount(); count != expected {
			t.Errorf("user %d: proven packet count is %d, expected %d", userIndex, count, expected)
		}
	}
	for userIndex := 1; userIndex < len(c.users); userIndex++ {
		confirmOnNewPath(userIndex, 7)
	}
	for pathIndex := range 10 {
		confirmOnNewPath(1+pathIndex%2, 500)
	}
	checkCount(0, 7)
	checkCount(1, 500)
	confirmOnNewPath(3, 200)
	checkCount(0, 200)
}
