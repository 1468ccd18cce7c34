package system

import (
	"bytes"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/sender/tun"
)

// ProtectSocket lets the packets of fd bypass the tunnel.
func ProtectSocket(fd uintptr) error {
	return os.NewSyscallError("setsockopt SO_MARK", unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MARK, bypassMark))
}

// The layout of inet_diag_sockid, which starts at socketIDOffset of an inet_diag_msg.
const (
	socketIDOffset      = 4
	socketIDSize        = 48
	sourceAddressOffset = 4
)

// abortConnections fails the applications' connections that no reset has reached, because the sender and its
// supervisor died together. Without CONFIG_INET_DIAG_DESTROY they fail at their next transmission.
// netlink.SocketDestroy lacks IPv6.
func abortConnections() {
	for family, source := range map[byte]netip.Addr{unix.AF_INET: tun.IPv4Prefix.Addr(), unix.AF_INET6: tun.IPv6Prefix.Addr()} {
		mappedSource := tun.IPv4Prefix.Addr().As16()
		sockets, _ := sendSocketRequest(nl.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP, family, make([]byte, socketIDSize))
		for _, socket := range sockets {
			id := socket[socketIDOffset:][:socketIDSize]
			if bytes.HasPrefix(id[sourceAddressOffset:], source.AsSlice()) || bytes.HasPrefix(id[sourceAddressOffset:], mappedSource[:]) {
				_, _ = sendSocketRequest(nl.SOCK_DESTROY, unix.NLM_F_ACK, family, id)
			}
		}
	}
}

// sendSocketRequest sends an inet_diag_req_v2 for TCP sockets in any state.
func sendSocketRequest(command, flags int, family byte, socketID []byte) ([][]byte, error) {
	request := nl.NewNetlinkRequest(command, flags)
	request.AddRawData(append([]byte{family, unix.IPPROTO_TCP, 0, 0, 0xff, 0xff, 0xff, 0xff}, socketID...))
	return request.Execute(unix.NETLINK_INET_DIAG, 0)
}
