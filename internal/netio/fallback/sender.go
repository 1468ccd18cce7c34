package fallback

import (
	"bytes"
	"cmp"
	"log/slog"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/lru"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// activationDelay is how long a sender transmits without a UDP answer from any relay before it tries TCP.
	activationDelay = 1500 * time.Millisecond
	// maxCountedInterval caps what the time between two requests adds to that delay, so that it takes at least three.
	maxCountedInterval = activationDelay / 2
	// dialTimeout covers a lost SYN at a round trip of 3 s. The kernel repeats the SYN after 1 and 3 s.
	dialTimeout              = 5 * time.Second
	maxSenderConnectionCount = 128
	// dialInterval is the time after which an answer is overdue, and the least time between two dials of one relay.
	dialInterval     = time.Second
	minProbeInterval = time.Second
	maxProbeInterval = 16 * time.Second
)

// requestTimer measures for how long requests have been sent without an answer over UDP.
type requestTimer struct {
	lastSendTime machine.Time
	duration     time.Duration
}

var expiredTimer = requestTimer{duration: 2 * activationDelay}

func (t *requestTimer) countRequest(now machine.Time) {
	t.duration += min(now.Sub(t.lastSendTime), maxCountedInterval)
	t.lastSendTime = now
}

func (t *requestTimer) isExpired() bool { return t.duration > activationDelay }

// Dialer opens connections to relays. *browsertls.RelayDialer implements it.
type Dialer interface {
	DialTCP(address netip.AddrPort, source netip.Addr, timeout time.Duration, done func(now machine.Time, socket machine.Socket, err error)) (cancel func())
}

// SenderWrapper is a sender's machine.Host and its UDP endpoint's machine.Machine.
// It dials a relay that leaves its requests unanswered over UDP, and while all relays do, each that the sender addresses.
// A connection with an attachment carries all of that relay's datagrams, because an
// attachment has one address. It ends once that relay answers a probe over UDP.
type SenderWrapper struct {
	carrier
	dialer Dialer
	logger *slog.Logger

	// unanswered covers the requests to all relays. One relay's answers say nothing about the path to another.
	unanswered        requestTimer
	unansweredByRelay *lru.Cache[netip.AddrPort, requestTimer]
	// isReported is set from the first established connection until the next UDP answer.
	isReported bool
	// Until hasReceivedUDP, requests to directories count too. On a slow link TCP is then active from the first attach on.
	hasReceivedUDP bool

	size  sizeCheck
	loss  lossMeter
	trial protocolTrial
}

// NewSenderWrapper wraps host. Create the sender on the wrapper, then call SetMachine.
func NewSenderWrapper(host machine.Host, dialer Dialer, logger *slog.Logger) *SenderWrapper {
	w := &SenderWrapper{dialer: dialer, logger: logger, unansweredByRelay: lru.New[netip.AddrPort, requestTimer](maxSenderConnectionCount)}
	w.carrier = carrier{Host: host, recordInput: w.recordInput}
	return w
}

// SkipActivationDelay dials each relay from its first request on, until one answers over UDP. It suits a start on a network that is known to filter.
func (w *SenderWrapper) SkipActivationDelay() { w.unanswered = expiredTimer }

// IsUDPBlocked implements machine.FallbackHost.
func (w *SenderWrapper) IsUDPBlocked() bool { return w.isReported }

// recordInput counts a relay's datagram over either protocol.
func (w *SenderWrapper) recordInput(relay netip.AddrPort, datagram []byte) {
	w.trial.byteCount += int64(len(datagram))
	w.loss.recordReceived(w.now, relay, datagram)
}

