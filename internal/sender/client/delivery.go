package client

import (
	"cmp"
	"context"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// originCloseTimeout is how long a shutdown waits for origins that have every byte and EOF to close
// too. On some systems a reset destroys the bytes that the origin has received but not read.
const originCloseTimeout = 500 * time.Millisecond

// deliveryTracker follows the written bytes of all Conns until their flows end.
type deliveryTracker struct {
	conns      map[*Conn]struct{}
	isStopping bool
	// firstLoss is the error of the first Conn that ended with written bytes or a written EOF undelivered.
	firstLoss error
}

// addConn reports whether new flows are permitted.
func (t *deliveryTracker) addConn(conn *Conn) bool {
	if t.conns == nil {
		t.conns = map[*Conn]struct{}{}
	}
	t.conns[conn] = struct{}{}
	return !t.isStopping
}

func (t *deliveryTracker) removeConn(conn *Conn, wasPending bool) {
	delete(t.conns, conn)
	// An EOF that an origin's own reset prevents is no loss.
	if result := conn.result; result.HasLostBytes || result.IsBroken() && wasPending && !conn.isAborted.Load() {
		t.firstLoss = cmp.Or(t.firstLoss, convertResult(result))
	}
}

// isDeliveryPending reports, on the loop, whether the origin lacks written bytes, the rest of a Write in progress, or a written EOF.
func (c *Conn) isDeliveryPending() bool {
	return c.target.Network != wire.NetworkUDP && c.IsWriting() || c.hasUnconfirmedBytes(c.flow.GetDeliveredOffset()) || c.isClosing() && !c.flow.IsFinishDelivered()
}

func (c *Conn) isClosing() bool { return c.target.Network != wire.NetworkUDP && c.hasWrittenEOF.Load() }

// waitWhileAnyConn returns nil once condition, which runs on the loop, holds for no Conn.
func (o *Opener) waitWhileAnyConn(ctx context.Context, condition func(*Conn) bool) error {
	for delay := time.Millisecond; ; delay = min(2*delay, deliveryPollInterval) {
		holds := false
		o.loop.Call(func(machine.Time) {
			for conn := range o.deliveries.conns {
				holds = holds || condition(conn)
			}
		})
		if !holds {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(delay):
		}
	}
}

// Shutdown refuses new Conns, waits until ctx ends or the origins have every byte and EOF that
// was written to a Conn, and calls Close. It returns a *FlowError unless all of those were delivered.
func (c *Client) Shutdown(ctx context.Context) error {
	c.loop.Call(func(machine.Time) { c.deliveries.isStopping = true })
	_ = c.waitWhileAnyConn(ctx, (*Conn).isDeliveryPending)
	closeContext, cancel := context.WithTimeout(ctx, originCloseTimeout)
	defer cancel()
	_ = c.waitWhileAnyConn(closeContext, (*Conn).isClosing)
	closeError := c.Close()
	return cmp.Or(closeError, c.deliveries.firstLoss)
}
