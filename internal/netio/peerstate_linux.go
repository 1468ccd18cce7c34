//go:build !portable

package netio

import (
	"encoding/binary"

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
	const anyCookie = 1<<64 - 1
	query := socketQuery{Protocol: unix.IPPROTO_TCP, Cookie: anyCookie}
	query.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	for index, getAddress := range []func(int) (unix.Sockaddr, error){unix.Getpeername, unix.Getsockname} {
		address, _ := getAddress(s.fd)
		var port int
		switch address := address.(type) {
		case *unix.SockaddrInet4:
			query.Family, port = unix.AF_INET, address.Port
			copy(query.Addresses[index][:], address.Addr[:])
		case *unix.SockaddrInet6:
			query.Family, port, query.Addresses[index] = unix.AF_INET6, address.Port, address.Addr
		default:
			return false
		}
		binary.BigEndian.PutUint16(query.Ports[index][:], uint16(port))
	}
	state, err := querySocketState(query)
	return err == nil && state == unix.BPF_TCP_FIN_WAIT1
}

// querySocketState looks one socket up by its hash. netlink.SocketGet would scan the kernel's whole table on the event loop.
func querySocketState(query socketQuery) (uint8, error) {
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
