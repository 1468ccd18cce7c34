package gateway

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
)

// limiterQuantum is the time's worth of a user's rate that one socket gets per turn.
const limiterQuantum = 20 * time.Millisecond

// limitedSocket applies a user's rate limit to an origin's socket. Flow control
// passes the backpressure on to both the origin and the sender.
type limitedSocket struct {
	machine.Socket
	shard   *shard
	pacer   *congestion.Pacer
	handler machine.SocketHandler
	timer   machine.Timer[*limitedSocket]
	// creditBytes have been charged to the pacer and may be used from creditAt on.
	creditBytes int
	creditAt    machine.Time
}

func newLimitedSocket(socket machine.Socket, shard *shard, pacer *congestion.Pacer) *limitedSocket {
	limited := &limitedSocket{Socket: socket, shard: shard, pacer: pacer}
	limited.timer.Owner = limited
	return limited
}

func (l *limitedSocket) SetHandler(handler machine.SocketHandler) {
	l.handler = handler
	l.Socket.SetHandler(handler)
}

func (l *limitedSocket) Read(buffers [][]byte) (int, error) {
	return l.transfer(buffers, l.Socket.Read)
}

func (l *limitedSocket) Write(buffers [][]byte) (int, error) {
	return l.transfer(buffers, l.Socket.Write)
}

// reserve takes the next turn in the user's virtual queue, which serves the user's sockets in order.
func (l *limitedSocket) reserve() {
	now := l.shard.now
	l.creditBytes = max(l.pacer.GetRate().GetByteCount(limiterQuantum), congestion.PacketSize)
	l.creditAt = now.Add(l.pacer.Reserve(now, l.creditBytes) - 2*limiterQuantum)
}

func (l *limitedSocket) transfer(buffers [][]byte, call func([][]byte) (int, error)) (int, error) {
	if l.creditBytes == 0 {
		l.reserve()
	}
	if l.shard.now < l.creditAt {
		l.shard.throttled.Schedule(&l.timer, l.creditAt)
		return 0, machine.ErrWouldBlock
	}
	remaining := l.creditBytes
	for index, buffer := range buffers {
		if len(buffer) >= remaining {
			buffers = append(buffers[:index], buffer[:remaining])
			break
		}
		remaining -= len(buffer)
	}
	count, err := call(buffers)
	if l.creditBytes -= count; l.creditBytes == 0 {
		l.reserve()
		l.shard.throttled.Schedule(&l.timer, l.creditAt)
	}
	return count, err
}

func (l *limitedSocket) resume(now machine.Time) {
	l.handler.HandleSocketEvents(now, machine.Readable|machine.Writable)
}
