//go:build !portable

package netio

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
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

// socketAnswer is a netlink header and the start of an inet_diag_msg.
type socketAnswer struct {
	unix.NlMsghdr
	_, State uint8
	// These bytes hold the timer and the socket's addresses.
	_           [54]byte
	UnreadBytes int32
}

// InspectPeer implements machine.PeerInspector for a peer in the same network namespace.
func (s *tcpSocket) InspectPeer() machine.PeerState {
	var addresses [2]netip.AddrPort
	for index, getAddress := range []func(int) (unix.Sockaddr, error){unix.Getpeername, unix.Getsockname} {
		switch address, _ := getAddress(s.fd); address := address.(type) {
		case *unix.SockaddrInet4:
			addresses[index] = netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
		case *unix.SockaddrInet6:
			addresses[index] = netip.AddrPortFrom(netip.AddrFrom16(address.Addr), uint16(address.Port))
		default:
			return machine.PeerState{}
		}
	}
	return inspectSocket(addresses[0], addresses[1])
}

// translatedSocket has a peer whose own addresses are peerSource and peerDestination.
type translatedSocket struct {
	*tcpSocket
	peerSource, peerDestination netip.AddrPort
}

// WrapTranslatedSocket lets an adopted socket inspect a peer that has connected from source to destination through a NAT.
func WrapTranslatedSocket(socket machine.Socket, source, destination netip.AddrPort) machine.Socket {
	return translatedSocket{socket.(*tcpSocket), source, destination}
}

// InspectPeer implements machine.PeerInspector.
func (s translatedSocket) InspectPeer() machine.PeerState {
	return inspectSocket(s.peerSource, s.peerDestination)
}

// inspectSocket accepts only the states of a socket that has received no FIN. Without a match, the kernel returns a listener at local.
func inspectSocket(local, remote netip.AddrPort) machine.PeerState {
	answer, err := querySocket(local, remote)
	isClosing := answer.State == unix.BPF_TCP_FIN_WAIT1 || answer.State == unix.BPF_TCP_FIN_WAIT2
	if err != nil || !isClosing && answer.State != unix.BPF_TCP_ESTABLISHED {
		return machine.PeerState{}
	}
	return machine.PeerState{IsKnown: true, IsClosing: isClosing, UnreadBytes: answer.UnreadBytes}
}

// IsFINUnacknowledged reports whether the kernel still sends the FIN of the socket from local to remote, which may be closed.
func IsFINUnacknowledged(local, remote netip.AddrPort) bool {
	answer, err := querySocket(local, remote)
	return err == nil && (answer.State == unix.BPF_TCP_FIN_WAIT1 || answer.State == unix.BPF_TCP_CLOSING || answer.State == unix.BPF_TCP_LAST_ACK)
}

// querySocket looks one socket up by its hash. netlink.SocketGet would scan the kernel's whole table on the event loop.
func querySocket(local, remote netip.AddrPort) (answer socketAnswer, err error) {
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
		return answer, err
	}
	defer unix.Close(fd)
	request, _ := binary.Append(nil, binary.NativeEndian, query) // The type has a fixed size.
	if _, err := unix.Write(fd, request); err != nil {
		return answer, err
	}
	response := make([]byte, binary.Size(answer))
	if _, err := unix.Read(fd, response); err != nil {
		return answer, err
	}
	if _, _ = binary.Decode(response, binary.NativeEndian, &answer); answer.Type != unix.SOCK_DIAG_BY_FAMILY {
		return socketAnswer{}, unix.ENOENT
	}
	return answer, nil
}
