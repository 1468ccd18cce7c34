package netio

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"lirra.example/lirra/internal/machine"
)

const (
	// acceptRetryDelay is the pause after accept fails for lack of descriptors or memory.
	acceptRetryDelay = 50 * time.Millisecond
	// Keepalive probes preserve an idle connection's firewall state, and end it after 60 s without an answer.
	keepaliveIdle     = 15 * time.Second
	keepaliveInterval = 5 * time.Second
	keepaliveCount    = 9
)

type acceptFunc = func(now machine.Time, socket machine.Socket, remote netip.AddrPort)

// ConfigureListener is the net.ListenConfig.Control function of a listener whose connections go to AdoptTCP.
func ConfigureListener(_, _ string, rawConn syscall.RawConn) error {
	return rawConn.Control(func(fd uintptr) { prepareHandshake(fd, minReceiveBuffer) })
}

// ListenWithSmallSegments returns a listener without keepalives whose connections, on Linux, cross a path MTU of 1,000 bytes.
func ListenWithSmallSegments(address netip.AddrPort) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: func(_, _ string, rawConn syscall.RawConn) error { return rawConn.Control(limitSegmentSize) }}
	config.SetMultipathTCP(false) // Older kernels have no TCP_MAXSEG for MPTCP.
	return config.Listen(context.Background(), "tcp", address.String())
}

// AdoptTCP moves conn to the loop. It takes ownership of conn, and resets it on failure.
func (l *Loop) AdoptTCP(conn *net.TCPConn) (machine.Socket, error) {
	socket, err := l.adoptConn(conn)
	if err != nil {
		return nil, fmt.Errorf("adopt TCP connection: %w", err)
	}
	return socket, nil
}

// DialTCP connects to address from source, or from any address if source is zero.
// It calls done once, later, on the loop. After a positive timeout the error is
// os.ErrDeadlineExceeded. No error contains an address. Calling cancel on the
// loop before done abandons the attempt, and done is then not called.
func (l *Loop) DialTCP(address netip.AddrPort, source netip.Addr, timeout time.Duration, done DialFunc) (cancel func()) {
	return l.dialTCP(address, source, timeout, nil, done)
}

// DialFunc receives the result of a dial.
type DialFunc = func(now machine.Time, socket machine.Socket, err error)

func (l *Loop) dialTCP(address netip.AddrPort, source netip.Addr, timeout time.Duration, record RecordSocketFunc, done DialFunc) (cancel func()) {
	dial := &tcpDial{loop: l, done: done}
	address = l.config.NAT64.translateDestination(address)
	if address, source = unmapAddress(address), source.Unmap(); source.IsUnspecified() {
		source = netip.Addr{}
	}
	var err error
	switch {
	case !address.IsValid():
		err = errors.New("connect: the address has no IP")
	case source.IsValid() && source.Is4() != address.Addr().Is4():
		err = os.NewSyscallError("bind", syscall.EAFNOSUPPORT)
	default:
		dial.abort, err = l.startConnect(address, source, record, dial.finish)
	}
	if err != nil {
		l.Post(func(machine.Time) { dial.finish(nil, err) })
	} else if timeout > 0 {
		dial.timer.Owner = func(machine.Time) { dial.finish(nil, os.ErrDeadlineExceeded) }
		l.timers.Schedule(&dial.timer, Now().Add(timeout))
	}
	return dial.cancel
}

// tcpDial is one pending DialTCP call.
type tcpDial struct {
	loop  *Loop
	timer timer
	// abort releases the connecting socket, if there is one.
	abort func()
	done  DialFunc
}

func (d *tcpDial) finish(socket machine.Socket, err error) {
	done := d.done
	if err == nil {
		d.abort = nil
	}
	d.cancel()
	if done != nil {
		done(d.loop.now, socket, err)
	} else if socket != nil {
		socket.Reset()
	}
}

func (d *tcpDial) cancel() {
	d.loop.timers.Cancel(&d.timer)
	if d.abort != nil {
		d.abort()
	}
	d.abort, d.done = nil, nil
}

// Listener accepts TCP connections on a Loop.
type Listener struct {
	localAddress  netip.AddrPort
	release       func()
	acceptPending func()
}

// AcceptPending accepts the connections in the kernel's queue now. The portable implementation does nothing.
func (l *Listener) AcceptPending() { l.acceptPending() }

// ListenTCP calls accept on the loop for each connection to address.
func (l *Loop) ListenTCP(address netip.AddrPort, accept func(now machine.Time, socket machine.Socket, remote netip.AddrPort)) (*Listener, error) {
	if !address.IsValid() {
		return nil, errors.New("listen on TCP: the address has no IP")
	}
	listener, err := l.startListener(unmapAddress(address), accept)
	if err != nil {
		return nil, fmt.Errorf("listen on TCP %s: %w", address, err)
	}
	return listener, nil
}

// GetLocalAddress returns the bound address.
func (l *Listener) GetLocalAddress() netip.AddrPort { return l.localAddress }

// Close stops accepting connections. Accepted sockets stay open.
func (l *Listener) Close() { l.release() }
