// Package direct carries the flows that a user has routed around the network, over the machine's own connection.
package direct

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

const connectTimeout = 30 * time.Second

// Dialer opens direct flows. One event loop makes all calls, except those of Names.
type Dialer struct {
	Names Names

	loop     *netio.Loop
	system   net.Dialer
	flows    map[*Flow]struct{}
	isClosed bool
	// buffer holds bytes only during one copy.
	buffer [64 << 10]byte
}

// NewDialer returns a dialer whose sockets and name lookups are those of system.
func NewDialer(loop *netio.Loop, system net.Dialer) *Dialer {
	system.Timeout, system.KeepAliveConfig = connectTimeout, netio.GetKeepaliveConfig()
	return &Dialer{loop: loop, system: system, flows: map[*Flow]struct{}{}}
}

// Open starts a TCP or UDP flow. The observer's HandleFlowOpened gets nil instead of a transport flow.
func (d *Dialer) Open(target wire.Target, observer flows.Observer) *Flow {
	ctx, cancel := context.WithCancel(context.Background())
	f := &Flow{dialer: d, observer: observer, cancel: cancel, isUDP: target.Network == wire.NetworkUDP}
	f.application, f.origin = endpoint{flow: f, recordRead: f.alerts.RecordUpload}, endpoint{flow: f, recordRead: f.alerts.RecordDownload}
	d.flows[f] = struct{}{}
	switch {
	case d.isClosed:
		d.loop.Post(func(now machine.Time) { f.Fail(now, wire.ReasonShutdown) })
	case f.isUDP:
		socket, err := d.openUDP(ctx)
		d.loop.Post(func(now machine.Time) { f.handleDial(now, socket, err) })
	default:
		go d.dialTCP(ctx, f, target)
	}
	return f
}

func (d *Dialer) dialTCP(ctx context.Context, f *Flow, target wire.Target) {
	var conn net.Conn
	var err error
	if target.Host, err = d.Names.findHost(target.Host); err == nil {
		conn, err = d.system.DialContext(ctx, "tcp", target.String())
	}
	isPosted := d.loop.Post(func(now machine.Time) {
		var socket machine.Socket
		if err == nil {
			socket, err = d.loop.AdoptTCP(conn.(*net.TCPConn))
		}
		f.handleDial(now, socket, err)
	})
	if !isPosted && conn != nil {
		_ = conn.(*net.TCPConn).SetLinger(0)
		_ = conn.Close()
	}
}

// Close resets every flow. Later ones are refused.
func (d *Dialer) Close(now machine.Time) {
	d.isClosed = true
	for f := range d.flows {
		f.Fail(now, wire.ReasonShutdown)
	}
}

func classifyDialError(err error) wire.Reason {
	lookup, isLookup := errors.AsType[*net.DNSError](err)
	switch {
	case isLookup && lookup.IsNotFound:
		return wire.ReasonNameNotResolved
	case isLookup:
		return wire.ReasonResolverFailed
	case errors.Is(err, context.DeadlineExceeded):
		return wire.ReasonConnectTimeout
	case machine.HasErrno(err, syscall.EACCES, syscall.EPERM):
		return wire.ReasonHostUnreachable // The operator's policy is not the cause.
	default:
		return wire.ClassifySocketError(err)
	}
}
