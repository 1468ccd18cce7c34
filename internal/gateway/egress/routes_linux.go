package egress

import (
	"net"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// listLocalRoutes returns the local, broadcast and anycast routes of the kernel's local table.
func listLocalRoutes() (routes []net.Addr, err error) {
	// These are offsets in struct rtmsg.
	const prefixLengthOffset, tableOffset, typeOffset = 1, 4, 7
	conn, err := netlink.Dial(unix.NETLINK_ROUTE, nil)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	// From Linux 4.20, the kernel then omits the other tables, which may hold a million routes.
	_ = conn.SetOption(netlink.GetStrictCheck, true)
	request := [unix.SizeofRtMsg]byte{tableOffset: unix.RT_TABLE_LOCAL}
	messages, err := conn.Execute(netlink.Message{Header: netlink.Header{Type: unix.RTM_GETROUTE, Flags: netlink.Request | netlink.Dump}, Data: request[:]})
	for _, message := range messages {
		route := message.Data
		if len(route) < unix.SizeofRtMsg || route[tableOffset] != unix.RT_TABLE_LOCAL || route[typeOffset] == unix.RTN_UNICAST {
			continue
		}
		attributes, err := netlink.UnmarshalAttributes(route[unix.SizeofRtMsg:])
		if err != nil {
			return routes, err
		}
		for _, attribute := range attributes {
			if attribute.Type == unix.RTA_DST {
				routes = append(routes, localRoute{&net.IPNet{IP: attribute.Data, Mask: net.CIDRMask(int(route[prefixLengthOffset]), 8*len(attribute.Data))}})
			}
		}
	}
	return routes, err
}
