package relay

import (
	"bytes"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/wire"
)

const (
	// cookieEpoch is the minimum lifetime of a cookie. The maximum is twice that.
	cookieEpoch                 = 30 * time.Second
	maxPendingIntroductionCount = 256
)

// handleSignal reports whether datagram is a well-formed request of a sender.
func (r *Relay) handleSignal(now machine.Time, source netip.AddrPort, datagram []byte) bool {
	request, err := wire.ParseSignal(datagram)
	if err != nil {
		return false
	}
	existing := r.attachments.byToken[request.Token]
	isAttached := existing != nil && existing.toSender.destination == source
	isVerified := isAttached
	switch request.Type {
	case wire.TypeAddressResponse:
		return r.handleAddressResponse(now, request)
	case wire.TypeClock:
		return r.handleClock(now, request)
	case wire.TypeDetach:
		r.endTraversal(request.Token)
		if existing != nil {
			r.attachments.remove(existing)
		}
		return true
	case wire.TypeAttach:
		isVerified = isVerified || r.isCookieValid(now, source, request)
	case wire.TypeReceiptRequest, wire.TypeAddressRequest:
	default:
		return false
	}
	budget := &r.admission.unverified
	if isVerified {
		budget, r.admission.unansweredIntroductionCount = &r.admission.verified, 0
	}
	if isAttached {
		budget = &r.admission.attached
	}
	// A full-size request tests the path MTU, and gets a full-size answer.
	answerSize := 0
	if len(datagram) == wire.MaxDatagramSize {
		answerSize = len(datagram)
	}
	if !r.takeReplyToken(now, budget, source) || answerSize > 0 && !budget.padded.Take(now, r.admission.paddedLimit, 1) {
		if isAttached {
			existing.lastSenderTime = now
			r.forwardAttachPacket(now, existing, request.Packet) // The limit is on the relay's own answers.
		}
		return true
	}
	answer := r.answerRequest(now, source, request, isVerified)
	if answer.Type == 0 {
		return true
	}
	encoded := wire.AppendPadding(answer.Append(r.host.GetSendBuffer()), answerSize)
	requestSize, _ := mask.GetEncodedSizes(datagram)
	_, maskedSize := mask.GetEncodedSizes(encoded)
	remainingBytes := requestSize - maskedSize
	if remainingBytes < 0 && !isVerified {
		return false
	}
	r.sendUnqueued(now, source, encoded)
	if a := r.attachments.byToken[request.Token]; answer.IsProvisional {
		a.unverified, a.unverifiedBytes = source, remainingBytes
		r.forwardAttachPacket(now, a, request.Packet)
	} else if answer.Type == wire.TypeAttached {
		r.forwardAttachPacket(now, a, request.Packet)
		for _, held := range r.attachments.takeHeld(a) {
			r.forwardDatagram(now, a.toGateway.destination, held)
		}
	}
	return true
}

// answerRequest applies a sender's request and returns the answer, or the zero Signal.
func (r *Relay) answerRequest(now machine.Time, source netip.AddrPort, request wire.Signal, isVerified bool) wire.Signal {
	switch existing := r.attachments.byToken[request.Token]; {
	case r.isPaused || existing != nil && existing.isClosing():
		return buildDetached(request.Token, wire.DetachLeaving)
	case request.Type == wire.TypeAddressRequest:
		return wire.Signal{Type: wire.TypeAddressResponse, Token: request.Token, ObservedAddress: source}
	case request.Type == wire.TypeAttach && (existing == nil || existing.isProvisional()):
		return r.admitSender(now, source, request, isVerified)
	case existing == nil:
		return buildDetached(request.Token, wire.DetachUnknown)
	case !isVerified:
		return r.challengeRequest(now, source, request)
	case request.Type == wire.TypeAttach:
		existing.lastSenderTime = now
		r.attachments.move(existing, source)
		return buildAttached(existing)
	default:
		existing.lastSenderTime = now
		return wire.Signal{Type: wire.TypeReceipt, Token: request.Token, ReceivedBytes: existing.receivedBytes}
	}
}

// admitSender answers an Attach whose token has no verified attachment.
func (r *Relay) admitSender(now machine.Time, source netip.AddrPort, request wire.Signal, isVerified bool) wire.Signal {
	if r.standby != nil && request.Gateway == r.standby.gateway.ID {
		if !isVerified {
			return r.buildChallenge(now, source, request.Token)
		}
		r.moveToStandby(now)
	}
	switch {
	case r.link == nil:
		return wire.Signal{} // The sender retransmits, and the registration may complete before then.
	case request.Gateway != r.link.gateway.ID:
		return buildDetached(request.Token, wire.DetachWrongGateway)
	case !isVerified && !r.attachments.isFull():
		return r.challengeRequest(now, source, request)
	case !isVerified || !r.reserveSlot(now, source):
		r.counters.RefusedAttachCount++
		return buildDetached(request.Token, wire.DetachFull)
	default:
		a := r.findOrAddAttachment(now, request.Token)
		a.lastSenderTime = now
		r.attachments.move(a, source)
		r.recordServedSender(a)
		return buildAttached(a)
	}
}

