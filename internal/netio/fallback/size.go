package fallback

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// A recheck has recheckRoundCount rounds of recheckRequestCount padded requests, recheckTimeout apart.
	// The move to TCP starts with the second, or after one answer with the third. At a long round trip, later answers still cancel it.
	recheckRoundCount   = 3
	recheckRequestCount = 2
	recheckTimeout      = 500 * time.Millisecond
	// minWitnessCount relays verify the path to all others, because one can pad the answer to a request that it never got.
	minWitnessCount = 2
	// A relay that leaves the window within activityTimeout of forwarding a datagram may have lost only the large ones.
	activityTimeout = 3 * time.Second
)

var recheckLimit = machine.RateLimit{PerSecond: 1.0 / 30, Burst: 2}

// sizeCheck keeps a sender from attaching over UDP on a path that drops full-size datagrams, where it
// would blame every relay. Until the path is verified, it pads requests, and relays pad their answers alike.
type sizeCheck struct {
	// witnesses are the relays that have sent a full-size answer since the last recheck began.
	witnesses []netip.AddrPort
	// arrivalTime is that of the last full-size datagram.
	arrivalTime machine.Time
	// isSuspect asks for a recheck unless full-size datagrams arrive, and isUplinkSuspect in any case.
	isSuspect, isUplinkSuspect bool
	// recheckDeadline is zero unless a recheck is in progress.
	recheckDeadline machine.Time
	recheckRound    int
	// Ordinary loss of uploads can use up uplinkRechecks, so they are separate.
	rechecks, uplinkRechecks machine.TokenBucket
	buffer                   []byte
}

func (c *sizeCheck) isVerified(relay netip.AddrPort) bool {
	return len(c.witnesses) == minWitnessCount || slices.Contains(c.witnesses, relay)
}

// acceptsAnswer reports whether a relay's datagram over UDP shows that UDP works in both directions, which a forwarded one does not.
func (c *sizeCheck) acceptsAnswer(now machine.Time, relay netip.AddrPort, datagram []byte) bool {
	datagramType := wire.Type(datagram[0])
	if len(datagram) == wire.MaxDatagramSize {
		if c.arrivalTime = now; !datagramType.IsForwarded() && !c.isVerified(relay) {
			c.witnesses = append(c.witnesses, relay)
		}
		// An outage may have taken all answers of the last recheck.
		c.isUplinkSuspect = c.isUplinkSuspect || !c.isVerified(relay)
	}
	return !datagramType.IsForwarded() && c.isVerified(relay) || datagramType == wire.TypeAttached
}

// expectsAnswer reports whether acceptsAnswer would accept the outcome of request.
func (c *sizeCheck) expectsAnswer(relay netip.AddrPort, request []byte) bool {
	return c.isVerified(relay) || wire.Type(request[0]) == wire.TypeAttach
}

// prepareSignal returns signal as it must leave over UDP. Of the two Attaches of an attachment, only the second is padded.
func (c *sizeCheck) prepareSignal(relay netip.AddrPort, datagram []byte) []byte {
	if signal, _ := wire.ParseSignal(datagram); signal.Type == wire.TypeAttach && signal.Cookie != 0 {
		return c.padRequest(relay, datagram)
	}
	return datagram
}

func (c *sizeCheck) padRequest(relay netip.AddrPort, request []byte) []byte {
	if c.isVerified(relay) {
		return request
	}
	c.buffer = wire.AppendPadding(append(c.buffer[:0], request...), wire.MaxDatagramSize)
	return c.buffer
}

func (c *sizeCheck) takeRecheck(now machine.Time) bool {
	return c.isSuspect && now.Sub(c.arrivalTime) > recheckTimeout && c.rechecks.Take(now, recheckLimit, 1) ||
		c.isUplinkSuspect && c.uplinkRechecks.Take(now, recheckLimit, 1)
}

// advanceRecheck finds a path MTU that has fallen, and returns its deadline.
func (w *SenderWrapper) advanceRecheck(now machine.Time) machine.Time {
	c := &w.size
	if wasVerified := len(c.witnesses) > 0 || c.recheckRound > 0; wasVerified && c.recheckDeadline == 0 && c.takeRecheck(now) {
		c.witnesses, c.recheckRound, c.recheckDeadline = nil, 0, now
	}
	c.isSuspect, c.isUplinkSuspect = false, false
	if c.recheckDeadline != 0 && now >= c.recheckDeadline {
		w.runRecheckRound(now)
	}
	return cmp.Or(c.recheckDeadline, machine.Never)
}

func (w *SenderWrapper) runRecheckRound(now machine.Time) {
	c := &w.size
	unverified := slices.DeleteFunc(slices.Clone(w.loss.attachments), func(a *meteredAttachment) bool { return c.isVerified(a.relay) })
	for index := range min(len(unverified), recheckRequestCount) {
		a := unverified[(c.recheckRound*recheckRequestCount+index)%len(unverified)]
		w.Host.Send(a.relay, c.padRequest(a.relay, buildReceiptRequest(a.token)))
	}
	if c.recheckRound++; len(unverified) > 0 && c.recheckRound == 2+len(c.witnesses) {
		w.unanswered = expiredTimer
		for _, a := range unverified {
			w.Send(a.relay, buildReceiptRequest(a.token))
		}
	}
	if c.recheckDeadline = now.Add(recheckTimeout); len(unverified) == 0 || c.recheckRound == recheckRoundCount {
		c.recheckDeadline = 0
	}
}
