package directory

import (
	"net"
	"net/netip"
	"runtime"
	runtimemetrics "runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
)

const (
	saturationSampleInterval = 10 * time.Millisecond
	maxRunnablePerCore       = 8
	// An interval of idleInterval without a handshake was idle, whatever the run queue holds at its end.
	idleInterval = 250 * time.Millisecond
	// maxQueueDelay is the time after which a client dials again. Without it, a long queue spends
	// all CPU time on the handshakes of clients that have left. It does not include the link's delay.
	maxQueueDelay = 3 * time.Second
	// Refusals start after burstTolerance of saturation. A shorter burst waits, because a refused user would wait longer.
	burstTolerance = maxQueueDelay
	// maxPendingPerCore bounds the accepted connections whose goroutines have not yet
	// run, and with them the run queue in which the admitted ones wait for each later step.
	maxPendingPerCore = 8 * maxRunnablePerCore
	// Up to maxShortQueueLength unfinished handshakes, none is refused. Their delay then
	// comes from a pause or from other work, which a refusal would not shorten.
	maxShortQueueLength = 8
)

// handshakeAdmission measures saturation, because no fixed rate fits every processor.
type handshakeAdmission struct {
	isSaturated func() bool
	// queueLength counts the accepted connections whose handshake has not ended.
	queueLength atomic.Int32

	mutex     sync.Mutex
	sampledAt time.Time
	// saturation is the time spent saturated minus the time spent otherwise.
	saturation time.Duration
	// pauseStart and pauseEnd bound the last interval of at least maxQueueDelay between two handshakes.
	pauseStart, pauseEnd time.Time
}

func isRunQueueLong() bool {
	samples := []runtimemetrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	runtimemetrics.Read(samples)
	return samples[0].Value.Uint64() > uint64(maxRunnablePerCore*runtime.GOMAXPROCS(0))
}

// isOverloaded samples the run queue, and reports whether it has been long for more than a burst.
func (a *handshakeAdmission) isOverloaded(now time.Time) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if elapsed := now.Sub(a.sampledAt); elapsed >= saturationSampleInterval {
		if elapsed >= maxQueueDelay && !a.sampledAt.IsZero() {
			a.pauseStart, a.pauseEnd = a.sampledAt, now
		}
		a.sampledAt = now
		if elapsed < idleInterval && a.isSaturated() {
			a.saturation = min(a.saturation+elapsed, 2*burstTolerance)
		} else {
			a.saturation = max(a.saturation-elapsed, 0)
		}
	}
	return a.saturation > burstTolerance
}

// getQueueDelay returns the part of inputAge outside the last pause, which says nothing about the replica's load.
func (a *handshakeAdmission) getQueueDelay(now time.Time, inputAge time.Duration) time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return min(inputAge, now.Sub(a.pauseEnd)) + max(a.pauseStart.Sub(now.Add(-inputAge)), 0)
}

// admitConnection decides before the key exchange, after which a refusal costs almost as much as an answer.
// It refuses only while the run queue is long, so no core is idle during refusals.
func (a *handshakeAdmission) admitConnection(socket net.Conn) bool {
	hasRoom := !a.isOverloaded(time.Now()) || !a.isSaturated()
	return a.queueLength.Load() <= maxShortQueueLength || hasRoom && a.getQueueDelay(time.Now(), getInputAge(socket)) < maxQueueDelay
}

// isFromGateway exempts the manifest's gateway addresses from refusals. A replica that restarts in a surge serves nobody until they have pushed their tables.
func (s *Server) isFromGateway(socket net.Conn) bool {
	source := socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	return slices.ContainsFunc(s.config.Store.Get().Gateways, func(gateway identity.GatewayEntry) bool {
		return slices.ContainsFunc(gateway.Addresses, func(address netip.AddrPort) bool { return address.Addr() == source })
	})
}

// refusalAlert is the TLS record of a fatal internal_error alert, which stands for discovery.ErrHandshakeRefused.
var refusalAlert = []byte{21, 3, 3, 0, 2, 2, 80}

// sendRefusal first reads the ClientHello, because closing a socket with unread input resets the connection.
func sendRefusal(socket net.Conn) {
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	if _, err := socket.Read(buffer[:]); err == nil {
		corkSocket(socket)
		_, _ = socket.Write(refusalAlert) // A client that has disconnected needs no answer.
	}
}

// requestLimiter limits the requests of all users. rate.Limiter exceeds its
// limit under contention, because late callers move its clock backward.
type requestLimiter struct {
	limit machine.RateLimit

	mutex  sync.Mutex
	bucket machine.TokenBucket
}

func (l *requestLimiter) admitRequest() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.bucket.Take(machine.Time(time.Since(processStart)), l.limit, 1)
}