// findOrAddAttachment returns the attachment of token. A new one is provisional.
func (r *Relay) findOrAddAttachment(now machine.Time, token wire.AttachToken) *attachment {
	if existing := r.attachments.byToken[token]; existing != nil {
		return existing
	}
	if r.attachments.getCount() == 0 {
		r.link.isHeartbeatRequested = true
	}
	r.activity.lastDataTime = now
	return r.attachments.add(now, token, r.link.address)
}

// challengeRequest answers a request from an unverified address. A verified address of
// the same attachment keeps its traffic until the cookie returns, so a copied request diverts nothing.
func (r *Relay) challengeRequest(now machine.Time, source netip.AddrPort, request wire.Signal) wire.Signal {
	challenge := r.buildChallenge(now, source, request.Token)
	if table := &r.attachments; request.Packet != "" && (table.byToken[request.Token] != nil || table.provisionalCount < maxProvisionalCount) {
		challenge.IsProvisional, challenge.Attachment = true, r.findOrAddAttachment(now, request.Token).id
	}
	return challenge
}

func (r *Relay) computeCookie(issueTime machine.Time, sender netip.AddrPort, token wire.AttachToken) wire.Cookie {
	return wire.Cookie(r.mac.Compute(sender, uint64(token), uint64(issueTime)/uint64(cookieEpoch)))
}

func (r *Relay) isCookieValid(now machine.Time, source netip.AddrPort, request wire.Signal) bool {
	return request.Cookie != 0 && (request.Cookie == r.computeCookie(now, source, request.Token) ||
		request.Cookie == r.computeCookie(now.Add(-cookieEpoch), source, request.Token))
}

func buildDetached(token wire.AttachToken, cause wire.DetachCause) wire.Signal {
	return wire.Signal{Type: wire.TypeDetached, Token: token, Cause: cause}
}

func (r *Relay) buildChallenge(now machine.Time, sender netip.AddrPort, token wire.AttachToken) wire.Signal {
	return wire.Signal{Type: wire.TypeChallenge, Token: token, Cookie: r.computeCookie(now, sender, token)}
}

func buildAttached(a *attachment) wire.Signal {
	return wire.Signal{Type: wire.TypeAttached, Token: a.token, Attachment: a.id, ObservedAddress: a.toSender.destination}
}

func (r *Relay) sendSignal(now machine.Time, destination netip.AddrPort, signal wire.Signal) {
	r.sendUnqueued(now, destination, signal.Append(r.host.GetSendBuffer()))
}

// closeAttachments tells all senders that the relay leaves. Their datagrams are
// forwarded for LeaveDuration.
func (r *Relay) closeAttachments(now machine.Time) {
	for a := range r.attachments.iterate() {
		if a.isProvisional() {
			r.attachments.remove(a)
		} else if !a.isClosing() {
			a.closeTime = now.Add(LeaveDuration)
			r.attachments.sweepTime = min(r.attachments.sweepTime, a.closeTime)
			r.sendSignal(now, a.toSender.destination, buildDetached(a.token, wire.DetachLeaving))
		}
	}
}

// handleIntroduction opens the relay's NAT mapping toward an introduced sender.
func (r *Relay) handleIntroduction(now machine.Time, sealed []byte) {
	if r.admission.pendingIntroductionCount >= maxPendingIntroductionCount || !r.admission.introductions.Take(now, r.admission.totalLimit, 1) {
		return
	}
	r.admission.pendingIntroductionCount++
	var (
		opened   identity.Introduction
		verified *traversal
		err      error
	)
	key, id, manifest, retained := r.introductionKey, r.id, r.config.Manifest, bytes.Clone(sealed)
	r.host.Offload(func() {
		opened, err = key.Open(retained)
		verified = verifyTraversal(opened, manifest, id)
	}, func(now machine.Time) {
		r.admission.pendingIntroductionCount--
		switch existing := r.attachments.byToken[opened.Token]; {
		case err != nil || r.link == nil || !isAllowedSender(opened.Sender, r.link.gateway.Addresses):
			r.counters.RejectedPackets++
		case verified != nil:
			r.startTraversal(now, verified)
		case existing == nil || existing.toSender.destination != opened.Sender:
			r.admission.unansweredIntroductionCount++
			r.natEntries.addEntry(now)
			r.sendSignal(now, opened.Sender, r.buildChallenge(now, opened.Sender, opened.Token))
		}
	})
}

// isAllowedSender keeps introductions from reaching the volunteer's own host, LAN and overlay networks. A local
// address, or any other that is not public, is allowed only in a network whose gateway has such an address too.
func isAllowedSender(sender netip.AddrPort, gatewayAddresses []netip.AddrPort) bool {
	isLocal := func(ip netip.Addr) bool { return ip.IsLoopback() || ip.IsPrivate() }
	senderIP, gatewayIP := wire.TranslateAddress(sender.Addr()), wire.GetIPVersion(sender).FindAddress(gatewayAddresses).Addr()
	switch {
	case sender.Port() == 0:
		return false
	case isLocal(senderIP):
		return isLocal(gatewayIP)
	default:
		return wire.IsPublicAddress(senderIP) || senderIP.IsGlobalUnicast() && gatewayIP.IsValid() && !wire.IsPublicAddress(gatewayIP)
	}
}
