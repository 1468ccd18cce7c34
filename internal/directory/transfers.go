package directory

import (
	"net"
	"net/http"
	"sync"

	"lirra.example/lirra/internal/discovery"
)

// transferLimiter bounds the concurrent transfers of unauthenticated clients. The second half of the
// capacity admits only sources without a transfer, so one that stalls its transfers excludes no other.
type transferLimiter struct {
	capacity int

	mutex        sync.Mutex
	totalCount   int
	sourceCounts map[sourceKey]int
}

func newTransferLimiter(capacity int) *transferLimiter {
	return &transferLimiter{capacity: capacity, sourceCounts: map[sourceKey]int{}}
}

// acquireSlot returns the function that ends the transfer, or nil if source is refused.
func (l *transferLimiter) acquireSlot(source sourceKey) (release func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.totalCount == l.capacity || l.totalCount >= l.capacity/2 && l.sourceCounts[source] > 0 {
		return nil
	}
	l.totalCount++
	l.sourceCounts[source]++
	return sync.OnceFunc(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.totalCount--
		if l.sourceCounts[source]--; l.sourceCounts[source] == 0 {
			delete(l.sourceCounts, source)
		}
	})
}

// admitTransfer holds a slot of limiter until the client sends its next request or disconnects.
// The end of the write would be too early, because a socket buffer takes a whole response.
func (c *connection) admitTransfer(limiter *transferLimiter) error {
	release := limiter.acquireSlot(getAddressKey(c.socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()))
	if release == nil {
		return &discovery.StatusError{Code: http.StatusServiceUnavailable, Message: "too many manifest transfers are in progress", RetryAfter: overloadRetryDelay}
	}
	c.endTransfer = release
	return nil
}
