//go:build !portable

package netio

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
)

const (
	// maxVectorCount is the kernel's limit on the buffers of one call, UIO_MAXIOV.
	maxVectorCount = 1024
	tcpEventMask   = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLPRI | unix.EPOLLRDHUP | unix.EPOLLET
)

// tcpSocket implements machine.Socket on an edge-triggered descriptor.
type tcpSocket struct {
	descriptor
	loop    *Loop
	handler machine.SocketHandler
	// err is the first fatal error. The kernel reports a reset only once, and read
	// returns EOF afterward, which err then replaces.
	err     error
	buffers kernelBuffers
	// peerTimer is scheduled while isPeerWatched.
	peerTimer timer
	// finishDial is not nil until connect has completed.
	finishDial func(err error)
	// pendingEvents occurred while there was no handler.
	pendingEvents machine.SocketEvents
	// hasUrgentData means that a read can stop at an urgent mark with data remaining.
	hasUrgentData bool
	// hasPeerFIN is set if the FIN arrived before any error.
	hasPeerFIN    bool
	writeClosed   bool
	isPeerWatched bool
	closed        bool
}

// configureTCP sets the options of every TCP socket. With a linger time of zero,
// closing the descriptor sends a reset, also when the process is killed.
func configureTCP(fd int) error {
	_ = setOption(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, int32(1))
	_ = setOption(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, int32(maxUnsentBytes))
	enableKeepalive(fd)
	// Without SO_OOBINLINE the kernel removes an urgent byte from the stream.
	_ = setOption(fd, unix.SOL_SOCKET, unix.SO_OOBINLINE, int32(1))
	return setOption(fd, unix.SOL_SOCKET, unix.SO_LINGER, unix.Linger{Onoff: 1})
}

// registerTCP takes ownership of fd.
func (l *Loop) registerTCP(fd int) (*tcpSocket, error) {
	socket := &tcpSocket{loop: l, buffers: kernelBuffers{unsentLimit: maxUnsentBytes}}
	if l.config.HasNoPeerTimeout {
		socket.disablePeerTimeout(fd)
	}
	var err error
	socket.descriptor, err = l.poller.register(fd, tcpEventMask, socket)
	return socket, err
}

// setError makes err, unless nil, the sticky error if it is the first.
func (s *tcpSocket) setError(err error) {
	if s.err != nil || err == nil {
		return
	}
	// The kernel reports a reset in CLOSE_WAIT as EPIPE, which reveals a FIN that had no event of its own.
	if s.err = err; s.hasPeerFIN || errors.Is(err, unix.EPIPE) {
		s.err = machine.WrapAfterEOF(err)
	}
}

// takeKernelError returns and clears the kernel's pending error.
func (s *tcpSocket) takeKernelError() error {
	code, err := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_ERROR)
	if code != 0 {
		return unix.Errno(code)
	}
	return os.NewSyscallError("getsockopt", err)
}

func (s *tcpSocket) handleEvents(mask uint32) {
	if mask&unix.EPOLLERR != 0 {
		s.setError(s.takeKernelError())
	} else if mask&unix.EPOLLRDHUP != 0 && s.err == nil {
		s.hasPeerFIN = true
	}
	s.hasUrgentData = s.hasUrgentData || mask&unix.EPOLLPRI != 0
	var events machine.SocketEvents
	if mask&(unix.EPOLLIN|unix.EPOLLPRI) != 0 {
		events |= machine.Readable
		s.recordArrival()
	}
	if mask&unix.EPOLLOUT != 0 {
		events |= machine.Writable
	}
	if mask&(unix.EPOLLRDHUP|unix.EPOLLHUP) != 0 {
		events |= machine.Readable | machine.PeerClosed
	}
	if s.finishDial != nil {
		// These errors follow a completed handshake, so they belong to the flow and not to the dial.
		if errors.Is(s.err, unix.ECONNRESET) || errors.Is(s.err, unix.EPIPE) {
			s.finishDial(nil)
		} else {
			s.finishDial(s.err)
		}
	}
	s.deliverEvents(events)
}

func (s *tcpSocket) deliverEvents(events machine.SocketEvents) {
	s.pendingEvents |= events
	if s.handler == nil || s.pendingEvents == 0 || s.closed {
		return
	}
	events, s.pendingEvents = s.pendingEvents, 0
	if s.err != nil {
		events = machine.Failed
	}
	s.handler.HandleSocketEvents(s.loop.now, events)
}

// postEvents delivers events after the current call has returned.
func (s *tcpSocket) postEvents(events machine.SocketEvents) {
	s.pendingEvents |= events
	s.loop.Post(func(machine.Time) { s.deliverEvents(0) })
}

// SetHandler implements machine.Socket.
func (s *tcpSocket) SetHandler(handler machine.SocketHandler) {
	if s.handler != nil && !s.closed {
		// The previous handler may have consumed an edge. Rearming reports the current state again.
		_ = s.loop.poller.controlEpoll(unix.EPOLL_CTL_MOD, s.descriptor, tcpEventMask)
	}
	s.handler = handler
	if s.pendingEvents != 0 {
		s.postEvents(0)
	}
}

