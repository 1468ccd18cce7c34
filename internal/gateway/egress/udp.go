package egress

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"

	"lirra.example/lirra/internal/gateway/flowlog"
	"lirra.example/lirra/internal/lru"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/udpframe"
)

// maxPeerCount bounds the latest destinations from which replies are accepted.
const maxPeerCount = 1024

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
	stream *netio.PipeConn
	// conns has one socket per source address. Without a source pool, one serves both families.
	conns map[netip.Addr]packetConn
	names nameTable

	peerMutex sync.Mutex
	// peers maps an address to the host that the flow last named for it.
	peers *lru.Cache[netip.Addr, string]
}

func (d *Dialer) openAssociation(user wire.UserID, family wire.Family) (machine.Socket, wire.Reason) {
	socket, stream := netio.NewPipe(d.loop.Post)
	a := &association{
		dialer: d, user: user, family: family, stream: stream, conns: map[netip.Addr]packetConn{},
		names: nameTable{entries: lru.New[string, *pinnedName](maxPinnedNameCount)}, peers: lru.New[netip.Addr, string](maxPeerCount),
	}
	for _, family := range families {
		if source, found := d.config.Sources.selectSource(user, family); found && a.conns[source] == nil {
			conn, err := d.listenUDP(source)
			if err != nil {
				a.closeConns()
				return nil, classifySocketError(err)
			}
			a.conns[source] = conn
		}
	}
	go a.relayDatagrams()
	return socket, wire.ReasonNone
}

func (a *association) closeConns() {
	for _, conn := range a.conns {
		_ = conn.Close()
	}
}

// relayDatagrams runs until the stream from the sender ends.
func (a *association) relayDatagrams() {
	var receivers sync.WaitGroup
	for _, conn := range a.conns {
		receivers.Go(func() { a.receiveDatagrams(conn) })
	}
	if err := a.sendDatagrams(); !errors.Is(err, io.EOF) {
		a.stream.Abort()
	}
	a.closeConns()
	receivers.Wait()
	_ = a.stream.Close()
}

func (a *association) sendDatagrams() error {
	for reader := udpframe.NewReader(a.stream); ; {
		frame, err := reader.ReadFrame()
		if err != nil {
			return err
		}
		if literal, err := netip.ParseAddr(frame.Host); err == nil {
			a.sendDatagram(frame, literal)
		} else {
			a.sendToName(frame)
		}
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
		a.peers.Put(destination.Addr(), frame.Host)
		a.peerMutex.Unlock()
		if _, err := a.conns[source].WriteToUDPAddrPort(frame.Payload, destination); err == nil {
			return true
		}
	}
	return false
}

func (a *association) receiveDatagrams(conn packetConn) {
	// The extra byte makes Append reject a datagram that the buffer has truncated.
	payload := make([]byte, udpframe.MaxPayloadSize+1)
	var encoded []byte
	for {
		size, source, err := conn.ReadFromUDPAddrPort(payload)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		address := source.Addr().Unmap()
		if err != nil || !a.isPeerAllowed(netip.AddrPortFrom(address, source.Port())) {
			continue
		}
		frame := udpframe.Frame{Host: address.String(), Port: source.Port(), Payload: payload[:size]}
		if encoded, err = frame.Append(encoded[:0]); err != nil {
			continue
		}
		if _, err := a.stream.Write(encoded); err != nil {
			return
		}
	}
}

func (a *association) isPeerAllowed(peer netip.AddrPort) bool {
	a.peerMutex.Lock()
	defer a.peerMutex.Unlock()
	host, found := a.peers.Get(peer.Addr())
	return found && !a.dialer.policy.isListed(host, peer)
}
