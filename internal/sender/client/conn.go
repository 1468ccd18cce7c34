package client

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/wire"
)

const (
	deliveryPollInterval = 10 * time.Millisecond
	// orphanTimeout limits how long the flow of a closed Conn waits for the origin's EOF.
	orphanTimeout = time.Minute
)

// Conn is a flow as a net.Conn. Read returns io.EOF only after the origin's last
// byte. If the flow breaks, Read and Write return a *FlowError.
type Conn struct {
	*netio.PipeConn
	flow         *Flow
	writtenBytes atomic.Int64
}

// Write queues data. Its success does not imply delivery: see WaitForDelivery.
func (c *Conn) Write(data []byte) (int, error) {
	count, err := c.PipeConn.Write(data)
	c.writtenBytes.Add(int64(count))
	return count, err
}

// Close returns at once, and the written bytes continue to the origin. As with
// TCP, closing with unread bytes, or receiving more, resets the flow.
func (c *Conn) Close() error {
	err := c.PipeConn.Close()
	if err == nil {
		c.flow.loop.Post(c.startOrphanTimer)
	}
	return err
}

func (c *Conn) startOrphanTimer(machine.Time) {
	flow := c.flow
	if flow.isClosed() {
		return
	}
	flow.cancelOrphanTimer = flow.loop.Schedule(orphanTimeout, func(now machine.Time) {
		if int64(flow.transport.GetDeliveredOffset()) < c.writtenBytes.Load() {
			c.startOrphanTimer(now)
		} else {
			flow.transport.Abort(now)
		}
	})
}

// GetDeliveredOffset returns how many written bytes the origin's TCP has acknowledged.
func (c *Conn) GetDeliveredOffset() int64 {
	var offset wire.Offset
	if !c.flow.loop.Call(func(machine.Time) { offset = c.flow.transport.GetDeliveredOffset() }) && c.flow.isClosed() {
		offset = c.flow.result.DeliveredOffset
	}
	return int64(offset)
}

// WaitForDelivery returns nil once the origin's TCP has acknowledged every byte
// written before the call. Otherwise it returns a *FlowError or ctx's error.
func (c *Conn) WaitForDelivery(ctx context.Context) error {
	writtenBytes := c.writtenBytes.Load()
	for ticks := time.Tick(deliveryPollInterval); c.GetDeliveredOffset() < writtenBytes; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return ctx.Err()
		case <-c.flow.closed:
			if int64(c.flow.result.DeliveredOffset) < writtenBytes {
				return c.flow.getError()
			}
		}
	}
	return nil
}

// WaitForEnd returns nil once both directions have ended with EOF and are delivered
// in full. Otherwise it returns a *FlowError or ctx's error.
func (c *Conn) WaitForEnd(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-c.flow.closed:
		return c.flow.getError()
	}
}

// RemoteAddr returns the dialed address. A name stays unresolved.
func (c *Conn) RemoteAddr() net.Addr { return targetAddress(c.flow.target.String()) }

type targetAddress string

func (targetAddress) Network() string  { return "tcp" }
func (a targetAddress) String() string { return string(a) }
