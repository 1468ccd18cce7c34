//go:build !portable

package netio

import (
	"cmp"
	"errors"
	"math"
	"net"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
)

const (
	// listenBacklog is an upper bound. The kernel limits it to net.core.somaxconn.
	listenBacklog      = 65535
	maxAcceptsPerEvent = 64
)

func (l *Loop) adoptConn(conn *net.TCPConn) (machine.Socket, error) {
	defer conn.Close()
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	var duplicate int
	controlError := rawConn.Control(func(fd uintptr) {
		if err = configureTCP(int(fd)); err == nil {
			duplicate, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	if err := errors.Join(controlError, err); err != nil {
		return nil, err
	}
	socket, err := l.registerTCP(duplicate)
	if err != nil {
		return nil, err
	}
	socket.adoptBuffers()
	// A write by the previous owner may have consumed a reset, which read would report as EOF.
	if _, err := unix.Getpeername(duplicate); err != nil {
		socket.setError(cmp.Or[error](socket.takeKernelError(), unix.ECONNRESET))
	}
	return socket, nil
}

// tcpListener is a level-triggered listening socket. Accepted sockets inherit its options.
type tcpListener struct {
	descriptor
	loop   *Loop
	accept acceptFunc
	closed bool
}

func (l *Loop) startListener(address netip.AddrPort, accept acceptFunc) (*Listener, error) {
	fd, family, err := openSocket(address.Addr(), unix.SOCK_STREAM)
	if err != nil {
		return nil, err
	}
	if prepareHandshake(uintptr(fd), initialReadWindow); l.config.HasSmallSegments {
		limitSegmentSize(uintptr(fd))
	}
	if err = errors.Join(configureTCP(fd), setOption(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, int32(1))); err == nil {
		address, err = bindSocket(fd, family, address)
	}
	if err == nil {
		err = os.NewSyscallError("listen", unix.Listen(fd, listenBacklog))
	}
	if err != nil {
		_ = unix.Close(fd)
		return nil, err
	}
	listener := &tcpListener{loop: l, accept: accept}
	if listener.descriptor, err = l.poller.register(fd, unix.EPOLLIN, listener); err != nil {
		return nil, err
	}
	return &Listener{address, listener.release, func() { listener.acceptConnections(math.MaxUint16) }}, nil
}

func (t *tcpListener) handleEvents(uint32) { t.acceptConnections(maxAcceptsPerEvent) }

func (t *tcpListener) acceptConnections(maxCount int) {
	if t.closed {
		return
	}
	t.loop.poller.backloggedListeners[t] = true
	for count := 0; count < maxCount && !t.closed; count++ {
		var remote socketAddress
		size := uint32(len(remote))
		fd, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(t.fd), uintptr(unsafe.Pointer(&remote)),
			uintptr(unsafe.Pointer(&size)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		switch errno {
		case 0:
			if socket, err := t.loop.registerTCP(int(fd)); err == nil {
				socket.initializeBuffers(initialReadWindow)
				t.accept(t.loop.now, socket, remote.decode())
			}
		case unix.ECONNABORTED, unix.EINTR:
		case unix.EAGAIN:
			delete(t.loop.poller.backloggedListeners, t)
			return
		default:
			t.setMask(0)
			t.loop.Schedule(acceptRetryDelay, func(machine.Time) { t.setMask(unix.EPOLLIN) })
			return
		}
	}
}

func (t *tcpListener) setMask(mask uint32) {
	if !t.closed {
		_ = t.loop.poller.controlEpoll(unix.EPOLL_CTL_MOD, t.descriptor, mask)
	}
}

func (t *tcpListener) release() {
	if !t.closed {
		t.closed = true
		delete(t.loop.poller.backloggedListeners, t)
		t.loop.poller.closeDescriptor(t.descriptor)
	}
}
