package machine

import "net/netip"

// Port is an additional UDP socket of a Host, with its own NAT mappings.
type Port interface {
	// Send is Host.Send from this port.
	Send(destination netip.AddrPort, datagram []byte)
	// Close releases the socket. Its receive function gets no further call.
	Close()
}

// PortOpener opens additional ports on a Host's event loop.
type PortOpener interface {
	// OpenPort binds a free port. receive is its Machine.HandleDatagram.
	OpenPort(receive func(now Time, source netip.AddrPort, datagram []byte)) (Port, error)
}