// HandleDatagram implements machine.Machine.
func (w *SenderWrapper) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	if !w.hasReceivedUDP {
		w.hasReceivedUDP, w.unanswered.duration = true, 0
	}
	if w.now = now; isCarried(datagram) {
		w.recordInput(source, datagram)
	}
	if isCarried(datagram) && w.size.acceptsAnswer(now, source, datagram) && !w.prefersTCP() {
		w.handleUDPAnswer(source, datagram)
	} else if current := w.byPeer[source]; current != nil && !w.prefersTCP() && current.isOvertakenBy(datagram) {
		w.removeConnections(func(other *connection) bool { return other == current })
	}
	w.inner.HandleDatagram(now, source, datagram)
}

// isOvertakenBy reports whether answer, which arrived over UDP, challenges the first request of c. The attach then gets one round trip
// over UDP alone, before its next request dials again. Two that run side by side move the attachment to the connection that is being closed.
func (c *connection) isOvertakenBy(answer []byte) bool {
	challenge, err := wire.ParseSignal(answer)
	return err == nil && challenge.Type == wire.TypeChallenge && c.inputTime == 0 && hasToken(c.request, challenge.Token)
}

func (w *SenderWrapper) handleUDPAnswer(relay netip.AddrPort, answer []byte) {
	if w.isReported {
		w.logger.Info("a relay answers over UDP again; returning to UDP")
		for _, current := range w.connections {
			current.probeTime, current.probeInterval = w.now, 0
		}
	}
	w.unanswered, w.isReported = requestTimer{lastSendTime: w.now}, false
	w.unansweredByRelay.Put(relay, requestTimer{})
	w.removeConnections(func(current *connection) bool {
		if current.peer == relay {
			return w.leaveConnection(current, answer)
		}
		// Behind an established socket, the relay may already have moved the attachment.
		return current.socket == nil && !w.isUnanswered(current.peer) && w.size.isVerified(current.peer)
	})
}

// leaveConnection reports whether answer, which arrived over UDP, ends current. An Attach on that connection may have
// moved the attachment since, so a receipt request then draws the challenge whose answer moves it back.
func (w *SenderWrapper) leaveConnection(current *connection, answer []byte) bool {
	if current.isAttached && !hasToken(answer, current.token) {
		return false
	}
	if signal, _ := wire.ParseSignal(answer); current.socket != nil && (signal.Type == wire.TypeAttached || signal.Type == wire.TypeReceipt) {
		w.Host.Send(current.peer, w.size.padRequest(current.peer, buildReceiptRequest(signal.Token)))
	}
	return true
}

// Advance implements machine.Machine.
func (w *SenderWrapper) Advance(now machine.Time) machine.Time {
	w.now = now
	w.advanceTrial(now)
	deadline := w.carrier.Advance(now)
	return min(deadline, w.advanceRecheck(now), w.dialOverdueRelays())
}

// probeUDP requests a receipt over UDP, with exponential backoff. The relay challenges the
// unknown address, which ends the connection, and the sender's answer moves the attachment.
func (w *SenderWrapper) probeUDP(current *connection) {
	if w.now >= current.probeTime && !w.prefersTCP() {
		current.probeInterval = min(max(2*current.probeInterval, minProbeInterval), maxProbeInterval)
		current.probeTime = w.now.Add(current.probeInterval)
		w.Host.Send(current.peer, w.size.padRequest(current.peer, buildReceiptRequest(current.token)))
	}
}

// Send implements machine.Host.
func (w *SenderWrapper) Send(destination netip.AddrPort, datagram []byte) {
	if !isCarried(datagram) {
		if !w.hasReceivedUDP {
			w.unanswered.countRequest(w.now)
		}
		w.Host.Send(destination, datagram)
		return
	}
	w.trial.byteCount += int64(len(datagram))
	if wire.Type(datagram[0]) == wire.TypeDetach {
		w.recordDetach(destination, datagram)
	}
	w.loss.recordSent(destination, datagram)
	// A relay answers only requests itself. Forwarded datagrams also go unanswered when the gateway fails.
	datagramType := wire.Type(datagram[0])
	if datagramType.IsRequest() {
		w.recordRequest(destination, datagram)
	}
	current := w.byPeer[destination]
	if current != nil && (current.isAttached || !datagramType.IsForwarded()) {
		current.enqueueDatagram(datagram)
	}
	switch {
	case current != nil && current.isAttached:
		w.probeUDP(current)
	case datagramType.IsForwarded():
		w.Host.Send(destination, datagram)
	// A relay may be reachable only over UDP. If not, its connection takes over the attachment.
	case datagramType != wire.TypeAttach || !w.prefersTCP() || current == nil || current.socket == nil:
		w.Host.Send(destination, w.size.prepareSignal(destination, datagram))
	}
}

