package client

import (
	"context"
	"log/slog"
	"net"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

var discardLogger = slog.New(slog.DiscardHandler)

// Opener opens flows on a sender from any goroutine other than the sender's loop.
type Opener struct {
	loop   *netio.Loop
	sender *sender.Sender
	logger *slog.Logger
}

// NewOpener returns an Opener for a sender on loop. Close the sender before stopping the loop.
func NewOpener(loop *netio.Loop, sender *sender.Sender) *Opener {
	return &Opener{loop, sender, discardLogger}
}

// Open returns once the origin has accepted. Its error is a *FlowError or ctx's.
// The caller must then call one of the flow's AttachTCP, AttachConn and Abort.
func (o *Opener) Open(ctx context.Context, target wire.Target) (*Flow, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	flow := &Flow{loop: o.loop, logger: o.logger, target: target, opened: make(chan struct{}), closed: make(chan struct{})}
	if !o.loop.Post(func(now machine.Time) { flow.transport = o.sender.Open(now, target, flowObserver{flow}) }) {
		return nil, &FlowError{Reason: wire.ReasonShutdown}
	}
	select {
	case <-flow.opened:
	case <-flow.closed:
		if !flow.result.Opened {
			return nil, flow.getError()
		}
	case <-ctx.Done():
		flow.Abort()
		return nil, ctx.Err()
	}
	return flow, nil
}

// Dial opens a flow to target and returns it as a connection.
func (o *Opener) Dial(ctx context.Context, target wire.Target) (*Conn, error) {
	flow, err := o.Open(ctx, target)
	if err != nil {
		return nil, err
	}
	return flow.AttachConn(), nil
}

// DialContext is Dial with the signature of net.Dialer.DialContext. The only network is "tcp".
func (o *Opener) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if network != "tcp" {
		return nil, net.UnknownNetworkError(network)
	}
	target, err := wire.ParseTarget(address)
	if err != nil {
		return nil, err
	}
	conn, err := o.Dial(ctx, target)
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// Flow is an open flow that has no local end yet.
type Flow struct {
	loop           *netio.Loop
	logger         *slog.Logger
	target         wire.Target
	opened, closed chan struct{}
	// result is valid once closed is closed.
	result transport.FlowResult

	// These fields are accessed only on the loop.
	transport         *sender.Flow
	pipe              *netio.PipeSocket
	cancelOrphanTimer func()
}

type flowObserver struct{ flow *Flow }

func (o flowObserver) HandleFlowOpened(machine.Time, *transport.Flow) { close(o.flow.opened) }

func (o flowObserver) HandleFlowClosed(_ machine.Time, result transport.FlowResult) {
	flow := o.flow
	flow.result = result
	if result.Opened && result.Reason != wire.ReasonNone {
		// An application that has closed its socket can learn of the failure only here.
		level := slog.LevelWarn
		if result.Reason == wire.ReasonAborted || result.Reason == wire.ReasonConnectionReset {
			level = slog.LevelInfo
		}
		flow.logger.Log(context.Background(), level, "flow broken", "reason", result.Reason.String(), "delivered_bytes", uint64(result.DeliveredOffset))
	}
	if flow.pipe != nil {
		flow.pipe.SetError(flow.getError())
	}
	if flow.cancelOrphanTimer != nil {
		flow.cancelOrphanTimer()
	}
	close(flow.closed)
}

// getError returns nil unless the flow has ended with a failure.
func (f *Flow) getError() error {
	if f.result.Reason == wire.ReasonNone {
		return nil
	}
	return &FlowError{Reason: f.result.Reason, Opened: f.result.Opened, DeliveredOffset: int64(f.result.DeliveredOffset)}
}

func (f *Flow) isClosed() bool {
	select {
	case <-f.closed:
		return true
	default:
		return false
	}
}

// Abort resets the flow.
func (f *Flow) Abort() { f.loop.Post(func(now machine.Time) { f.transport.Abort(now) }) }

// AttachTCP makes conn the flow's local end. The loop takes ownership of conn, so
// the flow needs no goroutine. prefix holds the bytes already read from conn.
func (f *Flow) AttachTCP(conn *net.TCPConn, prefix []byte) {
	posted := f.loop.Post(func(now machine.Time) {
		socket, err := f.loop.AdoptTCP(conn)
		if err != nil {
			f.transport.Fail(now, wire.ReasonOverloaded)
			return
		}
		if len(prefix) > 0 {
			socket = &prefixedSocket{Socket: socket, loop: f.loop, prefix: prefix}
		}
		f.transport.Attach(now, socket)
	})
	if !posted {
		_ = conn.SetLinger(0)
		_ = conn.Close()
	}
}

// AttachConn makes a new Conn the flow's local end.
func (f *Flow) AttachConn() *Conn {
	socket, pipeConn := netio.NewPipe(f.loop.Post)
	posted := f.loop.Post(func(now machine.Time) {
		f.pipe = socket
		socket.SetError(f.getError())
		f.transport.Attach(now, socket)
	})
	if !posted {
		socket.SetError(&FlowError{Reason: wire.ReasonShutdown, Opened: true})
		socket.Reset()
	}
	return &Conn{PipeConn: pipeConn, flow: f}
}
