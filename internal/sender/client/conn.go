package client

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

const (
	// MaxEarlyDataSize is the most early data that StartConn takes.
	MaxEarlyDataSize     = 16 << 10
	deliveryPollInterval = 10 * time.Millisecond
)

// Conn is a flow as a net.Conn. Read returns io.EOF only after the origin's last
// byte. If the flow is refused or breaks, Read and Write return a *FlowError.
type Conn struct {
	*netio.PipeConn
	opener                   *Opener
	target                   wire.Target
	opened, accepted, closed chan struct{}
	// result is valid once closed is closed.
	result                                 flows.Result
	hasWrittenEOF, hasOriginEOF, isAborted atomic.Bool

	// These fields are accessed only on the loop.
	flow       flowHandle
	socket     lingeringSocket
	isAttached bool
}

// StartConn opens a flow and returns its connection without waiting for the origin. earlyData, of at most
// MaxEarlyDataSize bytes, is the start of the stream. For TCP, it and further writes travel without waiting too.
func (o *Opener) StartConn(target wire.Target, earlyData []byte) *Conn {
	return o.startConn(target, connOptions{earlyData: earlyData, sendsEarly: target.Network == wire.NetworkTCP})
}

// StartCopiedConn is StartConn for a caller that copies another program's stream, whose EOF can wait behind a blocked Write.
func (o *Opener) StartCopiedConn(target wire.Target) *Conn {
	return o.startConn(target, connOptions{sendsEarly: true, mayHideFIN: true})
}

type connOptions struct {
	// region, unless it is empty, replaces the route of the target.
	region                 string
	earlyData              []byte
	sendsEarly, mayHideFIN bool
}

func (o *Opener) startConn(target wire.Target, options connOptions) *Conn {
	c := &Conn{opener: o, target: target, opened: make(chan struct{}), accepted: make(chan struct{}), closed: make(chan struct{})}
	c.socket.conn, c.socket.mayHideFIN = c, options.mayHideFIN
	c.socket.PipeSocket, c.PipeConn = netio.NewPipe(o.loop.Post)
	if len(options.earlyData) > 0 {
		_, _ = c.Write(options.earlyData) // A new pipe neither fails nor blocks.
	}
	isPosted := o.loop.Post(func(now machine.Time) {
		c.flow = o.openFlow(now, options.region, target, connObserver{c})
		if !o.deliveries.addConn(c) {
			c.flow.Fail(now, wire.ReasonShutdown)
		} else if options.sendsEarly {
			c.attachSocket(now)
		}
	})
	if !isPosted {
		c.setResult(flows.Result{Reason: wire.ReasonShutdown, IsRefused: true})
	}
	return c
}

func (c *Conn) attachSocket(now machine.Time) {
	if !c.isAttached {
		c.isAttached = true
		c.flow.Attach(now, &c.socket)
	}
}

func (c *Conn) setResult(result flows.Result) {
	if result.Reason != wire.ReasonNone {
		c.socket.SetError(convertResult(result))
		c.socket.Reset()
		// The pipe took bytes until that reset, also after the flow had judged its own end.
		result.HasLostBytes = result.HasLostBytes || c.hasUnconfirmedBytes(result.ReadOffset) && !c.isAborted.Load()
	} else if c.socket.hasUnreadInput {
		// The flow had already counted the input as delivered when Close discarded it.
		result.Reason = wire.ReasonConnectionReset
	}
	c.result = result
	close(c.closed)
}

type connObserver struct{ conn *Conn }

func (o connObserver) HandleFlowOpened(now machine.Time, _ *flows.Flow) {
	o.conn.attachSocket(now)
	close(o.conn.opened)
}

func (o connObserver) HandleFlowAccepted(machine.Time) { close(o.conn.accepted) }

func (o connObserver) HandleFlowClosed(_ machine.Time, result flows.Result) {
	c := o.conn
	c.opener.logResult(result)
	// setResult wakes the application, whose Close or Write in answer to the failure is no loss.
	wasPending := c.isDeliveryPending()
	c.setResult(result)
	c.opener.deliveries.removeConn(c, wasPending)
	c.socket.stopTimer()
}

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// WaitUntilAccepted returns nil once the origin has accepted. Otherwise it returns a *FlowError or ctx's error.
func (c *Conn) WaitUntilAccepted(ctx context.Context) error { return c.waitForEvent(ctx, c.accepted) }

