//go:build !portable

package netio

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socketAddress is the storage of a struct sockaddr_in or sockaddr_in6. IPv6 zones are not supported.
type socketAddress [unix.SizeofSockaddrInet6]byte

// encode stores address for a socket of the given family and returns the encoded
// size. The kernel rejects an IPv6 address on an IPv4 socket.
func (a *socketAddress) encode(family int, address netip.AddrPort) uint32 {
	*a = socketAddress{}
	binary.BigEndian.PutUint16(a[2:], address.Port())
	if ip := address.Addr().Unmap(); family == unix.AF_INET && ip.Is4() {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		*(*[4]byte)(a[4:]) = ip.As4()
		return unix.SizeofSockaddrInet4
	}
	binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
	*(*[16]byte)(a[8:]) = address.Addr().As16()
	return unix.SizeofSockaddrInet6
}

func (a *socketAddress) decode() netip.AddrPort {
	port := binary.BigEndian.Uint16(a[2:])
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(a[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(a[8:])).Unmap(), port)
}

// openSocket returns a non-blocking socket for ip, and its address family. For the
// address :: the socket is dual-stack, or IPv4 if the host has no IPv6.
func openSocket(ip netip.Addr, socketType int) (fd, family int, err error) {
	family = unix.AF_INET6
	if ip.Is4() {
		family = unix.AF_INET
	}
	fd, err = unix.Socket(family, socketType|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if ip == netip.IPv6Unspecified() {
		if errors.Is(err, unix.EAFNOSUPPORT) {
			return openSocket(netip.IPv4Unspecified(), socketType)
		}
		_ = setOption(fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, int32(0))
	}
	return fd, family, os.NewSyscallError("socket", err)
}

// bindSocket binds fd to address and returns the address that the kernel assigned.
func bindSocket(fd, family int, address netip.AddrPort) (netip.AddrPort, error) {
	if family == unix.AF_INET && address.Addr().IsUnspecified() {
		address = netip.AddrPortFrom(netip.IPv4Unspecified(), address.Port())
	}
	if errno := callWithAddress(unix.SYS_BIND, fd, family, address); errno != 0 {
		return netip.AddrPort{}, os.NewSyscallError("bind", errno)
	}
	var bound socketAddress
	size := uint32(len(bound))
	_, _, errno := unix.RawSyscall(unix.SYS_GETSOCKNAME, uintptr(fd), uintptr(unsafe.Pointer(&bound)), uintptr(unsafe.Pointer(&size)))
	return bound.decode(), convertErrno("getsockname", errno)
}

// callWithAddress makes the system call bind or connect.
func callWithAddress(number uintptr, fd, family int, address netip.AddrPort) unix.Errno {
	var encoded socketAddress
	size := encoded.encode(family, address)
	_, _, errno := unix.RawSyscall(number, uintptr(fd), uintptr(unsafe.Pointer(&encoded)), uintptr(size))
	return errno
}

func setOption[T int32 | unix.Linger | unix.SockFprog](fd, level, name int, value T) error {
	_, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), uintptr(level), uintptr(name),
		uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
	return convertErrno("setsockopt", errno)
}

// convertErrno returns nil for errno 0, and otherwise an error that names the system call.
func convertErrno(call string, errno unix.Errno) error {
	if errno == 0 {
		return nil
	}
	return os.NewSyscallError(call, errno)
}

func makeVector(buffer []byte) unix.Iovec {
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	return vector
}
