package browsertls

import (
	"context"
	"crypto/x509"
	"net"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/identity"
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
}

// DialTCP implements fallback.Dialer. timeout applies to the connection and to the handshake, each.
func (d *RelayDialer) DialTCP(address netip.AddrPort, _ netip.Addr, timeout time.Duration, done func(machine.Time, machine.Socket, error)) (cancel func()) {
	attempt := &relayAttempt{RelayDialer: d, relay: d.GetKey(address), timeout: timeout, done: done}
	ctx, stop := context.WithTimeout(d.Context, timeout)
	go func() {
		defer stop()
		connection, err := d.Dial(ctx, "tcp", address.String())
		if !d.Loop.Call(func(now machine.Time) { attempt.startHandshake(now, connection, err) }) && err == nil {
			_ = connection.Close() // It has carried no data.
		}
	}()
	return func() {
		stop()
		attempt.cancel()
	}
}

// relayAttempt is the state of one DialTCP call. Only the loop uses it.
type relayAttempt struct {
	*RelayDialer
	relay   wire.PublicKey
	timeout time.Duration
	// done is nil once the attempt is canceled, and socket is set during the handshake.
	done   func(machine.Time, machine.Socket, error)
	socket *tlssocket.Socket
}

func (a *relayAttempt) cancel() {
	if a.socket != nil {
		a.socket.Reset()
	}
	a.done, a.socket = nil, nil
}

func (a *relayAttempt) startHandshake(now machine.Time, connection net.Conn, err error) {
	var adopted machine.Socket
	if proxied, isTunnel := connection.(tunnel); isTunnel {
		adopted, err = a.Loop.AdoptTCP(proxied.TCPConn)
	} else if err == nil {
		adopted, err = a.Loop.AdoptTCP(connection.(*net.TCPConn))
	}
	switch {
	case a.done == nil && err == nil:
		adopted.Reset()
	case a.done == nil:
	case err != nil:
		a.done(now, nil, err)
	default:
		handshake := func(transport net.Conn) (net.Conn, error) {
			return runRelayHandshake(context.Background(), transport, a.relay, tlssocket.PurposeFrames)
		}
		a.socket = tlssocket.Start(a.Context, a.Loop, adopted, a.timeout, handshake, func(now machine.Time, err error) {
			socket := a.socket
			a.socket = nil
			if a.recordHandshake(connection, err); err != nil {
				socket.Reset()
				a.done(now, nil, err)
				return
			}
			a.done(now, socket, nil)
		})
	}
}

// DialRelayForContact returns a connection on which relay carries a first contact. It is closed when ctx ends.
func (d *Dialer) DialRelayForContact(ctx context.Context, relay identity.ListedRelay) (net.Conn, error) {
	socket, err := d.Dial(ctx, "tcp", relay.Address.String())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	stream, err := runRelayHandshake(ctx, socket, relay.Key, tlssocket.PurposeContact)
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
