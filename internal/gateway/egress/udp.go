package egress

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"lirra.example/lirra/internal/gateway/flowlog"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/udpframe"
)

const (
	// maxPeerCount bounds the latest destinations from which replies are accepted.
	maxPeerCount = 1024
	// socketStateBytes is the memory of an idle UDP socket with its goroutine, and peerStateBytes that of one destination.
	socketStateBytes = 8 << 10
	peerStateBytes   = 384
	// maxDatagramDelay is the longest wait of a datagram for its name, or of a reply for the flow to read it.
	maxDatagramDelay = 750 * time.Millisecond
)

// receiveBuffer has an extra byte, which makes Frame.Append reject a datagram that the buffer has truncated.
type receiveBuffer [udpframe.MaxPayloadSize + 1]byte

var receiveBuffers = sync.Pool{New: func() any { return new(receiveBuffer) }}

// packetConn is the part of *net.UDPConn that an association uses.
type packetConn interface {
	ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort(payload []byte, destination netip.AddrPort) (int, error)
	Close() error
}

func listenUDP(source netip.Addr) (packetConn, error) {
	return net.ListenUDP("udp", &net.UDPAddr{IP: source.AsSlice()})
}

// association relays between the frames of a wire.NetworkUDP flow and its UDP
// sockets. It drops datagrams to denied destinations, and datagrams from IP
// addresses to which the flow has not sent.
type association struct {
	dialer *Dialer
	user   wire.UserID
	family wire.Family
	socket *messageSocket
	state  *allocation
	ports  []*allocation
	// conns has one socket per source address. Without a source pool, one serves both families.
	conns map[netip.Addr]packetConn
	names nameTable

	peerMutex sync.Mutex
	// peers maps an address to the host that the flow last named for it.
	peers *chargedTable[netip.Addr, string]
}

func (d *Dialer) openAssociation(user wire.UserID, family wire.Family) (machine.Socket, wire.Reason) {
	socket, state := d.newMessageSocket(user), &allocation{quota: d.config.Budget.state, user: user}
	a := &association{
		dialer: d, user: user, family: family, socket: socket, conns: map[netip.Addr]packetConn{},
		state: state,
		names: nameTable{entries: newChargedTable[string, *pinnedName](state, maxPinnedNameCount, nameStateBytes)},
		peers: newChargedTable[netip.Addr, string](state, maxPeerCount, peerStateBytes),
	}
	socket.handleMessage, socket.handleEnd = a.sendDatagrams, a.closeConns
	for _, family := range families {
		if source, found := d.config.Sources.selectSource(user, family); found && a.conns[source] == nil {
			if reason := a.openConn(source); reason != wire.ReasonNone {
				socket.Reset()
				return nil, reason
			}
		}
	}
	for _, conn := range a.conns {
		go a.receiveDatagrams(conn)
	}
	return socket, wire.ReasonNone
}

func (a *association) openConn(source netip.Addr) wire.Reason {
	port := &allocation{quota: a.dialer.config.Budget.getPortQuota(source), user: a.user}
	if a.ports = append(a.ports, port); !a.state.acquireAmount(socketStateBytes) || !port.acquireAmount(1) {
		return wire.ReasonUserLimit
	}
	conn, err := a.dialer.listenUDP(source)
	if err != nil {
		return wire.ClassifySocketError(err)
	}
	a.conns[source] = conn
	return wire.ReasonNone
}

func (a *association) closeConns() {
	for _, conn := range a.conns {
		_ = conn.Close()
	}
	a.state.releaseAll()
	for _, port := range a.ports {
		port.releaseAll()
	}
	a.socket.endInput(io.EOF)
}

func (a *association) sendDatagrams(encoded []byte) {
	err := udpframe.DecodeFrames(encoded, func(frame udpframe.Frame) {
		if literal, err := netip.ParseAddr(frame.Host); err == nil {
			a.sendDatagram(frame, literal)
		} else {
			a.sendToName(frame)
		}
	})
	if err != nil {
		a.socket.endInput(err)
	}
}

// sendDatagram sends frame to the first of addresses that is allowed and has a route, and reports whether there is one.
func (a *association) sendDatagram(frame udpframe.Frame, addresses ...netip.Addr) bool {
	for _, address := range addresses {
		destination := netip.AddrPortFrom(address.Unmap(), frame.Port)
		source, found := a.dialer.config.Sources.selectSource(a.user, wire.GetFamily(address))
		if !found || !a.dialer.policy.isAllowed(destination) || a.dialer.policy.isNameDenied(frame.Host) {
			continue
		}
		a.dialer.config.FlowLog.AddDatagram(flowlog.Record{User: a.user, Network: "udp", Destination: destination, Source: source})
		a.peerMutex.Lock()
		a.peers.putEntry(destination.Addr(), frame.Host)
		a.peerMutex.Unlock()
		if _, err := a.conns[source].WriteToUDPAddrPort(frame.Payload, destination); err == nil {
			return true
		}
	}
	return false
}

// receiveDatagrams runs until conn is closed, and holds no buffer while it waits.
func (a *association) receiveDatagrams(conn packetConn) {
	for err := error(nil); !errors.Is(err, net.ErrClosed); err = a.receiveDatagram(conn) {
		if conn, hasDescriptor := conn.(syscall.Conn); hasDescriptor {
			netio.WaitForDatagram(conn)
		}
	}
}

func (a *association) receiveDatagram(conn packetConn) error {
	buffer := receiveBuffers.Get().(*receiveBuffer)
	defer receiveBuffers.Put(buffer)
	size, source, err := conn.ReadFromUDPAddrPort(buffer[:])
	address := source.Addr().Unmap()
	if err != nil || !a.isPeerAllowed(netip.AddrPortFrom(address, source.Port())) {
		return err
	}
	encoded, err := udpframe.Frame{Host: address.String(), Port: source.Port(), Payload: buffer[:size]}.Append(nil)
	if err == nil {
		a.socket.deliverMessage(encoded, netio.Now().Add(a.dialer.maxDatagramDelay))
	}
	return err
}

func (a *association) isPeerAllowed(peer netip.AddrPort) bool {
	a.peerMutex.Lock()
	defer a.peerMutex.Unlock()
	host, found := a.peers.getEntry(peer.Addr())
	return found && !a.dialer.policy.isListed(host, peer)
}
