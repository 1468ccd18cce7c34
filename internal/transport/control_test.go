package transport

import (
	"testing"

	"lirra.example/lirra/internal/wire"
)

func TestRefusalIsCopiedOnlyWithSpareCapacity(t *testing.T) {
	for _, isCapacityScarce := range []bool{false, true} {
		pair := newIdlePair(t)
		gateway := pair.gateway.session
		gateway.Resources.IsCapacityScarce, gateway.flows[0].confirmedVersion = isCapacityScarce, 0
		gateway.flows[0].Fail(pair.now, wire.ReasonOverloaded)
		gateway.serviceFlows(pair.now)
		if _, list := gateway.appendControls(nil, wire.MaxPayloadSize); list.isUrgent == isCapacityScarce {
			t.Errorf("isUrgent = %t with IsCapacityScarce = %t", list.isUrgent, isCapacityScarce)
		}
	}
}