func (w *SenderWrapper) recordDetach(relay netip.AddrPort, detach []byte) {
	if a := w.loss.findAttachment(relay); a != nil && hasToken(detach, a.token) {
		w.size.isSuspect = w.size.isSuspect || w.now.Sub(a.receiveTime) < activityTimeout
		w.loss.removeAttachment(relay)
	}
}

func (w *SenderWrapper) countUnansweredRequest(relay netip.AddrPort) {
	w.unanswered.countRequest(w.now)
	timer, _ := w.unansweredByRelay.Get(relay)
	timer.lastSendTime = cmp.Or(timer.lastSendTime, w.now)
	timer.countRequest(w.now)
	w.unansweredByRelay.Put(relay, timer)
}

func (w *SenderWrapper) isUnanswered(relay netip.AddrPort) bool {
	timer, _ := w.unansweredByRelay.Get(relay)
	return timer.isExpired()
}

// recordRequest keeps request for dialOverdueRelays if the relay is, or must now be, reached over TCP.
func (w *SenderWrapper) recordRequest(relay netip.AddrPort, request []byte) {
	if w.size.expectsAnswer(relay, request) && !w.prefersTCP() {
		w.countUnansweredRequest(relay)
	}
	current := w.byPeer[relay]
	switch {
	case current != nil && current.socket != nil:
		if current.request == nil {
			current.dialTime = w.now.Add(dialInterval)
		}
	case !w.unanswered.isExpired() && !w.isUnanswered(relay) && !w.prefersTCP() || current == nil && len(w.connections) == maxSenderConnectionCount:
		return
	case current == nil:
		current = w.addConnection(w.now, relay)
	}
	current.request, current.expiryTime = bytes.Clone(request), w.now.Add(attachTimeout)
}

// dialOverdueRelays dials each relay with an overdue answer, and returns the time of the next dial.
func (w *SenderWrapper) dialOverdueRelays() machine.Time {
	deadline := machine.Never
	for _, current := range w.connections {
		switch {
		case current.request == nil || current.cancelDial != nil:
		case w.now < current.dialTime:
			deadline = min(deadline, current.dialTime)
		default:
			w.dialRelay(current)
		}
	}
	return deadline
}

// dialRelay replaces the socket only if the dial overtakes the answer. The old socket then has a
// stale address, or waits for a retransmission that can be as far away as the last outage was long.
func (w *SenderWrapper) dialRelay(current *connection) {
	if current.isAttached {
		// The sender may have moved to a network that passes only UDP.
		current.probeTime = w.now
		w.probeUDP(current)
	}
	current.dialTime = w.now.Add(dialInterval)
	current.cancelDial = w.dialer.DialTCP(current.peer, netip.Addr{}, dialTimeout, func(now machine.Time, socket machine.Socket, err error) {
		current.cancelDial = nil
		if w.Wake(); err != nil {
			return
		}
		if !w.isReported && !w.prefersTCP() && w.unanswered.isExpired() {
			w.isReported = true
			w.logger.Warn("no relay answers over UDP; using TCP")
		}
		current.releaseSocket()
		current.attachSocket(socket)
		current.enqueueDatagram(current.request)
		current.dialTime = now.Add(dialInterval)
	})
}
