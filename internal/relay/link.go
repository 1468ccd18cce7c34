package relay

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/relaywire"
	"lirra.example/lirra/internal/wire"
)

const (
	// failoverTimeout is the gateway's silence after which the relay seeks another one.
	failoverTimeout = 8 * time.Second
	// linkTimeout is the silence after which the relay also ends its attachments.
	linkTimeout = 60 * time.Second
	// leavingCopyCount compensates for loss: KindLeaving is not acknowledged.
	leavingCopyCount = 3
)

// gatewayLink is one accepted registration.
type gatewayLink struct {
	gateway                  *identity.GatewayEntry
	address, observedAddress netip.AddrPort
	channel                  *relaywire.Channel
	classification           classification

	lastHeardTime, lastHeartbeatTime machine.Time
	isHeartbeatRequested             bool
	// renewals limits the registrations that unauthenticated datagrams can cause.
	renewals machine.TokenBucket
	// isRevoked means that the manifest no longer lists the gateway.
	isRevoked bool
}

func (l *gatewayLink) isSilent(now machine.Time) bool {
	return now.Sub(l.lastHeardTime) >= failoverTimeout
}

func (l *gatewayLink) isListedIn(manifest *identity.Manifest) bool {
	entry := manifest.FindGateway(l.gateway.ID)
	return entry != nil && entry.ExchangeKey == l.gateway.ExchangeKey && slices.Contains(entry.Addresses, l.address)
}

// advanceLink runs the link's timers. Timeouts are checked at each heartbeat.
func (r *Relay) advanceLink(now machine.Time) machine.Time {
	link := r.link
	if link.isRevoked || now.Sub(link.lastHeardTime) >= linkTimeout {
		r.leaveGateway(now)
		return machine.Never
	}
	if r.search == nil && link.isSilent(now) {
		r.search = &gatewaySearch{gateway: link.gateway}
		r.failAttempt(now, "stopped answering")
	}
	return min(r.advanceHeartbeat(now), r.advanceClassification(now))
}

// leaveGateway ends the registration, if there is one, and all attachments.
func (r *Relay) leaveGateway(now machine.Time) {
	if r.link == nil {
		return
	}
	for range leavingCopyCount {
		r.sendMessage(now, relaywire.Message{Kind: relaywire.KindLeaving})
	}
	r.link = nil
	r.closeAttachments(now)
}

func (r *Relay) sendMessage(now machine.Time, message relaywire.Message) {
	r.sendUnqueued(now, r.link.address, r.link.channel.Seal(r.host.GetSendBuffer(), message))
}

func (r *Relay) sendPacket(now machine.Time, destination netip.AddrPort, packet relaywire.Packet) {
	r.sendUnqueued(now, destination, packet.Append(r.host.GetSendBuffer()))
}

// handleControl reports whether datagram is a valid control datagram of a gateway.
func (r *Relay) handleControl(now machine.Time, source netip.AddrPort, datagram []byte) bool {
	isFromGateway := r.link != nil && source == r.link.address
	if wire.Type(datagram[0]) == relaywire.TypeSealed {
		return isFromGateway && r.handleSealed(now, datagram)
	}
	packet, err := relaywire.ParsePacket(datagram)
	switch {
	case err != nil:
		return false
	case packet.Type == relaywire.TypeCookie || packet.Type == relaywire.TypeRegisterReply:
		r.handleSearchPacket(now, source, packet)
	case packet.Type == relaywire.TypeUnregistered && isFromGateway:
		r.handleUnregistered(now, packet.Channel)
	case packet.Type == relaywire.TypeProbe && r.link != nil && packet.Channel == r.link.channel.GetID():
		r.link.classification.handleProbe(now, packet.Token)
	default:
		return false
	}
	return true
}

func (r *Relay) handleSealed(now machine.Time, datagram []byte) bool {
	link := r.link
	message, err := link.channel.Open(datagram)
	if err != nil {
		return false
	}
	if link.isSilent(now) && r.search != nil && !r.isRenewing() {
		r.search, r.lastError = nil, ""
	}
	link.lastHeardTime = now
	switch message.Kind {
	case relaywire.KindHeartbeatReply:
		r.applyShapingRate(message.ShapingRate)
	case relaywire.KindIntroduction:
		r.handleIntroduction(now, message.Introduction)
	case relaywire.KindRedirect:
		if isListed := r.config.Manifest.FindGateway(message.Gateway) != nil; isListed && r.search == nil {
			r.startSearch(now, placement{message.Gateway, bytes.Clone(message.Ticket)})
		} else if !isListed && r.config.OnUnknownGateway != nil {
			r.config.OnUnknownGateway()
		}
	case relaywire.KindProbeSent:
		r.handleProbeSent(now)
	case relaywire.KindClassified:
		link.classification.finish(message.Reachability)
	default:
		return false
	}
	return true
}

// isRenewing reports whether the relay is registering again with its current gateway.
func (r *Relay) isRenewing() bool {
	return r.search != nil && r.search.gateway != nil && r.search.gateway.ID == r.link.gateway.ID
}

// handleUnregistered reacts to an unauthenticated request to register. Without
// the channel ID it only causes a heartbeat, whose answer has that ID. A renewal
// that was not necessary changes nothing but the channel's keys.
func (r *Relay) handleUnregistered(now machine.Time, channel relaywire.ChannelID) {
	switch {
	case channel != r.link.channel.GetID():
		r.link.isHeartbeatRequested = true
	case r.isRenewing() && r.search.transmissionCount > 0:
	case r.link.renewals.Take(now, machine.RateLimit{PerSecond: 0.5, Burst: 1}, 1):
		r.startSearch(now, r.placement)
	}
}
