package sender

import (
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

// corroborationInterval is the longest time between the signals of two relays that together show a working link.
const corroborationInterval = time.Second

var nonceRequestLimit = machine.RateLimit{PerSecond: 3, Burst: 3}

// linkEvidence keeps one relay from hiding an outage of the sender's uplink. A signal with an
// attachment's token names no request, so its relay can send it without having received any.
type linkEvidence struct {
	// lastToken and lastSignalAt describe the last such signal.
	lastToken    wire.AttachToken
	lastSignalAt machine.Time
	// nonce is the token of a request that was first sent at nonceSentAt, which is zero after its answer.
	nonce         wire.AttachToken
	nonceSentAt   machine.Time
	nonceRequests machine.TokenBucket
}

func (e *linkEvidence) matchesNonce(token wire.AttachToken) bool {
	return e.nonceSentAt != 0 && token == e.nonce
}

// recordLinkEvidence reports signal to the sessions for which it shows that the sender's link works in both directions.
// It returns false if a session still needs a second relay's signal, or the nonce.
func (s *Sender) recordLinkEvidence(now machine.Time, source netip.AddrPort, signal wire.Signal) bool {
	e := &s.linkEvidence
	// confirmedAt is a time at which another peer sent a signal, or after which this one received a request.
	var confirmedAt machine.Time
	_, isAddressToken := s.parseAddressToken(now, signal.Token)
	switch {
	case isAddressToken:
		confirmedAt = now
	case e.matchesNonce(signal.Token):
		confirmedAt, e.nonceSentAt = e.nonceSentAt, 0
	default:
		if signal.Token != e.lastToken && now.Sub(e.lastSignalAt) <= corroborationInterval {
			confirmedAt = e.lastSignalAt
		}
		e.lastToken, e.lastSignalAt = signal.Token, now
	}
	isAccepted := true
	for _, connection := range s.connections {
		switch session := connection.session; {
		case session == nil:
		case !needsCorroboration(session) || confirmedAt >= session.GetOutageStart():
			session.RecordLocalLink(now)
		default:
			s.sendNonceRequest(now, source, session.GetOutageStart())
			isAccepted = false
		}
	}
	return isAccepted
}

// needsCorroboration reports whether the flows of session depend on a running link test of several relays.
func needsCorroboration(session *transport.SenderSession) bool {
	return session.NeedsLinkTest() && session.GetFlowCount() > 0 && len(session.GetPaths()) > 1
}

// sendNonceRequest lets the only relay that answers prove that requests reach it. It returns an unknown token in a Detached.
func (s *Sender) sendNonceRequest(now machine.Time, relay netip.AddrPort, outageStart machine.Time) {
	e := &s.linkEvidence
	if !e.nonceRequests.Take(now, nonceRequestLimit, 1) {
		return
	}
	if e.nonceSentAt < outageStart {
		e.nonce, e.nonceSentAt = wire.AttachToken(s.windowConfig.Random.Uint64()), now
	}
	s.host.Send(relay, wire.Signal{Type: wire.TypeReceiptRequest, Token: e.nonce}.Append(s.host.GetSendBuffer()))
}
