package gateway

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// sheddingHoldDownSeconds is how long a user who left a busy cell stays away.
// It is about a relay's lifetime, in which arriving relays correct the imbalance.
const sheddingHoldDownSeconds = 300

// hasMoved reports whether the session only carries flows from before a redirect.
func (s *session) hasMoved() bool { return s.redirectedAt > s.openedAt }

// redirectUser sends the user to its home cell, or out of a busy one. Open flows
// cannot move, so a busy cell gains most from users who keep opening new ones.
func (s *session) redirectUser(now machine.Time) {
	if s.hasMoved() {
		return
	}
	gateway, holdDownSeconds := s.shard.gateway, uint64(0)
	target := gateway.registry.PickUserRedirect(now, s.userID)
	if gateway.shedder.isBusy(target) {
		target = 0
	}
	if target == 0 {
		isBusy := s.IsBusy() && now.Sub(s.openedAt) < adviceInterval
		target, holdDownSeconds = gateway.shedder.pickSpareCell(now, isBusy, s.Random), sheddingHoldDownSeconds
	}
	s.sendRedirect(now, target, holdDownSeconds)
}

// redirectRefusedUser names a cell for the later opens of a user whom this one refuses.
func (s *session) redirectRefusedUser(now machine.Time) {
	if now.Sub(s.redirectedAt) >= adviceInterval {
		s.sendRedirect(now, s.shard.gateway.shedder.pickOpenCell(now, s.Random), sheddingHoldDownSeconds)
	}
}

func (s *session) sendRedirect(now machine.Time, target wire.GatewayID, holdDownSeconds uint64) {
	if target != 0 {
		s.redirectedAt = now
		s.SendMessage(now, wire.Message{Kind: wire.MessageRedirect, Subject: uint64(target), Value: holdDownSeconds})
	}
}
