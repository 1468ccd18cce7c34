package fallback

import (
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	maxRelayConnectionCount = 256
	// maxHostConnectionCount applies to one IPv4 address or IPv6 /64.
	maxHostConnectionCount = 16
	// peerProbeInterval is the silence before a probe of a connection, and the wait for its acknowledgment, each without the round trips.
	peerProbeInterval = time.Second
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
	hostPrefix := wire.GetHostPrefix(peer.Addr())
	isSameHost := func(current *connection) bool { return wire.GetHostPrefix(current.peer.Addr()) == hostPrefix }
	if !w.makeRoom(now, maxHostConnectionCount, isSameHost) || !w.makeRoom(now, maxRelayConnectionCount, func(*connection) bool { return true }) {
		socket.Reset()
		return
	}
	w.addConnection(now, peer).attachSocket(socket)
}

// makeRoom reports whether isSelected holds for fewer than limit connections. At the limit it removes the dead ones,
// which after a NAT's restart would exclude their own users until idleTimeout.
func (w *RelayWrapper) makeRoom(now machine.Time, limit int, isSelected func(*connection) bool) bool {
	selectedCount, totalCount := 0, len(w.connections)
	for _, current := range w.connections {
		if isSelected(current) {
			selectedCount++
		}
	}
	if selectedCount < limit {
		return true
	}
	w.removeConnections(func(current *connection) bool { return isSelected(current) && !current.probePeer(now) })
	return len(w.connections) < totalCount
}

// probePeer returns false if the peer has sent nothing since the probe of an earlier call, and its TCP has not acknowledged that probe.
func (c *connection) probePeer(now machine.Time) bool {
	if !c.isAttached || now.Sub(max(c.inputTime, c.peerProbeTime)) < peerProbeInterval+minBacklogRoundTrips*c.getMinRTT() {
		return true
	}
	if unacknowledgedBytes, _ := c.socket.GetUnacknowledgedBytes(); c.peerProbeTime > c.inputTime && unacknowledgedBytes > 0 {
		return false
	}
	// Senders ignore a receipt without their token. The overhead meter charges its bytes to the relay.
	c.enqueueFrame(wire.Signal{Type: wire.TypeReceipt}.Append(nil))
	c.peerProbeTime = now
	return true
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
