package client

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
)

// orphanTimeout limits how long the flow of a closed Conn waits for the origin's EOF.
const orphanTimeout = time.Minute

// lingeringSocket is the loop's end of a Conn. Unread or further input fails it after its
// EOF, as with TCP, so the flow is reset once the written bytes are delivered.
type lingeringSocket struct {
	*netio.PipeSocket
	conn                       *Conn
	hasUnreadInput, mayHideFIN bool
	// cancelTimer is nil unless a reset is scheduled.
	cancelTimer func()
}

// InspectPeer implements machine.PeerInspector. A pipe reports its writer's own half-close at once, even while it is full.
func (s *lingeringSocket) InspectPeer() machine.PeerState {
	return machine.PeerState{IsKnown: !s.mayHideFIN}
}

func (s *lingeringSocket) CloseWrite() error {
	s.conn.hasOriginEOF.Store(true)
	return s.PipeSocket.CloseWrite()
}

func (s *lingeringSocket) closeConn() error {
	hasUnreadInput := s.conn.DiscardBuffered() > 0
	if err := s.conn.PipeConn.Close(); err != nil || isClosed(s.conn.closed) {
		return err
	}
	if s.hasUnreadInput = hasUnreadInput; hasUnreadInput {
		s.conn.PipeConn.Abort()
	}
	s.scheduleReset()
	return nil
}

// scheduleReset resets the flow at the first multiple of orphanTimeout at which no delivery is pending.
func (s *lingeringSocket) scheduleReset() {
	s.cancelTimer = s.conn.opener.loop.Schedule(orphanTimeout, func(now machine.Time) {
		if s.cancelTimer = nil; s.conn.isDeliveryPending() {
			s.scheduleReset()
		} else {
			s.conn.flow.Abort(now)
		}
	})
}

func (s *lingeringSocket) stopTimer() {
	if s.cancelTimer != nil {
		s.cancelTimer()
	}
}
