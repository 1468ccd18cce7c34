package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// userAcceptor gives a session another credential.
type userAcceptor struct {
	Acceptor
	user wire.UserID
}

func (a userAcceptor) GetUserID() wire.UserID { return a.user }

func TestSessionsOfOneUserCannotStartARate(t *testing.T) {
	const sessionCount = 16
	for userCount, isLimiting := range map[int]bool{1: false, sessionCount: true} {
		resources, now := NewResources(1<<20), machine.Time(0)
		for index := range sessionCount {
			pair := newTestPair(t)
			pair.runSteps(100, nil)
			gateway := pair.gateway.session
			gateway.Resources, gateway.Acceptor, gateway.ID = resources, userAcceptor{gateway.Acceptor, wire.UserID(index % userCount)}, wire.SessionID(index)
			gateway.rate.turn.vote, now = turnState{}.vote, pair.now
			gateway.getVote().AddDelay(time.Second, 0)
		}
		if resources.Bottleneck.Update(now, sessionCount, 0, machine.Pause{End: -machine.Time(time.Hour)}); resources.Bottleneck.IsLimiting() != isLimiting {
			t.Errorf("IsLimiting = %t for %d sessions of %d users", !isLimiting, sessionCount, userCount)
		}
	}
}
