package sender

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// This file carries a connection's flows from one process of its gateway to the next (docs/gateway-restarts.md).

// restartDuration is the usual time from a gateway's announcement until its next process answers.
const restartDuration = 300 * time.Millisecond

// handleRestart postpones the handshake, because a lost one would put its relays in doubt. The random part spreads the cell's users.
func (c *gatewayConnection) handleRestart(now machine.Time, message wire.Message) {
	c.session.HandleRestart(now, message)
	c.handshakeAt = now.Add(restartDuration + time.Duration(c.sender.windowConfig.Random.Int64N(int64(restartDuration))))
}

// suspendFlows follows the end of the session with reason.
func (c *gatewayConnection) suspendFlows(now machine.Time, reason wire.Reason) {
	if reason == wire.ReasonRestarted {
		c.suspended, c.suspendedUntil = c.session.GetFlows(), now.Add(flows.WatermarkTimeout)
		c.window.ExpectRestart(now)
	}
}

// advanceSuspended serves the sockets and timers of the suspended flows, and returns their next deadline.
func (c *gatewayConnection) advanceSuspended(now machine.Time) machine.Time {
	if c.refusal == wire.ReasonUnauthorized || c.refusal == wire.ReasonVersionMismatch {
		c.breakSuspended(now, c.refusal)
	} else if now >= c.suspendedUntil {
		c.breakSuspended(now, wire.ReasonGatewayUnreachable)
	}
	if table := c.suspended; table != nil {
		table.Advance(now)
		return min(table.GetDeadline(now), c.suspendedUntil)
	}
	return machine.Never
}

func (c *gatewayConnection) breakSuspended(now machine.Time, reason wire.Reason) {
	if table := c.suspended; table != nil {
		c.suspended = nil
		table.FailAll(now, reason)
		table.ProcessEvents(now)
	}
}

// resumeFlows follows the start of the session association.
func (c *gatewayConnection) resumeFlows(now machine.Time, association wire.Association) {
	if table := c.suspended; table != nil {
		c.suspended = nil
		c.session.GetFlows().AdoptFlows(now, table, c.association)
	}
	c.association = association
}
