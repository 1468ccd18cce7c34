package sender

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender/window"
	"lirra.example/lirra/internal/wire"
)

const (
	// minConnectTimeout is the least time that a gateway gets for its first delivering relay.
	minConnectTimeout = 3 * time.Second
	// failoverBound is the time within which new flows must reach another gateway.
	failoverBound = 10 * time.Second
	// Above maxFailoverRTT it is shorter than a failover: two round trips to notice an outage, two for an attach, a handshake and a probe.
	// A queue then explains an outage as well as a dead gateway does, and a second session would lengthen it.
	maxFailoverRTT = failoverBound / 6
	// idleFailoverSpread bounds the random delay of a failover for which no open waits. It
	// spreads a cell's users over the time before their broken flows are opened again.
	idleFailoverSpread = 5 * time.Second
)

func (s *Sender) getConnectTimeout(now machine.Time) time.Duration {
	return max(minConnectTimeout, window.ConnectRoundTripCount*s.signalRTT.Get(now))
}

// isDelivering reports whether c, which may be nil, can transmit an open now.
func (c *gatewayConnection) isDelivering() bool {
	return c != nil && !c.isUnlisted && c.window.IsDelivering()
}

// isLeaving reports whether the gateway should get no new flows, even if it delivers.
func (c *gatewayConnection) isLeaving() bool {
	return c.isDraining || c.isUnlisted || c.refusal != wire.ReasonNone
}

func (c *gatewayConnection) isReady() bool { return c.isDelivering() && !c.isLeaving() }

func (c *gatewayConnection) isInOutage() bool {
	return c.session != nil && c.session.GetOutageStart() != 0
}

// isSlowToConnect reports whether a directory should be asked if the gateway is still alive.
func (c *gatewayConnection) isSlowToConnect(now machine.Time) bool {
	return !c.isInOutage() && c.window.GetReconnectDuration(now) >= c.sender.getConnectTimeout(now)/2
}

// hasFailed reports whether the gateway is leaving, has been in an outage for outageDelay, or has not connected in time.
func (c *gatewayConnection) hasFailed(now machine.Time, outageDelay time.Duration) bool {
	if c.isLeaving() {
		return true
	}
	if c.isInOutage() {
		if c.sender.signalRTT.Get(now) > maxFailoverRTT {
			outageDelay += c.sender.getConnectTimeout(now) / 2
		}
		return now.Sub(c.session.GetOutageStart()) >= outageDelay
	}
	if c.hasLostSession && c.session == nil {
		return c.window.GetReconnectDuration(now) > minConnectTimeout
	}
	if c.isResuming && c.session != nil {
		// An open waits for one connect timeout, of which the standby needs half. An existing session needs no handshake.
		return c.window.GetReconnectDuration(now) > max(minConnectTimeout, c.sender.getConnectTimeout(now)/2)
	}
	return c.window.GetReconnectDuration(now) > c.sender.getConnectTimeout(now)
}

// getIdleFailoverDelay leaves time for a keepalive interval and for a failover that needs a directory. c must have a session.
func (c *gatewayConnection) getIdleFailoverDelay(now machine.Time) time.Duration {
	rtt := max(c.session.GetMinRTT(), c.sender.signalRTT.Get(now))
	return min(c.sender.idleFailoverDelay, max(failoverBound-minConnectTimeout-window.ConnectRoundTripCount*rtt, 0))
}
