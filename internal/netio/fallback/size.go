package fallback

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// A recheck sends recheckRequestCount padded requests, and starts a move to TCP unless a full-size datagram arrives within recheckTimeout.
	recheckRequestCount = 2
	recheckTimeout      = 500 * time.Millisecond
	// A relay that leaves the window within activityTimeout of forwarding a datagram may have lost only the large ones.
	activityTimeout = 3 * time.Second
)

var recheckLimit = machine.RateLimit{PerSecond: 1.0 / 30, Burst: 2}

// sizeCheck keeps a sender from attaching over UDP on a path that drops full-size datagrams, where it
// would blame every relay. Until one has arrived, it pads requests, and relays pad their answers alike.
type sizeCheck struct {
	isVerified bool
	// arrivalTime is that of the last full-size datagram.
	arrivalTime machine.Time
	// isSuspect asks for a recheck. recheckDeadline is zero unless one is in progress.
	isSuspect       bool
	recheckDeadline machine.Time
	rechecks        machine.TokenBucket
	buffer          []byte
}

// acceptsAnswer reports whether a relay's datagram over UDP shows that UDP works.
func (c *sizeCheck) acceptsAnswer(now machine.Time, datagram []byte) bool {
	if len(datagram) == wire.MaxDatagramSize {
		c.isVerified, c.arrivalTime = true, now
	}
	// While unverified, every Attach that can succeed is padded.
	c.isVerified = c.isVerified || wire.Type(datagram[0]) == wire.TypeAttached
	return c.isVerified
}

// expectsAnswer reports whether acceptsAnswer would accept the outcome of request.
func (c *sizeCheck) expectsAnswer(request []byte) bool {
	return c.isVerified || wire.Type(request[0]) == wire.TypeAttach
}

// prepareSignal returns signal as it must leave over UDP. Of the two Attaches of an attachment, only the second is padded.
func (c *sizeCheck) prepareSignal(datagram []byte) []byte {
	if signal, _ := wire.ParseSignal(datagram); signal.Type == wire.TypeAttach && signal.Cookie != 0 {
		return c.padRequest(datagram)
	}
	return datagram
}

func (c *sizeCheck) padRequest(request []byte) []byte {
	if c.isVerified {
		return request
	}
	c.buffer = wire.AppendPadding(append(c.buffer[:0], request...), wire.MaxDatagramSize)
	return c.buffer
}

// advanceRecheck finds a path MTU that has fallen, and returns its deadline.
func (w *SenderWrapper) advanceRecheck(now machine.Time) machine.Time {
	c := &w.size
	if c.isSuspect && c.isVerified && now.Sub(c.arrivalTime) > recheckTimeout && c.rechecks.Take(now, recheckLimit, 1) {
		c.isVerified, c.recheckDeadline = false, now.Add(recheckTimeout)
		for _, a := range w.loss.attachments[:min(len(w.loss.attachments), recheckRequestCount)] {
			w.Host.Send(a.relay, c.padRequest(buildReceiptRequest(a.token)))
		}
	}
	if c.isSuspect = false; c.isVerified || c.recheckDeadline == 0 {
		return machine.Never
	}
	if now < c.recheckDeadline {
		return c.recheckDeadline
	}
	c.recheckDeadline, w.unansweredDuration = 0, 2*activationDelay
	w.requestAllReceipts()
	return machine.Never
}
