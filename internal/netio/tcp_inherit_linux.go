//go:build !portable

package netio

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
)

// InheritedTCP is a socket that another process has dialed, and that no loop serves.
type InheritedTCP struct {
	fd     int
	cookie uint64
}

// GetCookie returns the value that the RecordSocketFunc got.
func (s *InheritedTCP) GetCookie() uint64 { return s.cookie }

// makeInheritable keeps the new socket fd open across exec, and passes its cookie to record.
func makeInheritable(fd int, record RecordSocketFunc) error {
	if record == nil {
		return nil
	}
	cookie, err := getCookie(fd)
	if err != nil {
		return err
	}
	if _, _, errno := unix.RawSyscall(unix.SYS_FCNTL, uintptr(fd), unix.F_SETFD, 0); errno != 0 {
		return os.NewSyscallError("fcntl", errno)
	}
	if !record(cookie) {
		return os.ErrClosed
	}
	return nil
}

func getCookie(fd int) (cookie uint64, err error) {
	size := uint32(unsafe.Sizeof(cookie))
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_COOKIE, uintptr(unsafe.Pointer(&cookie)), uintptr(unsafe.Pointer(&size)), 0)
	return cookie, convertErrno("getsockopt", errno)
}

// NewInheritedTCP takes ownership of fd, a socket of another process's DialInheritableTCP.
func NewInheritedTCP(fd int) *InheritedTCP {
	cookie, _ := getCookie(fd) // No record has the cookie zero.
	return &InheritedTCP{fd, cookie}
}

// Close is that of machine.Socket.
func (s *InheritedTCP) Close() {
	_ = setOption(s.fd, unix.SOL_SOCKET, unix.SO_LINGER, unix.Linger{})
	s.Reset()
}

// Reset is that of machine.Socket.
func (s *InheritedTCP) Reset() { _ = unix.Close(s.fd) }

// GetDestination returns the address of the connect call, also during the handshake and after a reset.
func (s *InheritedTCP) GetDestination() netip.AddrPort {
	var address socketAddress
	// The kernel refuses a size beyond that of the socket's family.
	for _, size := range [...]uint32{unix.SizeofSockaddrInet6, unix.SizeofSockaddrInet4} {
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_SOCKET, unix.SO_PEERNAME, uintptr(unsafe.Pointer(&address)), uintptr(unsafe.Pointer(&size)), 0)
		if errno == 0 {
			return address.decode()
		}
	}
	return netip.AddrPort{}
}

// Inspect reads the kernel's counters until no segment has arrived between the calls. They count a FIN like a
// byte, so finalMark must be zero, or one more than the byte count after which a FIN may have been written.
func (s *InheritedTCP) Inspect(finalMark uint64) (machine.SocketState, error) {
	before, err := unix.GetsockoptTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	for err == nil {
		unreadBytes, inputError := unix.IoctlGetUint32(s.fd, unix.SIOCINQ)
		unacknowledgedBytes, outputError := unix.IoctlGetUint32(s.fd, unix.SIOCOUTQ)
		isClosed := before.State == unix.BPF_TCP_CLOSE
		if before.Bytes_acked == 0 {
			return machine.SocketState{IsUnconnected: isClosed && !s.hasPendingError()}, nil
		}
		hasReceivedFIN := before.State == unix.BPF_TCP_CLOSE_WAIT || before.State == unix.BPF_TCP_LAST_ACK ||
			before.State == unix.BPF_TCP_CLOSING || isClosed && s.hasFINAfterClose(unreadBytes)
		after, infoError := unix.GetsockoptTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err = errors.Join(inputError, outputError, infoError); err != nil {
			break
		}
		if before.State != after.State || before.Bytes_acked != after.Bytes_acked || before.Bytes_received != after.Bytes_received {
			before = after
			continue
		}
		// The SYN counts as an acknowledged byte.
		state := machine.SocketState{
			ReadBytes: after.Bytes_received - uint64(unreadBytes), WrittenBytes: after.Bytes_acked - 1 + uint64(unacknowledgedBytes),
			HasUnreadBytes: unreadBytes > 0, HasReceivedFIN: hasReceivedFIN,
		}
		if hasReceivedFIN {
			state.ReadBytes--
		}
		if finalMark != 0 && state.WrittenBytes == finalMark {
			state.WrittenBytes, state.HasWrittenFIN = finalMark-1, true
		}
		state.HasFailed = isClosed && (!hasReceivedFIN || !state.HasWrittenFIN || unacknowledgedBytes > 0)
		return state, nil
	}
	return machine.SocketState{}, os.NewSyscallError("inspect a socket", err)
}

// hasPendingError does not take the error.
func (s *InheritedTCP) hasPendingError() bool {
	descriptors := []unix.PollFd{{Fd: int32(s.fd)}}
	_, _ = unix.Poll(descriptors, 0)
	return descriptors[0].Revents&unix.POLLERR != 0
}

// hasFINAfterClose tells a FIN from a reset whose error has been taken. TCP_INQ counts the FIN, and SIOCINQ does not.
func (s *InheritedTCP) hasFINAfterClose(unreadBytes uint32) bool {
	_, _ = unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_ERROR)
	_ = setOption(s.fd, unix.IPPROTO_TCP, unix.TCP_INQ, int32(1))
	defer setOption(s.fd, unix.IPPROTO_TCP, unix.TCP_INQ, int32(0)) //nolint:errcheck // Reads without a control buffer ignore the option.
	control := make([]byte, unix.CmsgSpace(4))
	_, controlSize, _, _, err := unix.Recvmsg(s.fd, make([]byte, 1), control, unix.MSG_PEEK|unix.MSG_DONTWAIT)
	return err == nil && controlSize > 0 && binary.NativeEndian.Uint32(control[unix.CmsgLen(0):]) > unreadBytes
}

func (l *Loop) registerInherited(inherited *InheritedTCP, state machine.SocketState) (*tcpSocket, error) {
	socket, err := l.registerTCP(inherited.fd)
	if err != nil {
		return nil, err
	}
	if socket.hasPeerFIN, socket.writeClosed = state.HasReceivedFIN, state.HasWrittenFIN; state.HasFailed {
		socket.setError(unix.ECONNRESET)
	}
	return socket, nil
}

// restoreBuffers replaces the limits that the previous process has set, which are unknown.
func (s *tcpSocket) restoreBuffers() {
	size, _ := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	s.buffers.unsentLimit = 0
	if s.initializeBuffers(max(size, minReceiveBuffer)); s.buffers.window.size > 0 {
		s.advertiseWindow()
	}
}

// AdoptInheritedTCP moves a connected socket, whose Inspect has returned state, to the loop. It resets it on failure.
func (l *Loop) AdoptInheritedTCP(inherited *InheritedTCP, state machine.SocketState) (machine.Socket, error) {
	socket, err := l.registerInherited(inherited, state)
	if err != nil {
		return nil, err
	}
	socket.restoreBuffers()
	socket.watchPeer()
	return socket, nil
}

// continueConnect is startConnect for a socket whose connect call another process has made.
func (l *Loop) continueConnect(inherited *InheritedTCP, state machine.SocketState, finish func(machine.Socket, error)) (abort func(), err error) {
	socket, err := l.registerInherited(inherited, state)
	if err != nil {
		return nil, err
	}
	socket.finishDial = func(err error) {
		if socket.finishDial = nil; err != nil {
			finish(nil, err)
			return
		}
		socket.restoreBuffers()
		finish(socket, nil)
	}
	return socket.Reset, nil
}
