//go:build !portable

package netio

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// socketQuery is a netlink header and the inet_diag_req_v2 of sock_diag(7).
type socketQuery struct {
	unix.NlMsghdr
	Family, Protocol uint8
	_                [2]byte
	States           uint32
	// Ports and Addresses hold the socket's own at index 0, in network byte order.
	Ports          [2][2]byte
	Addresses      [2][16]byte
	InterfaceIndex uint32
	Cookie         uint64
}

// IsPeerClosing implements machine.PeerInspector for a peer in the same network namespace.
func (s *tcpSocket) IsPeerClosing() bool {
	var addresses [2]netip.AddrPort
	for index, getAddress := range []func(int) (unix.Sockaddr, error){unix.Getpeername, unix.Getsockname} {
		switch address, _ := getAddress(s.fd); address := address.(type) {
		case *unix.SockaddrInet4:
			addresses[index] = netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
		case *unix.SockaddrInet6:
			addresses[index] = netip.AddrPortFrom(netip.AddrFrom16(address.Addr), uint16(address.Port))
		default:
			return false
		}
	}
	state, err := querySocketState(addresses[0], addresses[1])
	return err == nil && state == unix.BPF_TCP_FIN_WAIT1
}

// IsFINUnacknowledged reports whether the kernel still sends the FIN of the socket from local to remote, which may be closed.
func IsFINUnacknowledged(local, remote netip.AddrPort) bool {
	state, err := querySocketState(local, remote)
	return err == nil && (state == unix.BPF_TCP_FIN_WAIT1 || state == unix.BPF_TCP_CLOSING || state == unix.BPF_TCP_LAST_ACK)
}

// querySocketState looks one socket up by its hash. netlink.SocketGet would scan the kernel's whole table on the event loop.
func querySocketState(local, remote netip.AddrPort) (uint8, error) {
	const anyCookie = 1<<64 - 1
	query := socketQuery{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, Cookie: anyCookie}
	query.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if local.Addr().Is4() {
		query.Family = unix.AF_INET
	}
	for index, address := range []netip.AddrPort{local, remote} {
		copy(query.Addresses[index][:], address.Addr().AsSlice())
		binary.BigEndian.PutUint16(query.Ports[index][:], address.Port())
	}
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	request, _ := binary.Append(nil, binary.NativeEndian, query) // The type has a fixed size.
	if _, err := unix.Write(fd, request); err != nil {
		return 0, err
	}
	// The answer's body starts with the family and the state.
	var answer [unix.NLMSG_HDRLEN + 2]byte
	if _, err := unix.Read(fd, answer[:]); err != nil {
		return 0, err
	}
	if binary.NativeEndian.Uint16(answer[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0, unix.ENOENT
	}
	return answer[len(answer)-1], nil
}
