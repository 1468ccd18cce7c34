package client

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
)

// orphanTimeout limits how long the flow of a closed Conn waits for the origin's EOF.
const orphanTimeout = time.Minute

// lingeringSocket is the loop's end of a Conn. Input after Close resets the flow, as with
// TCP, but only after the written bytes are delivered.
type lingeringSocket struct {
	*netio.PipeSocket
	conn                                          *Conn
	isConnClosed, hasUnreadInput, hasOriginClosed bool
	// cancelTimer is nil unless a reset is scheduled.
	cancelTimer func()
}

func (s *lingeringSocket) closeConn() error {
	s.isConnClosed = true
	s.startLingering(s.conn.DiscardBuffered() > 0)
	return s.conn.PipeConn.Close()
}

func (s *lingeringSocket) Write(buffers [][]byte) (count int, err error) {
	if !s.isConnClosed {
		return s.PipeSocket.Write(buffers)
	}
	s.startLingering(true)
	for _, buffer := range buffers {
		count += len(buffer)
	}
	return count, nil
}

func (s *lingeringSocket) CloseWrite() error {
	s.hasOriginClosed = true
	return s.PipeSocket.CloseWrite()
}

func (s *lingeringSocket) startLingering(hasUnreadInput bool) {
	switch {
	case s.hasUnreadInput || isClosed(s.conn.closed):
	case hasUnreadInput:
		s.hasUnreadInput = true
		s.scheduleReset(deliveryPollInterval)
	default:
		s.scheduleReset(orphanTimeout)
	}
}

// scheduleReset resets the flow at the first multiple of interval at which no delivery is pending.
func (s *lingeringSocket) scheduleReset(interval time.Duration) {
	s.stopTimer()
	s.cancelTimer = s.conn.opener.loop.Schedule(interval, func(now machine.Time) {
		if s.cancelTimer = nil; s.conn.isDeliveryPending() {
			s.scheduleReset(interval)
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
