package proxy

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// contendedRequestTimeout replaces requestTimeout while another connection waits for a slot.
	contendedRequestTimeout = 2 * time.Second
	handshakeCheckInterval  = 250 * time.Millisecond
)

// handshakeTable holds the connections that have sent no valid request yet, and therefore no password. It is safe for concurrent use.
type handshakeTable struct {
	acceptTimes sync.Map // *net.TCPConn to time.Time
}

func (t *handshakeTable) addConn(conn *net.TCPConn) { t.acceptTimes.Store(conn, time.Now()) }

func (t *handshakeTable) removeConn(conn *net.TCPConn) { t.acceptTimes.Delete(conn) }

func (t *handshakeTable) closeStalledConns() {
	for conn, acceptTime := range t.acceptTimes.Range {
		if time.Since(acceptTime.(time.Time)) > contendedRequestTimeout && t.acceptTimes.CompareAndDelete(conn, acceptTime) {
			_ = conn.(*net.TCPConn).Close()
		}
	}
}

// acquireSlot waits for one of slots, and meanwhile frees those of stalled handshakes. It returns false at the end of ctx.
func (s *Server) acquireSlot(ctx context.Context, slots *semaphore.Weighted) bool {
	isAcquired := slots.TryAcquire(1)
	for !isAcquired && ctx.Err() == nil {
		s.handshakeChecks.Do(s.handshakes.closeStalledConns)
		attempt, cancel := context.WithTimeout(ctx, handshakeCheckInterval)
		isAcquired = slots.Acquire(attempt, 1) == nil
		cancel()
	}
	return isAcquired
}

// acquireExtraSlot is acquireSlot for a connection that has been admitted. It returns false after
// requestTimeout, because all holders of slots may be waiting for another.
func (s *Server) acquireExtraSlot(slots *semaphore.Weighted) bool {
	ctx, cancel := context.WithTimeout(s.lifetime, requestTimeout)
	defer cancel()
	return s.acquireSlot(ctx, slots)
}
