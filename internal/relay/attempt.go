package relay

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

const (
	retransmitInterval = 300 * time.Millisecond
	// maxTransmissionCount applies to Hello and to Register separately.
	maxTransmissionCount = 6
	// ipv6Delay is how long a cookie that arrived over IPv4 waits for one over IPv6.
	ipv6Delay = 50 * time.Millisecond
	// maxRTT keeps an answer that a pause delayed from slowing the next attempt. It is half of a cookie's lifetime.
	maxRTT = 5 * time.Second
)

// registrationAttempt is the exchange of Hello, Cookie, Register and the verdict with one gateway.
type registrationAttempt struct {
	// gateway is nil if the manifest has none.
	gateway *identity.GatewayEntry
	ticket  []byte

	transmissionCount       int
	startTime, transmitTime machine.Time
	// address and cookie, the gateway's TypeCookie, are set once that has arrived.
	address netip.AddrPort
	cookie  relaywire.Packet
	// initiator is set from the first Register on.
	initiator *relaywire.Initiator
}

// roundTrip is the round-trip time of the newest request that a gateway has answered. An answer
// that is too late for its own attempt still counts, so the next attempt waits long enough.
type roundTrip struct {
	sendTime machine.Time
	duration time.Duration
}

// recordAnswer returns the send time of the request with token, if that was recent.
func (r *Relay) recordAnswer(now machine.Time, token relaywire.Token) (sendTime machine.Time, isValid bool) {
	age, isValid := r.gatewayTokens.GetAge(now, uint64(token))
	if sendTime = now.Add(-age); isValid && sendTime > r.rtt.sendTime {
		r.rtt = roundTrip{sendTime, min(age, maxRTT)}
	}
	return sendTime, isValid
}

// transmitAttempt sends the next Hello or Register. On a slow link the retransmissions
// overlap, and only the last one waits for the whole round trip.
func (r *Relay) transmitAttempt(now machine.Time, a *registrationAttempt) error {
	if !a.address.IsValid() {
		r.sendHellos(now, a.gateway)
	} else if err := r.sendRegister(now, a); err != nil {
		return err
	}
	delay := r.rtt.duration
	if a.transmissionCount++; a.transmissionCount < maxTransmissionCount && a.address.IsValid() {
		delay = min(delay, 2*retransmitInterval)
	} else if a.transmissionCount < maxTransmissionCount {
		delay = 0
	}
	a.transmitTime = now.Add(retransmitInterval + delay)
	return nil
}

func (r *Relay) sendHellos(now machine.Time, gateway *identity.GatewayEntry) {
	hello := relaywire.Packet{Type: relaywire.TypeHello, Token: relaywire.Token(r.gatewayTokens.Build(now)), Version: wire.RelayProtocolVersion}
	for _, address := range gateway.Addresses {
		r.sendPacket(now, address, hello)
	}
}

func (r *Relay) sendRegister(now machine.Time, a *registrationAttempt) (err error) {
	if a.initiator == nil {
		registration := r.buildRegistration()
		registration.Cookie, registration.Ticket = a.cookie.Cookie, a.ticket
		if a.initiator, err = relaywire.NewInitiator(r.config.Key, a.gateway.ExchangeKey, registration, r.entropy); err != nil {
			return err
		}
	}
	r.sendPacket(now, a.address, relaywire.Packet{Type: relaywire.TypeRegister, Token: a.cookie.Token, Cookie: a.cookie.Cookie, Handshake: a.initiator.Request})
	return nil
}

func (r *Relay) handleCookie(now machine.Time, source netip.AddrPort, packet relaywire.Packet) {
	sendTime, isValid := r.recordAnswer(now, packet.Token)
	s := r.search
	switch {
	case !isValid || s == nil || sendTime.Add(time.Microsecond) >= s.startTime && r.recordSurveyCookie(now, source, packet, now.Sub(sendTime)):
	case s.gateway == nil || s.initiator != nil || !slices.Contains(s.gateway.Addresses, source):
	case sendTime.Add(time.Microsecond) < s.startTime:
		// An earlier attempt may have used this cookie.
	case packet.Version != wire.RelayProtocolVersion:
		r.failAttempt(now, fmt.Sprintf("uses relay protocol version %d, but this relay uses version %d", packet.Version, wire.RelayProtocolVersion))
	case !s.address.IsValid() || wire.GetIPVersion(s.address) == wire.IPv4 && wire.GetIPVersion(source) == wire.IPv6:
		s.address, s.cookie, s.transmissionCount = source, packet, 0
		s.transmitTime = now.Add(r.prepareRegister(now, &s.registrationAttempt))
	}
}

// prepareRegister returns the delay of the first Register.
func (r *Relay) prepareRegister(now machine.Time, a *registrationAttempt) time.Duration {
	if r.link != nil && !r.isRenewing() {
		// If the relay's own link was down, the current gateway answers this
		// heartbeat before the other one accepts, and the attachments survive.
		// An earlier registration need not wait, because it starts as a standby.
		if r.sendHeartbeat(now, r.link); r.link.hasFailed(now.Add(retransmitInterval)) {
			return retransmitInterval
		}
	}
	if wire.GetIPVersion(a.address) == wire.IPv4 && wire.IPv6.FindAddress(a.gateway.Addresses).IsValid() {
		return ipv6Delay
	}
	return 0
}

func (r *Relay) handleRegisterReply(now machine.Time, source netip.AddrPort, packet relaywire.Packet) {
	if s := r.search; s != nil && s.initiator != nil && source == s.address && packet.Token == s.cookie.Token {
		if channel, verdict, err := s.initiator.Finish(packet.Handshake); err == nil {
			r.handleVerdict(now, channel, verdict)
		}
	}
}
