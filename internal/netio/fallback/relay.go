package fallback

import (
	"net/netip"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	maxRelayConnectionCount = 256
	// maxHostConnectionCount applies to one IPv4 address or IPv6 /64.
	maxHostConnectionCount = 16
	// peerZone distinguishes a TCP peer from the UDP peer with the same ip:port. Without
	// it, a host behind a user's NAT could connect from that port and get the user's datagrams.
	peerZone = "tcp"
)

// RelayWrapper is a relay's machine.Host and its UDP endpoint's machine.Machine.
// The relay sees a TCP peer as an IPv6 or IPv4-mapped address with a zone.
type RelayWrapper struct{ carrier }

// NewRelayWrapper wraps host. Create the relay on the wrapper, then call SetMachine.
func NewRelayWrapper(host machine.Host) *RelayWrapper { return &RelayWrapper{carrier{Host: host}} }

// AcceptConnection takes a connection to the relay's TCP port, or resets it at a connection limit.
func (w *RelayWrapper) AcceptConnection(now machine.Time, socket machine.Socket, remote netip.AddrPort) {
	peer := netip.AddrPortFrom(netip.AddrFrom16(remote.Addr().As16()).WithZone(peerZone), remote.Port())
	w.removeConnections(func(current *connection) bool { return current.socket == nil || current.peer == peer })
	hostPrefix, hostCount := wire.GetHostPrefix(peer.Addr()), 0
	for _, current := range w.connections {
		if wire.GetHostPrefix(current.peer.Addr()) == hostPrefix {
			hostCount++
		}
	}
	if hostCount >= maxHostConnectionCount || len(w.connections) >= maxRelayConnectionCount {
		socket.Reset()
		return
	}
	w.addConnection(now, peer).attachSocket(socket)
}

// ResetConnections ends all TCP connections, and so their retransmissions.
func (w *RelayWrapper) ResetConnections() {
	w.removeConnections(func(*connection) bool { return true })
}

// HandleDatagram implements machine.Machine.
func (w *RelayWrapper) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	w.inner.HandleDatagram(now, source, datagram)
}

// Send implements machine.Host. A datagram for a TCP peer never leaves over UDP.
func (w *RelayWrapper) Send(destination netip.AddrPort, datagram []byte) {
	if destination.Addr().Zone() != peerZone {
		w.Host.Send(destination, datagram)
	} else if current := w.byPeer[destination]; current != nil {
		current.isAttached = current.isAttached || wire.Type(datagram[0]) == wire.TypeAttached
		current.enqueueDatagram(datagram)
	}
}
