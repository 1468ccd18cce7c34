package registry

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

const (
	cookieLifetime = 10 * time.Second
	// replacedInstanceLifetime exceeds the time for which a relay without answers keeps its instance.
	replacedInstanceLifetime = 2 * time.Minute
)

// relayInstance identifies one run of a relay. If one returns after another has replaced it, two hosts share the key.
type relayInstance struct {
	id       wire.RelayID
	instance relaywire.Token
}

// handshakeKey identifies one registration attempt.
type handshakeKey struct {
	source netip.AddrPort
	token  relaywire.Token
}

// pendingRelay is a relay whose address and handshake request have been verified.
type pendingRelay struct {
	*relaywire.Responder
	id      wire.RelayID
	address netip.AddrPort
	group   addressGroup
	// hasTicket means that a gateway has placed the relay in this cell.
	hasTicket bool
	cookie    relaywire.Cookie
	// cookieAge is an upper bound of the RTT.
	cookieAge time.Duration
}

func getCookieTime(now machine.Time) uint32 { return uint32(now / machine.Time(time.Millisecond)) }

// getCookieAge rounds up.
func getCookieAge(now machine.Time, cookie relaywire.Cookie) time.Duration {
	return time.Duration(getCookieTime(now)-cookie.IssueTime)*time.Millisecond + time.Millisecond
}

func (r *Registry) computeCookie(issueTime uint32, key handshakeKey) relaywire.Cookie {
	return relaywire.Cookie{IssueTime: issueTime, MAC: r.mac.Compute(key.source, uint64(key.token), uint64(issueTime))}
}

// handleHello answers every protocol version, so that the relay can report a mismatch.
func (r *Registry) handleHello(now machine.Time, source netip.AddrPort, hello relaywire.Packet) bool {
	if !r.helloLimiter.takeToken(now, uint64(r.getGroup(source))) {
		return false
	}
	cookie := r.computeCookie(getCookieTime(now), handshakeKey{source, hello.Token})
	sendPacket(r.host, source, relaywire.Packet{Type: relaywire.TypeCookie, Token: hello.Token, Version: wire.RelayProtocolVersion, Cookie: cookie})
	return true
}

func (r *Registry) handleRegister(now machine.Time, source netip.AddrPort, packet relaywire.Packet) bool {
	key := handshakeKey{source, packet.Token}
	cookieAge := getCookieAge(now, packet.Cookie)
	if cookieAge > cookieLifetime || packet.Cookie != r.computeCookie(packet.Cookie.IssueTime, key) {
		return false
	}
	if reply, isDuplicate := r.handshakes.get(now, key); isDuplicate {
		// The reply is nil while the handshake is pending and after it has failed.
		if reply != nil && r.helloLimiter.takeToken(now, uint64(r.getGroup(source))) {
			r.host.Send(source, reply)
		}
		return true
	}
	group := r.getGroup(source)
	if r.pendingHandshakeCount >= maxPendingHandshakeCount || !r.handshakeLimiter.takeToken(now, uint64(group)) {
		return false
	}
	r.handshakes.put(now, key, nil)
	r.startHandshake(key, &pendingRelay{address: source, group: group, cookie: packet.Cookie, cookieAge: cookieAge}, bytes.Clone(packet.Handshake))
	return true
}

func (r *Registry) startHandshake(key handshakeKey, a *pendingRelay, request []byte) {
	r.pendingHandshakeCount++
	config, seed := r.config, r.entropy.DrawSeed()
	var err error
	r.host.Offload(func() {
		if a.Responder, err = relaywire.NewResponder(config.Key.Exchange, request, rand.NewChaCha8(seed)); err == nil {
			a.id = wire.DeriveRelayID(a.RelayKey)
			a.hasTicket = verifyTicket(config.Manifest, a.Registration.Ticket, ticketSubject{a.id, a.address.Addr(), config.Gateway})
		}
	}, func(now machine.Time) {
		if r.pendingHandshakeCount--; err != nil || r.isReplay(now, a) {
			r.counters.RejectedPackets++
			return
		}
		a.hasTicket = a.hasTicket && now < getTicketExpiryTime(a.Registration.Ticket)
		reply := relaywire.Packet{Type: relaywire.TypeRegisterReply, Token: key.token, Handshake: a.BuildReply(r.decideRegistration(now, a))}.Append(nil)
		r.handshakes.put(now, key, reply)
		r.host.Send(key.source, reply)
	})
}

// isReplay reports whether a's handshake was made for another cookie, or before the relay's current registration.
func (r *Registry) isReplay(now machine.Time, a *pendingRelay) bool {
	current := r.byID[a.id]
	return a.Registration.Cookie != a.cookie || current != nil && getCookieAge(now, a.cookie) > getCookieAge(now, current.registration.Cookie)
}

// decideRegistration registers a if it belongs in this cell, and returns the verdict.
func (r *Registry) decideRegistration(now machine.Time, a *pendingRelay) relaywire.Message {
	if r.isBanned(now, a.id, a.address.Addr()) {
		r.counters.RefusedCount++
		return relaywire.Message{Kind: relaywire.KindBanned}
	}
	if _, isDuplicate := r.replacedInstances.get(now, relayInstance{a.id, a.Registration.Instance}); isDuplicate {
		r.counters.RefusedCount++
		return relaywire.Message{Kind: relaywire.KindDuplicateKey}
	}
	r.makeRoom(a)
	target, isFinal := r.placePendingRelay(now, a)
	if target == 0 {
		r.counters.RefusedCount++
		return relaywire.Message{Kind: relaywire.KindRefused}
	}
	var ticket []byte
	if a.hasTicket && target == r.config.Gateway {
		// A new ticket would let the relay stay for ever in a cell that it entered during a fault.
		ticket = a.Registration.Ticket
	} else if current := r.byID[a.id]; isFinal && (current == nil || current.group != a.group) {
		ticket = r.issueTicket(now, ticketSubject{a.id, a.address.Addr(), target})
	}
	if target != r.config.Gateway {
		r.counters.RedirectedCount++
		return cellTicket{target, ticket}.buildRedirect()
	}
	r.counters.AcceptedCount++
	relay := r.findOrCreateRelay(now, a)
	relay.registration, relay.channel = a.Registration, a.Channel
	relay.acceptTime, relay.lastHeardTime, relay.lastReplyTime = now, now, now
	return relaywire.Message{Kind: relaywire.KindAccepted, Ticket: ticket}
}

// findOrCreateRelay keeps the Relay, and with it all paths, if only the keys change.
func (r *Registry) findOrCreateRelay(now machine.Time, a *pendingRelay) *Relay {
	if current := r.byID[a.id]; current != nil {
		if current.Address == a.address && current.registration.Instance == a.Registration.Instance && current.registration.Rate == a.Registration.Rate {
			return current
		}
		if instance := current.registration.Instance; instance != a.Registration.Instance {
			r.replacedInstances.put(now, relayInstance{a.id, instance}, struct{}{})
		}
		r.removeRelay(current)
	}
	if previousOwner := r.byAddress[a.address]; previousOwner != nil {
		r.removeRelay(previousOwner)
	}
	relay := &Relay{ID: a.id, Address: a.address, State: r.config.State.AddRelay(now, a.Registration.Rate), key: a.RelayKey, group: a.group, rtt: a.cookieAge}
	r.addRelay(relay)
	return relay
}
