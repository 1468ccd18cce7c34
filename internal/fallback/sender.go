package fallback

import (
	"log/slog"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// activationDelay is how long a sender transmits without a UDP answer from any relay before it tries TCP.
	activationDelay = 1500 * time.Millisecond
	// maxCountedInterval caps what the time between two transmissions adds to that delay, so idleness does not activate TCP.
	maxCountedInterval       = 500 * time.Millisecond
	dialTimeout              = 3 * time.Second
	maxSenderConnectionCount = 128
)

// Dialer opens TCP connections. *netio.Loop implements it.
type Dialer interface {
	DialTCP(address netip.AddrPort, source netip.Addr, timeout time.Duration, done func(now machine.Time, socket machine.Socket, err error)) (cancel func())
}

// SenderWrapper is a sender's machine.Host and its UDP endpoint's machine.Machine.
// While no relay answers over UDP, it dials each relay that the sender addresses.
// An established connection carries all of that relay's datagrams, because an
// attachment has one address. Once UDP works again, further relays use UDP.
type SenderWrapper struct {
	carrier
	dialer Dialer
	logger *slog.Logger

	now, lastSendTime  machine.Time
	unansweredDuration time.Duration
	hasSent            bool
	// isReported is set from the first established connection until the next UDP answer.
	isReported bool
}

// NewSenderWrapper wraps host. Create the sender on the wrapper, then call SetMachine.
func NewSenderWrapper(host machine.Host, dialer Dialer, logger *slog.Logger) *SenderWrapper {
	return &SenderWrapper{carrier: carrier{Host: host, isSender: true}, dialer: dialer, logger: logger}
}

// HandleDatagram implements machine.Machine.
func (w *SenderWrapper) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	if w.now = now; isCarried(datagram) {
		if w.isReported {
			w.logger.Info("a relay answers over UDP again; new relays use UDP")
		}
		w.unansweredDuration, w.lastSendTime, w.isReported = 0, now, false
		if existing := w.byPeer[source]; existing != nil && !existing.isAttached {
			w.removeConnections(now, func(current *connection) bool { return current == existing })
		}
	}
	w.inner.HandleDatagram(now, source, datagram)
}

// Advance implements machine.Machine.
func (w *SenderWrapper) Advance(now machine.Time) machine.Time {
	w.now = now
	deadline := w.carrier.Advance(now)
	if w.hasSent {
		w.unansweredDuration += min(now.Sub(w.lastSendTime), maxCountedInterval)
		w.lastSendTime, w.hasSent = now, false
	}
	return deadline
}

// Send implements machine.Host.
func (w *SenderWrapper) Send(destination netip.AddrPort, datagram []byte) {
	if isCarried(datagram) {
		// A relay answers only signals itself. Forwarded datagrams also go unanswered when the gateway fails.
		w.hasSent = w.hasSent || !wire.Type(datagram[0]).IsForwarded()
		current := w.byPeer[destination]
		if current == nil && w.unansweredDuration > activationDelay && len(w.connections) < maxSenderConnectionCount {
			current = w.dialRelay(destination)
		}
		if current != nil {
			if current.enqueueDatagram(datagram); current.socket != nil {
				return
			}
		}
	}
	w.Host.Send(destination, datagram)
}

func (w *SenderWrapper) dialRelay(address netip.AddrPort) *connection {
	dialed := w.addConnection(w.now, address)
	dialed.cancelDial = w.dialer.DialTCP(address, netip.Addr{}, dialTimeout, func(now machine.Time, socket machine.Socket, err error) {
		if dialed.cancelDial = nil; err != nil {
			dialed.releaseSocket(now)
			return
		}
		if !w.isReported {
			w.isReported = true
			w.logger.Warn("no relay answers over UDP; using TCP")
		}
		dialed.attachSocket(socket)
	})
	return dialed
}