// transfer calls recvmsg or sendmsg, which unlike readv and writev bypass the file
// layer and raise no SIGPIPE. retryEvent is posted if buffers exceed one call.
func (s *tcpSocket) transfer(number uintptr, name string, buffers [][]byte, retryEvent machine.SocketEvents) (int, error) {
	vectors := s.loop.poller.vectors[:0]
	for _, buffer := range buffers {
		if len(vectors) == maxVectorCount {
			s.postEvents(retryEvent)
			break
		}
		if len(buffer) > 0 {
			vectors = append(vectors, makeVector(buffer))
		}
	}
	s.loop.poller.vectors = vectors
	if len(vectors) == 0 {
		return 0, machine.ErrWouldBlock
	}
	header := unix.Msghdr{Iov: &vectors[0]}
	header.SetIovlen(len(vectors))
	for {
		count, _, errno := unix.RawSyscall(number, uintptr(s.fd), uintptr(unsafe.Pointer(&header)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
		switch errno {
		case 0:
			return int(count), nil
		case unix.EAGAIN:
			return 0, machine.ErrWouldBlock
		case unix.EINTR:
		default:
			s.setError(os.NewSyscallError(name, errno))
			return 0, s.err
		}
	}
}

// Read implements machine.Socket.
func (s *tcpSocket) Read(buffers [][]byte) (int, error) {
	if s.closed {
		return 0, s.err
	}
	count, err := s.receive(buffers)
	if count == 0 {
		s.hasPeerFIN = s.hasPeerFIN || s.err == nil && err == nil
		return 0, cmp.Or(s.err, err, io.EOF)
	}
	s.buffers.window.recordRead(s.loop.now, count, count < countBytes(buffers))
	if s.hasUrgentData {
		s.postEvents(machine.Readable)
	}
	return count, nil
}

func countBytes(buffers [][]byte) (count int) {
	for _, buffer := range buffers {
		count += len(buffer)
	}
	return count
}

// Write implements machine.Socket.
func (s *tcpSocket) Write(buffers [][]byte) (int, error) {
	if s.err != nil {
		return 0, s.err
	}
	if s.writeClosed {
		s.err = unix.EPIPE
		return 0, s.err
	}
	count, err := s.transfer(unix.SYS_SENDMSG, "sendmsg", buffers, machine.Writable)
	if count > 0 {
		s.recordWrite(count < countBytes(buffers))
		s.watchPeer()
	}
	if count >= maxUnsentBytes {
		// Coalescing would limit this connection to one socket buffer per interval.
		s.loop.poller.backlogged = true
	}
	return count, err
}

// CloseWrite implements machine.Socket.
func (s *tcpSocket) CloseWrite() error {
	if s.err == nil && !s.writeClosed {
		_, _, errno := unix.RawSyscall(unix.SYS_SHUTDOWN, uintptr(s.fd), unix.SHUT_WR, 0)
		if s.writeClosed = errno == 0; s.writeClosed {
			s.watchPeer()
		} else {
			s.setError(cmp.Or(s.takeKernelError(), convertErrno("shutdown", errno)))
		}
	}
	return s.err
}

// GetUnacknowledgedBytes implements machine.Socket. A reset does not change the
// kernel's count, so bytes that it discarded never appear as acknowledged.
func (s *tcpSocket) GetUnacknowledgedBytes() (int, error) {
	if s.closed {
		return machine.UnknownByteCount, s.err
	}
	count, err := getKernelSendQueueBytes(uintptr(s.fd), s.writeClosed)
	if s.setError(err); err != nil {
		return machine.UnknownByteCount, s.err
	}
	return count, s.err
}

// HasUnsentBytes implements machine.SendQueueInspector.
func (s *tcpSocket) HasUnsentBytes() bool {
	if count, _ := unix.IoctlGetUint32(s.fd, unix.SIOCOUTQNSD); count == 0 || s.err != nil {
		return false
	}
	// Rearming makes the kernel signal the new limit, at once if it has been reached meanwhile.
	s.limitUnsentBytes(1)
	return s.loop.poller.controlEpoll(unix.EPOLL_CTL_MOD, s.descriptor, tcpEventMask) == nil
}

// Close implements machine.Socket.
func (s *tcpSocket) Close() {
	if s.err == nil {
		_ = setOption(s.fd, unix.SOL_SOCKET, unix.SO_LINGER, unix.Linger{})
	}
	s.Reset()
}

// Reset implements machine.Socket.
func (s *tcpSocket) Reset() {
	if s.closed {
		return
	}
	s.closed, s.handler, s.err = true, nil, net.ErrClosed
	s.loop.timers.Cancel(&s.peerTimer)
	s.loop.poller.windowBudget.resizeWindow(s.buffers.receiveBufferSize, 0)
	s.loop.poller.windowBudget.freeBytes += int64(s.buffers.growthBytes)
	s.loop.poller.closeDescriptor(s.descriptor)
}

func (s *tcpSocket) release() {
	if s.finishDial != nil {
		s.finishDial(net.ErrClosed)
	}
	s.Reset()
}
