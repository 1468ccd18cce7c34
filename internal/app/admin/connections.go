package admin

import (
	"net"
	"net/http"
	"slices"
	"sync"
)

const maxConnectionCount = 64

// connectionLimiter closes the least recently used connection when a new one exceeds
// maxConnectionCount. Making the new one wait would let stalled clients block health checks.
type connectionLimiter struct {
	mutex sync.Mutex
	// conns is ordered by the time of the last state change.
	conns []net.Conn
}

func (l *connectionLimiter) handleStateChange(conn net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.Index(l.conns, conn); index >= 0 {
		l.conns = slices.Delete(l.conns, index, index+1)
	} else if state != http.StateNew {
		return
	}
	if state != http.StateClosed {
		l.conns = append(l.conns, conn)
	}
	if len(l.conns) > maxConnectionCount {
		_ = l.conns[0].Close()
		l.conns = slices.Delete(l.conns, 0, 1)
	}
}