// WaitUntilOpen is WaitUntilAccepted, except that fast open ends the wait earlier.
func (c *Conn) WaitUntilOpen(ctx context.Context) error { return c.waitForEvent(ctx, c.opened) }

func (c *Conn) waitForEvent(ctx context.Context, event chan struct{}) error {
	select {
	case <-event:
	case <-c.closed:
		if !isClosed(event) {
			return convertResult(c.result)
		}
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}

// CloseWrite sends EOF after the written bytes.
func (c *Conn) CloseWrite() error {
	c.hasWrittenEOF.Store(true)
	return c.PipeConn.CloseWrite()
}

// Close returns at once, and the written bytes continue to the origin. After their delivery,
// unread or further input resets the flow. If the flow has already broken with written
// bytes unconfirmed, Close returns its *FlowError.
func (c *Conn) Close() (err error) {
	c.hasWrittenEOF.Store(true)
	if !c.opener.loop.Call(func(machine.Time) { err = c.socket.closeConn() }) {
		err = c.PipeConn.Close()
	}
	if err == nil && isClosed(c.closed) && c.result.HasLostBytes {
		return convertResult(c.result)
	}
	return err
}

// Abort closes the connection and resets the flow.
func (c *Conn) Abort() {
	c.isAborted.Store(true)
	c.opener.loop.Post(func(now machine.Time) { c.flow.Abort(now) })
	c.PipeConn.Abort()
}

// Fail resets the flow for a cause other than the application's request, so undelivered bytes count as lost.
func (c *Conn) Fail(reason wire.Reason) {
	c.opener.loop.Post(func(now machine.Time) { c.flow.Fail(now, reason) })
}

// ResetAfterDelivery is Close with unread input: the flow is reset once the written bytes and EOF are delivered.
func (c *Conn) ResetAfterDelivery() {
	_ = c.Close()
	c.PipeConn.Abort()
}

// HasOriginEOF reports whether Read will return all of the origin's bytes and io.EOF, however the flow ends.
func (c *Conn) HasOriginEOF() bool { return c.hasOriginEOF.Load() }

// HasWrittenEOF reports whether Close or CloseWrite has been called.
func (c *Conn) HasWrittenEOF() bool { return c.hasWrittenEOF.Load() }

// hasUnconfirmedBytes is false for datagrams, which have no delivered offset.
func (c *Conn) hasUnconfirmedBytes(deliveredOffset wire.Offset) bool {
	return c.target.Network != wire.NetworkUDP && int64(deliveredOffset) < c.GetWrittenOffset()
}

// GetDeliveredOffset returns how many written bytes the origin's TCP has acknowledged.
func (c *Conn) GetDeliveredOffset() int64 {
	var offset wire.Offset
	if !c.opener.loop.Call(func(machine.Time) { offset = c.flow.GetDeliveredOffset() }) && isClosed(c.closed) {
		offset = c.result.DeliveredOffset
	}
	return int64(offset)
}

// WaitForDelivery returns nil once the origin's TCP has acknowledged every byte
// written before the call. Otherwise it returns a *FlowError or ctx's error.
func (c *Conn) WaitForDelivery(ctx context.Context) error {
	writtenBytes := c.GetWrittenOffset()
	for ticks := time.Tick(deliveryPollInterval); c.GetDeliveredOffset() < writtenBytes; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return ctx.Err()
		case <-c.closed:
			if int64(c.result.DeliveredOffset) < writtenBytes {
				return convertResult(c.result)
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
	case <-c.closed:
		return convertResult(c.result)
	}
}

// IsBroken reports whether the flow has ended with a loss or a failure of the network.
func (c *Conn) IsBroken() bool { return isClosed(c.closed) && c.result.IsBroken() }

// LocalAddr returns 0.0.0.0:0, because callers expect a *net.TCPAddr although a flow has no local socket.
func (*Conn) LocalAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero} }

// RemoteAddr returns the dialed address: a *net.TCPAddr for an IP address. A name stays unresolved.
func (c *Conn) RemoteAddr() net.Addr {
	if address, err := netip.ParseAddrPort(c.target.String()); err == nil {
		return net.TCPAddrFromAddrPort(address)
	}
	return targetAddress(c.target.String())
}

type targetAddress string

func (targetAddress) Network() string  { return "tcp" }
func (a targetAddress) String() string { return string(a) }
