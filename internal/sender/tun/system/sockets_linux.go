package system

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/sender/tun"
	"lirra.example/lirra/internal/sender/tun/rewrite"
)

// ProtectSocket lets the packets of fd bypass the tunnel.
func ProtectSocket(fd uintptr) error {
	return os.NewSyscallError("setsockopt SO_MARK", unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MARK, bypassMark))
}

// The layout of inet_diag_sockid, which starts at socketIDOffset of an inet_diag_msg.
const (
	socketIDOffset           = 4
	socketIDSize             = 48
	sourceAddressOffset      = 4
	destinationAddressOffset = 20
)

// diagnosedSocket is a socket of this network namespace.
type diagnosedSocket struct {
	rewrite.Endpoints
	family byte
	id     []byte
}

func listSockets(protocol byte) (sockets []diagnosedSocket, err error) {
	for family, addressSize := range map[byte]int{unix.AF_INET: net.IPv4len, unix.AF_INET6: net.IPv6len} {
		messages, dumpError := sendSocketRequest(nl.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP, family, protocol, make([]byte, socketIDSize))
		err = errors.Join(err, dumpError)
		for _, message := range messages {
			id := message[socketIDOffset:][:socketIDSize]
			decodeAddress := func(addressOffset, portOffset int) netip.AddrPort {
				ip, _ := netip.AddrFromSlice(id[addressOffset:][:addressSize])
				return netip.AddrPortFrom(ip.Unmap(), binary.BigEndian.Uint16(id[portOffset:]))
			}
			endpoints := rewrite.Endpoints{Source: decodeAddress(sourceAddressOffset, 0), Destination: decodeAddress(destinationAddressOffset, 2)}
			sockets = append(sockets, diagnosedSocket{endpoints, family, id})
		}
	}
	return sockets, err
}

// trackedFlow is an entry of connection tracking, which alone knows the sockets of containers.
type trackedFlow struct {
	// Endpoints are those after any NAT, as the device sees them.
	rewrite.Endpoints
	hasTranslatedSource bool
}

func listTrackedFlows(protocol byte) (flows []trackedFlow, err error) {
	for family := range familyAddresses {
		entries, dumpError := netlink.ConntrackTableList(netlink.ConntrackTable, netlink.InetFamily(family))
		err = errors.Join(err, dumpError)
		for _, entry := range entries {
			if entry.Forward.Protocol == protocol {
				endpoints := rewrite.Endpoints{Source: convertAddress(entry.Reverse.DstIP, entry.Reverse.DstPort), Destination: convertAddress(entry.Reverse.SrcIP, entry.Reverse.SrcPort)}
				flows = append(flows, trackedFlow{endpoints, endpoints.Source != convertAddress(entry.Forward.SrcIP, entry.Forward.SrcPort)})
			}
		}
	}
	return flows, err
}

// classifyUDPSources implements tun.Config.ClassifyUDPSources. A masqueraded source has an address of this machine.
func classifyUDPSources(sources []netip.AddrPort) (closed, foreign []netip.AddrPort) {
	sockets, err := listSockets(unix.IPPROTO_UDP)
	isPortOpen := map[uint16]bool{}
	for _, socket := range sockets {
		isPortOpen[socket.Source.Port()] = true
	}
	sources = slices.DeleteFunc(sources, func(source netip.AddrPort) bool { return isPortOpen[source.Port()] })
	if err != nil || len(sources) == 0 {
		return nil, nil
	}
	flows, err := listTrackedFlows(unix.IPPROTO_UDP)
	ownAddresses, isTranslated := tun.ListOwnAddresses(), map[netip.AddrPort]bool{}
	for _, flow := range flows {
		isTranslated[flow.Source] = isTranslated[flow.Source] || flow.hasTranslatedSource
	}
	for _, source := range sources {
		if err != nil || isTranslated[source] || !slices.Contains(ownAddresses, source.Addr()) {
			foreign = append(foreign, source)
		} else {
			closed = append(closed, source)
		}
	}
	return closed, foreign
}

func hasDeviceSource(endpoints rewrite.Endpoints) bool {
	return endpoints.Source.Addr() == tun.IPv4Prefix.Addr() || endpoints.Source.Addr() == tun.IPv6Prefix.Addr()
}

// destroyDeviceSockets fails the TCP sockets that have the device's address, unless the
// kernel lacks CONFIG_INET_DIAG_DESTROY. netlink.SocketDestroy lacks IPv6.
func destroyDeviceSockets() {
	sockets, _ := listSockets(unix.IPPROTO_TCP)
	for _, socket := range sockets {
		if hasDeviceSource(socket.Endpoints) {
			_, _ = sendSocketRequest(nl.SOCK_DESTROY, unix.NLM_F_ACK, socket.family, unix.IPPROTO_TCP, socket.id)
		}
	}
}

// mayBeCarried reports whether the tunnel's rules select the device for endpoints. Other programs' rules can
// still keep the connection direct. A probe then leaves it intact, because its answer does not reach the device.
func mayBeCarried(endpoints rewrite.Endpoints) bool {
	port := endpoints.Destination.Port()
	return hasDeviceSource(endpoints) || port != 0 && isRoutedToDevice(endpoints.Destination.Addr(), slices.Contains(resolverPorts, port))
}

// listCarriedConnections returns the TCP sockets for which mayBeCarried holds.
func listCarriedConnections() (connections []rewrite.Endpoints) {
	sockets, _ := listSockets(unix.IPPROTO_TCP)
	for _, socket := range sockets {
		if mayBeCarried(socket.Endpoints) {
			connections = append(connections, socket.Endpoints)
		}
	}
	return connections
}

// deleteTrackedQueries makes the current NAT rules apply to sockets that have already sent a DNS query.
func deleteTrackedQueries() {
	filter := new(netlink.ConntrackFilter)
	_, _ = filter.AddProtocol(unix.IPPROTO_UDP), filter.AddPort(netlink.ConntrackOrigDstPort, tun.DNSPort) // They fail only if repeated.
	for family := range familyAddresses {
		_, _ = netlink.ConntrackDeleteFilters(netlink.ConntrackTable, netlink.InetFamily(family), filter) // The kernel may track nothing.
	}
}

// abortConnections fails the applications' connections that no reset has reached, because the sender
// and its supervisor died together. It needs the tunnel's routes, and nothing else may read device.
func abortConnections(device rewrite.Device) {
	destroyDeviceSockets()
	remaining := listCarriedConnections()
	flows, _ := listTrackedFlows(unix.IPPROTO_TCP)
	for _, flow := range flows {
		if mayBeCarried(flow.Endpoints) {
			remaining = append(remaining, flow.Endpoints)
		}
	}
	rewrite.ResetConnections(device, remaining)
}

func convertAddress(ip net.IP, port uint16) netip.AddrPort {
	converted, _ := netip.AddrFromSlice(ip)
	return netip.AddrPortFrom(converted.Unmap(), port)
}

// sendSocketRequest sends an inet_diag_req_v2 for sockets in any state.
func sendSocketRequest(command, flags int, family, protocol byte, socketID []byte) ([][]byte, error) {
	request := nl.NewNetlinkRequest(command, flags)
	request.AddRawData(append([]byte{family, protocol, 0, 0, 0xff, 0xff, 0xff, 0xff}, socketID...))
	return request.Execute(unix.NETLINK_INET_DIAG, 0)
}
