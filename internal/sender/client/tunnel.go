package client

import (
	"errors"
	"net"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// DiscardTimeout is the time for which a refused application may keep sending. Closing a
// socket with unread bytes sends a reset, which on some systems destroys the reply.
const DiscardTimeout = time.Second

// Tunnel describes a flow whose local end is an application's TCP connection.
type Tunnel struct {
	Conn   *net.TCPConn
	Target wire.Target
	// EarlyData holds the bytes of the stream that have been read from Conn with a proxy request. They travel with the open.
	EarlyData []byte
	// EncodeReply returns the proxy's reply for the outcome of the open, which is nil
	// or the *FlowError of a refusal. Without it, Conn is read at once, and a refusal resets Conn.
	EncodeReply func(outcome error) []byte
	// AllowsEarlyReply is sender.IsTLSTarget for a proxy request.
	AllowsEarlyReply bool
	// Release is called once, when Conn's descriptor is closed.
	Release func()
}

// OpenTunnel hands tunnel.Conn to the loop and returns, so the flow needs no goroutine.
// The flow is opened only once the loop has the socket, so no success precedes that resource.
func (o *Opener) OpenTunnel(tunnel Tunnel) {
	o.adoptConn(tunnel.Conn, func(now machine.Time, socket machine.Socket) {
		observer := &tunnelObserver{opener: o, encodeReply: tunnel.EncodeReply, release: tunnel.Release}
		flow := o.openFlow(now, "", tunnel.Target, observer)
		if observer.flow = flow; tunnel.EncodeReply == nil {
			flow.Attach(now, socket)
		} else {
			observer.socket = socket
			if flow.SetEarlyData(tunnel.EarlyData); tunnel.AllowsEarlyReply {
				flow.AllowEarlyReply()
			}
		}
	}, tunnel.Release)
}

// adoptConn either calls handleSocket on the loop, or resets conn and calls handleFailure.
func (o *Opener) adoptConn(conn *net.TCPConn, handleSocket func(machine.Time, machine.Socket), handleFailure func()) {
	isPosted := o.loop.Post(func(now machine.Time) {
		if socket, err := o.loop.AdoptTCP(conn); err != nil {
			o.logger.Warn("connection refused for lack of resources", "error", err)
			handleFailure()
		} else {
			handleSocket(now, socket)
		}
	})
	if !isPosted {
		_ = conn.SetLinger(0)
		_ = conn.Close()
		handleFailure()
	}
}

type tunnelObserver struct {
	opener *Opener
	flow   flowHandle
	// socket is nil once the flow owns it.
	socket      machine.Socket
	encodeReply func(error) []byte
	release     func()
}

// sendReply reports whether the socket took the whole reply, for which its empty buffer has room.
func (t *tunnelObserver) sendReply(outcome error) bool {
	reply := t.encodeReply(outcome)
	count, err := t.socket.Write([][]byte{reply})
	return err == nil && count == len(reply)
}

func (t *tunnelObserver) HandleFlowOpened(now machine.Time, _ *flows.Flow) {
	if t.socket == nil {
		return
	}
	socket, isReplied := t.socket, t.sendReply(nil)
	t.flow.Attach(now, socket)
	if t.socket = nil; !isReplied {
		// The flow itself handles a socket that has failed, and delivers the bytes before its FIN.
		if _, err := socket.GetUnacknowledgedBytes(); err == nil {
			t.flow.Fail(now, wire.ReasonConnectionReset)
		}
	}
}

func (t *tunnelObserver) HandleFlowClosed(_ machine.Time, result flows.Result) {
	t.opener.logResult(result)
	switch {
	case t.socket == nil:
		t.release()
	case result.IsRefused && t.encodeReply != nil && t.sendReply(convertResult(result)) && t.socket.CloseWrite() == nil:
		discarder := &inputDiscarder{socket: t.socket, release: t.release}
		discarder.cancelTimer = t.opener.loop.Schedule(DiscardTimeout, discarder.closeSocket)
		t.socket.SetHandler(discarder)
	default:
		t.socket.Reset()
		t.release()
	}
}

// inputDiscarder closes a refused application's socket at its EOF, or after DiscardTimeout.
type inputDiscarder struct {
	socket               machine.Socket
	release, cancelTimer func()
}

func (d *inputDiscarder) HandleSocketEvents(now machine.Time, _ machine.SocketEvents) {
	// An application that never stops sending must not occupy the loop.
	const readSize, maxReadCount = 4 << 10, 256
	buffers := [][]byte{make([]byte, readSize)}
	for range maxReadCount {
		if _, err := d.socket.Read(buffers); errors.Is(err, machine.ErrWouldBlock) {
			return
		} else if err != nil {
			d.cancelTimer()
			d.closeSocket(now)
			return
		}
	}
}

func (d *inputDiscarder) closeSocket(machine.Time) {
	d.socket.Close()
	d.release()
}
