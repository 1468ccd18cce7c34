package gateway

import (
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// A turn transfers the bytes of limiterQuantum or one segment, and the turns of all waiting sockets at most those of limiterRound.
	limiterQuantum = 20 * time.Millisecond
	limiterRound   = time.Second
	// maxDatagramBurst is the time for which a user's outgoing datagrams may take their half of the rate in advance.
	maxDatagramBurst = 500 * time.Millisecond
)

// rateLimiter applies a user's rate limit to the stream sockets or the datagram sockets of one session.
// It charges the bytes transferred. Flow control passes the backpressure on to the origin and the sender.
type rateLimiter struct {
	shard *shard
	// The user's pacer serves all of the user's limiters in the order of their charges.
	user *user
	// allowanceBytes may be transferred before the next wait for the pacer. It gives limiters with turns of different sizes equal rates.
	allowanceBytes int
	readyAt        machine.Time
	waiting        []*limitedDirection
	timer          machine.Timer[*rateLimiter]
}

// limitedDirection is the reading or the writing of a limitedSocket.
type limitedDirection struct {
	handler machine.SocketHandler
	event   machine.SocketEvents
	// messages is nil unless turns end between messages.
	messages messageSource
	// turnBytes is the size of a turn that has been granted and not used yet.
	turnBytes int
	isWaiting bool
}

// messageSource is a socket that knows the boundaries of its input. The rest of a divided datagram would wait a whole round.
type messageSource interface {
	// RoundUpToMessages extends a read of size bytes to the end of a message.
	RoundUpToMessages(size int) int
}

type limitedSocket struct {
	machine.Socket
	limiter          *rateLimiter
	reading, writing limitedDirection
	network          wire.Network
}

// limitRate returns socket, subject to the user's rate limit if there is one.
func (s *session) limitRate(socket machine.Socket, network wire.Network) machine.Socket {
	if s.user.pacer.GetRate() == 0 {
		return socket
	}
	limiter := &s.limiter
	if network == wire.NetworkUDP {
		// Datagrams would expire while they wait for the turns of many streams.
		limiter = &s.datagramLimiter
	}
	if *limiter == nil {
		*limiter = &rateLimiter{shard: s.shard, user: s.user}
		(*limiter).timer.Owner = *limiter
	}
	messages, _ := socket.(messageSource)
	return &limitedSocket{socket, *limiter, limitedDirection{event: machine.Readable, messages: messages}, limitedDirection{event: machine.Writable}, network}
}

func (s *limitedSocket) SetHandler(handler machine.SocketHandler) {
	s.reading.handler, s.writing.handler = handler, handler
	s.Socket.SetHandler(handler)
}

func (s *limitedSocket) Read(buffers [][]byte) (int, error) {
	return s.limiter.transfer(&s.reading, buffers, s.Socket.Read)
}

func (s *limitedSocket) Write(buffers [][]byte) (int, error) {
	if s.network == wire.NetworkUDP {
		return s.writeDatagrams(buffers)
	}
	return s.limiter.transfer(&s.writing, buffers, s.Socket.Write)
}

// writeDatagrams passes or drops all of buffers, because a flow offers each datagram only once.
// Datagrams may take half of the user's rate, and whatever else is unused.
func (s *limitedSocket) writeDatagrams(buffers [][]byte) (int, error) {
	now, user, size := s.limiter.shard.now, s.limiter.user, 0
	for _, buffer := range buffers {
		size += len(buffer)
	}
	// Between two turns the backlog is low although sockets wait.
	isRateUsed := user.waitingLimiterCount.Load() > 0 || user.pacer.GetBacklog(now) > 2*limiterQuantum
	if isRateUsed && user.datagramPacer.GetBacklog(now) > maxDatagramBurst || size > s.limiter.getMaxDatagramBytes() {
		return 0, machine.ErrWouldBlock
	}
	count, err := s.Socket.Write(buffers)
	if user.pacer.Reserve(now, count); isRateUsed {
		user.datagramPacer.Reserve(now, count)
		// The time that a reply has left to streams must not go to outgoing datagrams.
		if s.limiter.readyAt > now {
			s.limiter.readyAt = s.limiter.readyAt.Add(user.pacer.GetRate().GetDuration(count))
		}
	}
	return count, err
}

// getMaxDatagramBytes bounds the time for which one transfer of datagrams delays the user's streams.
func (l *rateLimiter) getMaxDatagramBytes() int {
	return max(l.user.pacer.GetRate().GetByteCount(limiterRound), 2*wire.MaxSegmentSize)
}

// countLimiters returns the number of the user's waiting limiters, l included.
func (l *rateLimiter) countLimiters() int {
	count := int(l.user.waitingLimiterCount.Load())
	if len(l.waiting) == 0 {
		count++
	}
	return count
}

// getTurnBytes divides a round among the user's waiting limiters, and this limiter's part among directionCount turns.
func (l *rateLimiter) getTurnBytes(directionCount int) int {
	rate, limiterCount := l.user.pacer.GetRate(), l.countLimiters()
	return min(max(rate.GetByteCount(limiterQuantum), wire.MaxSegmentSize), 1+rate.GetByteCount(limiterRound)/(limiterCount*directionCount))
}

func (l *rateLimiter) transfer(direction *limitedDirection, buffers [][]byte, call func([][]byte) (int, error)) (int, error) {
	now, limit := l.shard.now, direction.turnBytes
	if limit == 0 && now >= l.readyAt && len(l.waiting) == 0 {
		limit = l.getTurnBytes(1)
	}
	if direction.turnBytes = 0; limit == 0 {
		l.enqueue(direction)
		return 0, machine.ErrWouldBlock
	}
	if direction.messages != nil {
		limit = min(direction.messages.RoundUpToMessages(limit), l.getMaxDatagramBytes())
	}
	count, err := call(truncateBuffers(buffers, limit))
	backlog := l.user.pacer.Reserve(now, count)
	if l.allowanceBytes -= count; l.allowanceBytes <= 0 {
		l.allowanceBytes += l.getTurnBytes(1)
		// After a datagram that exceeds the allowance, each other limiter gets the time for as many bytes.
		excessBytes := max(-l.allowanceBytes, 0)
		l.allowanceBytes += excessBytes
		l.readyAt = now.Add(backlog - 2*limiterQuantum + l.user.pacer.GetRate().GetDuration(excessBytes*(l.countLimiters()-1)))
	}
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
		if direction.isWaiting, l.waiting = true, append(l.waiting, direction); len(l.waiting) == 1 {
			l.user.waitingLimiterCount.Add(1)
		}
		l.shard.throttled.Schedule(&l.timer, l.readyAt)
	}
}

// resume grants the next turn. The transfer follows in the same Advance, so the timer then rechecks readyAt.
func (l *rateLimiter) resume(now machine.Time) {
	if now >= l.readyAt {
		direction := l.waiting[0]
		if l.waiting = slices.Delete(l.waiting, 0, 1); len(l.waiting) == 0 {
			l.user.waitingLimiterCount.Add(-1)
		}
		direction.isWaiting, direction.turnBytes = false, l.getTurnBytes(1+len(l.waiting))
		direction.handler.HandleSocketEvents(now, direction.event)
	}
	if len(l.waiting) > 0 {
		l.shard.throttled.Schedule(&l.timer, max(l.readyAt, now+1))
	}
}
