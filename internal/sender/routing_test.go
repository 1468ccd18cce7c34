package sender

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

func TestMovedUserReturnsToItsOldSessionAfterTheHoldDown(t *testing.T) {
	manifest := &identity.Manifest{Gateways: []identity.GatewayEntry{{ID: 1}, {ID: 2}, {ID: 3}}}
	s := New(simulation.NewWorld().NewProcess(0).NewEndpoint(), Config{Manifest: manifest})
	r, start := s.regions[0], simulation.StartTime
	home, other := s.connect(start, r, 1), s.connect(start, r, 2)
	r.active = home
	for index, step := range []struct {
		elapsed          time.Duration
		source, expected *gatewayConnection
		target, holdDown uint64
	}{
		{0, home, other, 2, 300},
		{5 * time.Second, other, nil, 1, 0},
		{300 * time.Second, home, nil, 3, 0},
		{300 * time.Second, other, home, 1, 0},
	} {
		now := start.Add(step.elapsed)
		step.source.HandleMessage(now, wire.Message{Kind: wire.MessageRedirect, Subject: step.target, Value: step.holdDown})
		if r.standby != step.expected || step.source.isDraining {
			t.Fatalf("step %c: standby = %p, expected %p; source.isDraining = %v", index, r.standby, step.expected, step.source.isDraining)
		}
		if r.standby != nil {
			r.promoteStandby()
		}
	}
}
