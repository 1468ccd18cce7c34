//go:build !linux || portable

package netio

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"lirra.example/lirra/internal/machine"
)

// postConn runs deliver on the loop with conn as a socket, or resets conn if the loop has stopped.
func (l *Loop) postConn(conn *net.TCPConn, deliver func(machine.Socket, error)) {
	_ = conn.SetLinger(0)
	if !l.Post(func(machine.Time) { deliver(l.adoptConn(conn)) }) {
		_ = conn.Close()
	}
}

// startConnect calls finish on the loop when the connection is established or has failed.
func (l *Loop) startConnect(address netip.AddrPort, source netip.Addr, _ RecordSocketFunc, finish func(machine.Socket, error)) (abort func(), err error) {
	if l.poller.isClosed() {
		return nil, net.ErrClosed
	}
	dialer := &net.Dialer{KeepAlive: -1, Control: l.configureDialedSocket}
	if source.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
	}
	l.poller.releasers[dialer] = func() { finish(nil, net.ErrClosed) }
	complete := func(socket machine.Socket, err error) {
		delete(l.poller.releasers, dialer)
		finish(socket, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		if conn, err := dialer.DialContext(ctx, "tcp", address.String()); err != nil {
			l.Post(func(machine.Time) { complete(nil, removeAddresses(err)) })
		} else {
			l.postConn(conn.(*net.TCPConn), complete)
		}
	}()
	return cancel, nil
}

func (l *Loop) startListener(address netip.AddrPort, accept acceptFunc) (*Listener, error) {
	if l.poller.isClosed() {
		return nil, net.ErrClosed
	}
	listener, err := net.ListenTCP(getNetworkName("tcp", address), net.TCPAddrFromAddrPort(address))
	if err != nil {
		return nil, removeAddresses(err)
	}
	release := func() {
		delete(l.poller.releasers, listener)
		_ = listener.Close()
	}
	l.poller.releasers[listener] = release
	go l.acceptConns(listener, accept)
	return &Listener{unmapAddress(listener.Addr().(*net.TCPAddr).AddrPort()), release, func() {}}, nil
}

func (l *Loop) acceptConns(listener *net.TCPListener, accept acceptFunc) {
	for {
		conn, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptRetryDelay)
			continue
		}
		remote := unmapAddress(conn.RemoteAddr().(*net.TCPAddr).AddrPort())
		l.postConn(conn, func(socket machine.Socket, err error) {
			if _, listening := l.poller.releasers[listener]; err == nil && listening {
				accept(l.now, socket, remote)
			} else if err == nil {
				socket.Reset()
			}
		})
	}
}

// configureDialedSocket is a net.Dialer.Control function. A linger time of zero makes close send a reset.
func (l *Loop) configureDialedSocket(network, address string, rawConn syscall.RawConn) error {
	var err error
	controlError := rawConn.Control(func(fd uintptr) {
		prepareHandshake(fd, initialReadWindow)
		err = applyZeroLinger(syscall.SetsockoptLinger, fd)
	})
	return errors.Join(controlError, err, l.protectConn(network, address, rawConn))
}

// applyZeroLinger is generic because a descriptor is an int on Unix and a Handle on Windows.
func applyZeroLinger[FD ~int | ~uintptr](setLinger func(FD, int, int, *syscall.Linger) error, fd uintptr) error {
	return setLinger(FD(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
}
