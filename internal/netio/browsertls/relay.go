package browsertls

import (
	"context"
	"crypto/x509"
	"net"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/netio/tlssocket"
	"lirra.example/lirra/internal/wire"
)

// RelayDialer is the fallback.Dialer of a sender. Its sockets have finished their TLS handshakes.
type RelayDialer struct {
	*Dialer
	// Context ends all attempts.
	Context context.Context
	Loop    *netio.Loop
	// GetKey returns the public key of the relay at an address. It is called on the loop.
	GetKey func(netip.AddrPort) wire.PublicKey

	handshakes handshakeWindow
}

// DialTCP implements fallback.Dialer. timeout applies to the connect, to the wait for other handshakes, and to the handshake, each.
func (d *RelayDialer) DialTCP(address netip.AddrPort, _ netip.Addr, timeout time.Duration, done func(machine.Time, machine.Socket, error)) (cancel func()) {
	attempt := &relayAttempt{RelayDialer: d, relay: d.GetKey(address), timeout: timeout, done: done}
	ctx, stop := context.WithCancel(d.Context)
	go func() {
		defer stop()
		err := attempt.connect(ctx, address)
		if !d.Loop.Call(func(now machine.Time) { attempt.startHandshake(now, err) }) && err == nil {
			_ = attempt.connection.Close() // It has carried no data.
			attempt.finish(false)
		}
	}()
	return func() {
		stop()
		attempt.cancel()
	}
}

// relayAttempt is the state of one DialTCP call.
type relayAttempt struct {
	*RelayDialer
	relay   wire.PublicKey
	timeout time.Duration
	// connect sets connection, and finish, which releases its slot in the handshakeWindow.
	connection net.Conn
	finish     func(hasSucceeded bool)
	// done is nil once the attempt is canceled, and socket is set during the handshake. Only the loop uses them.
	done   func(machine.Time, machine.Socket, error)
	socket *tlssocket.Socket
}

// connect takes a slot only after the TCP connect, so relays that have exited delay no other.
func (a *relayAttempt) connect(ctx context.Context, address netip.AddrPort) (err error) {
	startTime := time.Now()
	dialContext, stopDial := context.WithTimeout(ctx, a.timeout)
	defer stopDial()
	if a.connection, err = a.Dial(dialContext, "tcp", address.String()); err != nil {
		return err
	}
	waitContext, stopWait := context.WithTimeout(ctx, a.timeout)
	defer stopWait()
	if a.finish, err = a.handshakes.acquireSlot(waitContext, time.Since(startTime)); err != nil {
		_ = a.connection.Close() // It has carried no data.
	}
	return err
}

func (a *relayAttempt) cancel() {
	if a.socket != nil {
		a.socket.Reset()
	}
	a.done, a.socket = nil, nil
}

func (a *relayAttempt) startHandshake(now machine.Time, err error) {
	var adopted machine.Socket
	if err == nil {
		if adopted, err = a.Loop.AdoptTCP(getTCPConn(a.connection)); err != nil || a.done == nil {
			a.finish(false)
		}
	}
	switch {
	case a.done == nil && err == nil:
		adopted.Reset()
	case a.done == nil:
	case err != nil:
		a.done(now, nil, err)
	default:
		a.socket = tlssocket.Start(a.Context, a.Loop, adopted, a.timeout, a.runHandshake, a.handleHandshake)
	}
}

func (a *relayAttempt) runHandshake(transport net.Conn) (net.Conn, error) {
	stream, err := runRelayHandshake(context.Background(), transport, a.relay, tlssocket.PurposeFrames)
	a.finish(err == nil)
	return stream, err
}

func (a *relayAttempt) handleHandshake(now machine.Time, err error) {
	socket := a.socket
	a.socket = nil
	if a.recordHandshake(a.connection, err); err != nil {
		socket.Reset()
		a.done(now, nil, err)
		return
	}
	a.done(now, socket, nil)
}

// StartRelayContact returns the stream on which the relay at the other end of socket, a result of Dial, carries a first contact.
func (d *Dialer) StartRelayContact(ctx context.Context, socket net.Conn, relay wire.PublicKey) (net.Conn, error) {
	stream, err := runRelayHandshake(ctx, socket, relay, tlssocket.PurposeContact)
	d.recordHandshake(socket, err)
	return stream, err
}

// runRelayHandshake accepts any certificate. A relay is not trusted, and the proof is of no use on another connection.
func runRelayHandshake(ctx context.Context, transport net.Conn, relay wire.PublicKey, purpose tlssocket.Purpose) (net.Conn, error) {
	stream, err := runPinnedHandshake(ctx, transport, func(*x509.Certificate) error { return nil })
	if err != nil {
		return nil, err
	}
	state := stream.ConnectionState()
	preface, err := tlssocket.BuildPreface(relay, state.ExportKeyingMaterial, purpose)
	if err == nil {
		_, err = stream.Write(preface)
	}
	return stream, err
}
