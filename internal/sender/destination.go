package sender

import (
	"cmp"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender/window"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/handshake"
)

const (
	handshakeCopyCount   = 3
	minHandshakeInterval = 350 * time.Millisecond
	maxHandshakeInterval = 2 * time.Second
	refusalRetryInterval = 5 * time.Second

	// gatewayTimeout ends a session that confirms nothing while the local link works.
	// A response may already have waited 1.2 s in the gateway's scheduler, and the sum must stay below 10 s.
	gatewayTimeout = 8500 * time.Millisecond
	// gatewayOutageTimeout does the same from the start of the outage. A busy session notices
	// an outage within 1.5 s, and its responses are the ones that have waited longest.
	gatewayOutageTimeout = 6500 * time.Millisecond
	// sessionTimeout ends a session whatever the cause of its silence. It exceeds
	// a 60 s outage by a keepalive interval and the time to notice the link's return.
	sessionTimeout = 65 * time.Second
	// suspendDelay is the time without flows after which a sender sends nothing.
	suspendDelay = 5 * time.Minute
)

// destination is the sender's session and relay window for one gateway.
type destination struct {
	sender  *Sender
	gateway *identity.GatewayEntry
	window  *window.Window
	session *transport.Session

	initiator    *handshake.Initiator
	handshakeTag wire.SessionID
	handshakeAt  machine.Time
	// handshakeSince is the first transmission of the unanswered handshake, or zero.
	handshakeSince    machine.Time
	handshakeInterval time.Duration
	// refusal is the gateway's answer to the last handshake.
	refusal wire.Reason

	// localLinkAt is the first sign of a working local link in the current outage, or zero.
	localLinkAt machine.Time
	usedAt      machine.Time
	// isDraining is set while the gateway takes no new users, or after the manifest has dropped it.
	isDraining   bool
	isSuspended  bool
	hasConnected bool
	// isAdvancing suppresses wake requests, because advance computes the next deadline anyway.
	isAdvancing bool
}

func newDestination(sender *Sender, gateway *identity.GatewayEntry) *destination {
	return &destination{sender: sender, gateway: gateway, window: window.New(sender.windowConfig, gateway.ID)}
}

func (d *destination) getFlowCount() int {
	if d.session == nil {
		return 0
	}
	return d.session.GetFlowCount()
}

func (d *destination) isPreferable() bool { return !d.isDraining && d.window.IsDelivering() }

func (d *destination) hasFailed(now machine.Time) bool {
	if d.hasConnected || d.refusal != wire.ReasonNone {
		return d.window.GetRescueDuration(now) > d.getFailoverDelay(now) && (d.session == nil || d.localLinkAt != 0)
	}
	return d.window.GetRescueDuration(now) > max(connectDelay, window.ConnectRoundTripCount*d.sender.signalRTT.Get(now))
}

// needsEarlyFailover reports an outage at a round-trip time that allows neither failoverDelay nor a test of the local link.
func (d *destination) needsEarlyFailover(now machine.Time) bool {
	if d.session == nil || d.session.GetOutageStart() == 0 || now < d.session.GetOutageStart() {
		return false
	}
	rtt := max(d.session.GetMinRTT(), d.session.GetCongestedRTT(now), d.sender.signalRTT.Get(now))
	return rtt > slowLinkRTT && rtt <= maxFailoverRTT
}

// getFailoverDelay backs off only at a round-trip time at which no failover can finish within the promised 10 s.
func (d *destination) getFailoverDelay(now machine.Time) time.Duration {
	if rtt := d.sender.signalRTT.Get(now); rtt > maxFailoverRTT {
		return window.ConnectRoundTripCount / 2 * rtt
	}
	return failoverDelay
}

// getExpectedRTT estimates the round trip to the gateway, which has twice the hops of a signal's.
func (d *destination) getExpectedRTT(now machine.Time) time.Duration {
	return 2 * d.sender.signalRTT.Get(now)
}

