package gateway

import (
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

const (
	// A turn transfers the bytes of limiterQuantum or one segment, and the turns of all waiting sockets at most those of limiterRound.
	limiterQuantum = 20 * time.Millisecond
	limiterRound   = time.Second
)

// rateLimiter applies a user's rate limit to the origin sockets of one session. It charges
// the bytes transferred. Flow control passes the backpressure on to the origin and the sender.
type rateLimiter struct {
	shard *shard
	// pacer is shared by the user's sessions, and serves them in the order of their charges.
	pacer   *congestion.Pacer
	readyAt machine.Time
	waiting []*limitedDirection
	timer   machine.Timer[*rateLimiter]
}

// limitedDirection is the reading or the writing of a limitedSocket.
type limitedDirection struct {
	handler machine.SocketHandler
	event   machine.SocketEvents
	// turnBytes is the size of a turn that has been granted and not used yet.
	turnBytes int
	isWaiting bool
}

type limitedSocket struct {
	machine.Socket
	limiter          *rateLimiter
	reading, writing limitedDirection
}

// limitRate returns socket, subject to the user's rate limit if there is one.
func (s *session) limitRate(socket machine.Socket) machine.Socket {
	if s.user.pacer.GetRate() == 0 {
		return socket
	}
	if s.limiter == nil {
		s.limiter = &rateLimiter{shard: s.shard, pacer: &s.user.pacer}
		s.limiter.timer.Owner = s.limiter
	}
	return &limitedSocket{socket, s.limiter, limitedDirection{event: machine.Readable}, limitedDirection{event: machine.Writable}}
}

func (s *limitedSocket) SetHandler(handler machine.SocketHandler) {
	s.reading.handler, s.writing.handler = handler, handler
	s.Socket.SetHandler(handler)
}

func (s *limitedSocket) Read(buffers [][]byte) (int, error) {
	return s.limiter.transfer(&s.reading, buffers, s.Socket.Read)
}

func (s *limitedSocket) Write(buffers [][]byte) (int, error) {
	return s.limiter.transfer(&s.writing, buffers, s.Socket.Write)
}

func (l *rateLimiter) getTurnBytes() int {
	rate := l.pacer.GetRate()
	return min(max(rate.GetByteCount(limiterQuantum), wire.MaxSegmentSize), 1+rate.GetByteCount(limiterRound)/(1+len(l.waiting)))
}

func (l *rateLimiter) transfer(direction *limitedDirection, buffers [][]byte, call func([][]byte) (int, error)) (int, error) {
	now, limit := l.shard.now, direction.turnBytes
	if limit == 0 && now >= l.readyAt && len(l.waiting) == 0 {
		limit = l.getTurnBytes()
	}
	if direction.turnBytes = 0; limit == 0 {
		l.enqueue(direction)
		return 0, machine.ErrWouldBlock
	}
	count, err := call(truncateBuffers(buffers, limit))
	l.readyAt = now.Add(l.pacer.Reserve(now, count) - 2*limiterQuantum)
	if count == limit {
		// The caller waits for an event, which the socket may never send.
		l.enqueue(direction)
	}
	return count, err
}

func truncateBuffers(buffers [][]byte, limit int) [][]byte {
	for index, buffer := range buffers {
		if len(buffer) >= limit {
			return append(buffers[:index], buffer[:limit])
		}
		limit -= len(buffer)
	}
	return buffers
}

func (l *rateLimiter) enqueue(direction *limitedDirection) {
	if !direction.isWaiting {
		direction.isWaiting, l.waiting = true, append(l.waiting, direction)
		l.shard.throttled.Schedule(&l.timer, l.readyAt)
	}
}

// resume grants the next turn. The transfer follows in the same Advance, so the timer then rechecks readyAt.
func (l *rateLimiter) resume(now machine.Time) {
	if now >= l.readyAt {
		direction := l.waiting[0]
		l.waiting = slices.Delete(l.waiting, 0, 1)
		direction.isWaiting, direction.turnBytes = false, l.getTurnBytes()
		direction.handler.HandleSocketEvents(now, direction.event)
	}
	if len(l.waiting) > 0 {
		l.shard.throttled.Schedule(&l.timer, max(l.readyAt, now+1))
	}
}
