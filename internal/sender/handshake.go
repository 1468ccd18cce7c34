package sender

import (
	"cmp"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/handshake"
)

const (
	handshakeCopyCount   = 3
	minHandshakeInterval = 350 * time.Millisecond
	maxHandshakeInterval = 2 * time.Second
	refusalRetryInterval = 5 * time.Second
)

// getExpectedRTT estimates the round trip to the gateway, which has twice the hops of a signal's.
func (c *gatewayConnection) getExpectedRTT(now machine.Time) time.Duration {
	return 2 * c.sender.signalRTT.Get(now)
}

func (c *gatewayConnection) advanceHandshake(now machine.Time) machine.Time {
	if now < c.handshakeAt {
		return c.handshakeAt
	}
	config := &c.sender.windowConfig
	if c.initiator == nil {
		initiator, err := handshake.NewInitiator(c.sender.config.Credential, c.gateway.ExchangeKey, config.Entropy)
		if err != nil {
			c.sender.config.Logger.Error("cannot start a handshake", "gateway", c.gateway.Name, "error", err)
			c.handshakeAt = now.Add(refusalRetryInterval)
			return c.handshakeAt
		}
		c.initiator, c.handshakeTag, c.handshakeInterval = initiator, wire.SessionID(config.Random.Uint32()), minHandshakeInterval
	}
	if c.window.SendHandshake(now, c.handshakeTag, c.initiator.GetRequest(), handshakeCopyCount) == 0 {
		return machine.Never
	}
	c.handshakeAt, c.handshakeSince = now.Add(max(c.handshakeInterval, c.sender.signalRTT.Get(now)*5/4)), cmp.Or(c.handshakeSince, now)
	c.handshakeInterval = min(c.handshakeInterval*3/2, maxHandshakeInterval)
	return c.handshakeAt
}

func (c *gatewayConnection) handleHandshakeResponse(now machine.Time, source netip.AddrPort, response []byte) bool {
	if c.initiator != nil && !c.finishHandshake(now, response) {
		return false
	}
	if string(response) == c.handshakeResponse {
		c.window.RecordHandshakeResponse(now, source)
	}
	return true
}

func (c *gatewayConnection) finishHandshake(now machine.Time, response []byte) bool {
	outcome, err := c.initiator.Finish(response)
	if err != nil {
		return false
	}
	c.initiator.Erase()
	c.handshakeResponse, c.isArriving = string(response), false
	sender := c.sender
	if outcome.Reason != wire.ReasonNone && outcome.Reason != c.refusal {
		sender.config.Logger.Error("gateway refused the session", "gateway", c.gateway.Name, "reason", outcome.Reason.String(),
			"local_protocol_version", wire.ProtocolVersion, "gateway_protocol_version", outcome.PeerVersion)
	}
	rtt := min(c.getExpectedRTT(now), now.Sub(c.handshakeSince))
	c.initiator, c.refusal, c.handshakeAt, c.handshakeSince = nil, outcome.Reason, 0, 0
	if outcome.Reason != wire.ReasonNone {
		c.handshakeAt = now.Add(refusalRetryInterval)
		if outcome.RetryAfter > 0 {
			c.postponeHandshake(now, now.Add(outcome.RetryAfter))
		}
		return true
	}
	c.session = transport.NewSenderSession(now, transport.Config{
		ID: outcome.Session, SendKey: outcome.Keys.Cipher.NewSecret(outcome.Keys.Send), ReceiveKey: outcome.Keys.Cipher.NewSecret(outcome.Keys.Receive), Host: sender.host,
		Resources: sender.config.Resources, Counters: &sender.counters.Transport, Random: sender.windowConfig.Random, Owner: c,
	})
	c.requestOpenCredits(now)
	c.session.SetInitialRTT(rtt)
	c.restart = restartState{secret: handshake.DeriveRestartSecret(outcome.Keys.Cipher, &outcome.Keys.Send)}
	c.window.SetSession(now, c.session)
	sender.config.Logger.Info("session established", "gateway", c.gateway.Name)
	return true
}

func (c *gatewayConnection) requestOpenCredits(now machine.Time) {
	if c.sender.config.FastOpen != FastOpenOff {
		c.session.GetFlows().RequestOpenCredits(now)
	}
}

// scheduleArrival obeys a directory's start delay.
func (c *gatewayConnection) scheduleArrival(now machine.Time, startDelay time.Duration) {
	if c.isArriving = false; startDelay > 0 {
		c.postponeHandshake(now, now.Add(startDelay))
	}
}

// postponeHandshake obeys the retry time of a crowded cell. Until then the window holds no relay, and no exit asks a directory to replace the gateway.
func (c *gatewayConnection) postponeHandshake(now, retryAt machine.Time) {
	c.handshakeAt, c.retryAt = retryAt, retryAt
	c.window.SetSuspended(now, true)
	for _, e := range c.sender.exits {
		if e.active == c {
			e.assignment.requestAt = max(e.assignment.requestAt, retryAt.Add(c.sender.getConnectTimeout(now)))
		}
	}
}

// awaitsRetryTime reports whether the time of postponeHandshake lies ahead. At that time it resumes the window.
func (c *gatewayConnection) awaitsRetryTime(now machine.Time) bool {
	if c.retryAt != 0 && now >= c.retryAt {
		c.retryAt = 0
		c.window.SetSuspended(now, false)
	}
	return c.retryAt != 0
}
