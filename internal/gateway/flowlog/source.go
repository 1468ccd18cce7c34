package flowlog

import (
	"net"
	"net/netip"
)

// sourceCache holds the source address of the route to each destination address, or the zero value without a route.
type sourceCache map[netip.Addr]netip.Addr

// fillSource sets the Source of a record that has none.
func (c sourceCache) fillSource(record *Record) {
	if record.Source.IsValid() || !record.Destination.IsValid() {
		return
	}
	source, isKnown := c[record.Destination.Addr()]
	if !isKnown {
		// Connecting a UDP socket selects a route, and sends nothing.
		if socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(record.Destination)); err == nil {
			source = socket.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
			_ = socket.Close() // It has carried no data.
		}
		c[record.Destination.Addr()] = source
	}
	record.Source = source
}
