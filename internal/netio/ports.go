package netio

import (
	"fmt"
	"os"
	"strings"
)

// portRange is an inclusive range of ports.
type portRange struct{ first, last int }

// readEphemeralPorts returns Linux's range of ephemeral ports, or that of RFC 6335 and false.
func readEphemeralPorts() (ports portRange, found bool) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &ports.first, &ports.last); err != nil {
		return portRange{49152, 65535}, false
	}
	return ports, true
}

// readReservedPorts returns the ports that Linux excludes from that range, as in "8080,9000-9099", in ascending order.
func readReservedPorts() string {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_reserved_ports") // Other systems reserve none.
	return string(text)
}

// listUnreserved returns the ports of r outside a result of readReservedPorts, in ascending order.
func (r portRange) listUnreserved(reservedPorts string) (ports []uint16) {
	port := r.first
	appendBelow := func(end int) {
		for ; port < end && port <= r.last; port++ {
			ports = append(ports, uint16(port))
		}
	}
	for entry := range strings.SplitSeq(reservedPorts, ",") {
		var first, last uint16
		if count, _ := fmt.Sscanf(entry, "%d-%d", &first, &last); count > 0 {
			appendBelow(int(first))
			port = max(port, int(max(first, last))+1)
		}
	}
	appendBelow(r.last + 1)
	return ports
}

// ListEphemeralPorts returns the ports from which the kernel selects that of an unbound socket.
func ListEphemeralPorts() []uint16 {
	ports, _ := readEphemeralPorts()
	return ports.listUnreserved(readReservedPorts())
}
