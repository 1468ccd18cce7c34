package gateway

import (
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/handshake"
)

// admitSession returns the refusal of user's handshake, or the zero value. It is safe for concurrent use.
func (g *Gateway) admitSession(now machine.Time, user wire.UserID) handshake.Refusal {
	switch {
	case g.isDraining.Load():
		return handshake.Refusal{Reason: wire.ReasonDraining}
	case g.sessionCount.Load() >= int64(g.config.Limits.MaxSessionCount):
		return handshake.Refusal{Reason: wire.ReasonOverloaded}
	}
	if delay := g.users.admitUser(now, user, g.config.Limits.UserRate); delay > 0 {
		return handshake.Refusal{Reason: wire.ReasonOverloaded, RetryAfter: delay}
	}
	return handshake.Refusal{}
}

// recordDirectoryDelay counts the users whom a directory has told to wait, so that the windows shrink before they arrive.
func (g *Gateway) recordDirectoryDelay(now machine.Time, cells []discovery.CellSummary) {
	for index := range cells {
		if cells[index].Gateway == g.config.ID {
			g.users.arrivals.RecordDirectoryDelay(now, cells[index].ArrivalDelay)
		}
	}
}
