package gateway

import (
	"sync"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// backlogVote lets one session of a credential at a time add to the cell's backlog. It is safe for concurrent use.
type backlogVote struct {
	mutex     sync.Mutex
	holder    wire.SessionID
	expiresAt machine.Time
}

// claimVote reports whether session holds the vote, which it then keeps beyond its next housekeeping.
func (v *backlogVote) claimVote(now machine.Time, session wire.SessionID) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if session != v.holder && now < v.expiresAt {
		return false
	}
	v.holder, v.expiresAt = session, now.Add(3*relaystate.UpdateInterval/2)
	return true
}