func (d *destination) isHandshakeOverdue(now machine.Time, timeout time.Duration) bool {
	return now.Sub(cmp.Or(d.handshakeSince, now)) > max(timeout, 2*d.getExpectedRTT(now))
}

func (d *destination) markUsed(now machine.Time) {
	if d.getFlowCount() > 0 && now.Sub(d.session.GetLastReceiveTime()) > sessionTimeout {
		// The process was paused, and a transmitted open could not move to the next session.
		d.session.Close(now, wire.ReasonSessionLost, true)
	}
	if d.isSuspended {
		d.isSuspended, d.hasConnected = false, false
		d.window.SetSuspended(now, false)
	}
	d.usedAt = now
}

func (d *destination) advance(now machine.Time) machine.Time {
	if d.getFlowCount() > 0 {
		d.usedAt = now
	} else if now.Sub(d.usedAt) >= suspendDelay {
		d.isSuspended = true
		d.window.SetSuspended(now, true)
	}
	if d.isSuspended {
		return machine.Never
	}
	d.isAdvancing = true
	defer func() { d.isAdvancing = false }()
	d.window.Advance(now)
	deadline := machine.Never
	if d.session != nil {
		deadline = min(d.checkTimeouts(now), d.session.Advance(now), d.window.TestLink(now))
		if reason := d.session.GetCloseReason(); reason != wire.ReasonNone {
			d.sender.config.Logger.Warn("session ended", "gateway", d.gateway.Name, "reason", reason.String())
			d.session, d.isDraining = nil, false
			d.window.SetSession(now, nil)
		}
	}
	if d.session == nil {
		deadline = d.advanceHandshake(now)
	}
	return min(deadline, d.window.GetDeadline(now))
}

// checkTimeouts breaks flows when the gateway has confirmed nothing for too long.
// Any flow might have a push pending, unless the fault is the user's own link.
func (d *destination) checkTimeouts(now machine.Time) machine.Time {
	outageStart := d.session.GetOutageStart()
	if outageStart == 0 {
		d.localLinkAt = 0
		return machine.Never
	}
	confirmedAt := d.session.GetLastConfirmTime()
	if d.session.GetFlowCount() == 0 {
		confirmedAt = outageStart
	}
	deadline := confirmedAt.Add(gatewayTimeout)
	if d.localLinkAt != 0 {
		deadline = min(deadline, max(outageStart.Add(gatewayOutageTimeout), d.localLinkAt.Add(transport.RecoveryDelay)))
	}
	if now < deadline {
		return deadline
	}
	d.session.FailIncompleteFlows(now, wire.ReasonStalled)
	deadline = confirmedAt.Add(sessionTimeout)
	if d.localLinkAt != 0 {
		deadline = d.localLinkAt.Add(transport.RecoveryDelay)
	}
	if now >= deadline || d.window.HasRunOut() {
		d.session.Close(now, wire.ReasonGatewayUnreachable, false)
	}
	return deadline
}

func (d *destination) recordLocalLink(now machine.Time) {
	if d.session == nil {
		return
	}
	d.session.RecordLocalLink(now)
	if d.localLinkAt == 0 && d.session.GetOutageStart() != 0 {
		d.localLinkAt = now
	}
}

func (d *destination) advanceHandshake(now machine.Time) machine.Time {
	if now < d.handshakeAt {
		return d.handshakeAt
	}
	config := &d.sender.windowConfig
	if d.initiator == nil {
		initiator, err := handshake.NewInitiator(d.sender.config.Credential, d.gateway.ExchangeKey, config.Entropy)
		if err != nil {
			d.sender.config.Logger.Error("cannot start a handshake", "gateway", d.gateway.Name, "error", err)
			d.handshakeAt = now.Add(refusalRetryInterval)
			return d.handshakeAt
		}
		d.initiator, d.handshakeTag, d.handshakeInterval = initiator, wire.SessionID(config.Random.Uint32()), minHandshakeInterval
	}
	if d.window.SendHandshake(now, d.handshakeTag, d.initiator.GetRequest(), handshakeCopyCount) == 0 {
		return machine.Never
	}
	d.handshakeAt, d.handshakeSince = now.Add(max(d.handshakeInterval, d.getExpectedRTT(now))), cmp.Or(d.handshakeSince, now)
	d.handshakeInterval = min(d.handshakeInterval*3/2, maxHandshakeInterval)
	return d.handshakeAt
}

