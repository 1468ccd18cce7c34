package transport

import (
	"testing"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// activityCounter counts the calls of MarkActive.
type activityCounter struct {
	*crowdedFastRelay
	markCount int
}

func (c *activityCounter) MarkActive(machine.Time) { c.markCount++ }

func TestUploadDoesNotAdmitItsUserToAProtectedRelay(t *testing.T) {
	for _, isScarce := range []bool{false, true} {
		pair := newTestPair(t)
		pair.runSteps(20, nil)
		gateway, relay := pair.gateway.session, &activityCounter{crowdedFastRelay: newCrowdedFastRelay(pair.now)}
		gateway.paths[0].setSharedRelay(relay)
		gateway.Resources.IsCapacityScarce = isScarce
		if response := gateway.handleSegment(pair.now, gateway.paths[0], wire.Segment{Data: []byte{0}}, false); response != responseDataAck {
			t.Fatalf("response = %v, expected responseDataAck", response)
		}
		if isActive := relay.markCount > 0; isActive == isScarce {
			t.Errorf("%d calls of MarkActive with IsCapacityScarce = %t", relay.markCount, isScarce)
		}
	}
}