// handleForwarded processes an end-to-end datagram and reports whether it was meant for this destination.
func (d *destination) handleForwarded(now machine.Time, source netip.AddrPort, route wire.Route, datagram []byte) bool {
	switch {
	case route.Type == wire.TypeHandshakeResponse:
		return route.Session == d.handshakeTag && (d.initiator == nil || d.finishHandshake(now, datagram[wire.RouteSize:]))
	case d.session == nil || route.Session != d.session.ID:
		return false
	case route.Type == wire.TypeData:
		d.session.HandlePacket(now, source, route, datagram)
		return true
	case route.Type == wire.TypeStatelessReset && wire.VerifyStatelessReset(datagram, route.Session, d.gateway.SigningKey, d.session.IsOutstanding):
		d.session.Close(now, wire.ReasonSessionLost, false)
		return true
	default:
		return false
	}
}

func (d *destination) finishHandshake(now machine.Time, response []byte) bool {
	outcome, err := d.initiator.Finish(response)
	if err != nil {
		return false
	}
	d.initiator.Erase()
	sender := d.sender
	if outcome.Reason != wire.ReasonNone && outcome.Reason != d.refusal {
		sender.config.Logger.Error("gateway refused the session", "gateway", d.gateway.Name, "reason", outcome.Reason.String(),
			"local_protocol_version", wire.ProtocolVersion, "gateway_protocol_version", outcome.PeerVersion)
	}
	d.initiator, d.refusal, d.handshakeAt, d.handshakeSince = nil, outcome.Reason, 0, 0
	if outcome.Reason != wire.ReasonNone {
		d.handshakeAt = now.Add(refusalRetryInterval)
		return true
	}
	d.session = transport.NewSession(now, transport.Config{
		ID: outcome.Session, SendKey: new(outcome.Keys.Send), ReceiveKey: new(outcome.Keys.Receive), Host: sender.host,
		Resources: sender.config.Resources, Counters: &sender.counters.Transport, Random: sender.windowConfig.Random, Owner: d,
	})
	d.session.SetInitialRTT(d.getExpectedRTT(now))
	d.hasConnected = true
	d.window.SetSession(now, d.session)
	sender.config.Logger.Info("session established", "gateway", d.gateway.Name)
	return true
}

func (d *destination) close(now machine.Time) {
	if d.session != nil {
		d.session.Close(now, wire.ReasonShutdown, true)
		d.session.Advance(now)
		d.window.SetSession(now, nil)
	}
	d.window.SetSuspended(now, true)
}

// Wake implements transport.Owner.
func (d *destination) Wake() {
	if !d.isAdvancing {
		d.sender.host.Wake()
	}
}

// HandleMessage implements transport.Owner.
func (d *destination) HandleMessage(now machine.Time, message wire.Message) {
	if message.Kind == wire.MessageRedirect {
		manifest, target := d.sender.config.Manifest, wire.GatewayID(message.Subject)
		if !d.isDraining && (len(manifest.Gateways) == 1 || target != 0 && manifest.FindGateway(target) == nil) {
			d.window.RefreshManifest(now)
		}
		if target == 0 {
			d.isDraining = true
		} else {
			d.sender.startMove(now, d, target, time.Duration(min(message.Value, maxHoldDownSeconds))*time.Second)
		}
	}
	d.window.HandleMessage(now, message)
}

// HandlePathFailed implements transport.Owner.
func (d *destination) HandlePathFailed(now machine.Time, path *transport.Path) {
	d.window.HandlePathFailed(now, path)
}
