package egress

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/udpframe"
)

const (
	// peerGenerationSize is the number of latest destinations from which replies are always accepted.
	peerGenerationSize = 512
	maxCachedNameCount = 64
	nameCacheLifetime  = 30 * time.Second
)

// packetConn is the part of *net.UDPConn that an association uses.
type packetConn interface {
	ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort(payload []byte, destination netip.AddrPort) (int, error)
	Close() error
}

func listenUDP(source netip.Addr) (packetConn, error) {
	return net.ListenUDP("udp", &net.UDPAddr{IP: source.AsSlice()})
}

type cachedName struct {
	// addresses is empty if the name did not resolve or is denied.
	addresses []netip.AddrPort
	expiry    time.Time
}

// association relays between the frames of a wire.NetworkUDP flow and one UDP
// socket. It drops datagrams to denied destinations, and datagrams from IP
// addresses to which the flow has not sent.
type association struct {
	dialer *Dialer
	stream *netio.PipeConn
	conn   packetConn
	names  map[wire.Target]cachedName

	// mutex guards the two generations of peers.
	mutex                sync.Mutex
	peers, previousPeers map[netip.Addr]bool
}

func (d *Dialer) openAssociation() (machine.Socket, wire.Reason) {
	conn, err := d.listenUDP(d.config.Source)
	if err != nil {
		return nil, classifySocketError(err)
	}
	socket, stream := netio.NewPipe(d.loop.Post)
	flow := &association{dialer: d, stream: stream, conn: conn, names: map[wire.Target]cachedName{}, peers: map[netip.Addr]bool{}}
	go flow.relayDatagrams()
	return socket, wire.ReasonNone
}

// relayDatagrams runs until the stream from the sender ends.
func (a *association) relayDatagrams() {
	var receiver sync.WaitGroup
	receiver.Go(a.receiveDatagrams)
	if err := a.sendDatagrams(); !errors.Is(err, io.EOF) {
		a.stream.Abort()
	}
	_ = a.conn.Close()
	receiver.Wait()
	_ = a.stream.Close()
}

func (a *association) sendDatagrams() error {
	for reader := udpframe.NewReader(a.stream); ; {
		frame, err := reader.ReadFrame()
		if err != nil {
			return err
		}
		if addresses := a.resolveDestination(frame.Host, frame.Port); len(addresses) > 0 {
			a.addPeer(addresses[0].Addr())
			_, _ = a.conn.WriteToUDPAddrPort(frame.Payload, addresses[0])
		}
	}
}

// resolveDestination returns the allowed addresses of host.
func (a *association) resolveDestination(host string, port uint16) []netip.AddrPort {
	if literal, err := netip.ParseAddr(host); err == nil {
		addresses, _ := a.dialer.selectAddresses([]netip.Addr{literal}, port)
		return addresses
	}
	key := wire.Target{Host: host, Port: port}
	if entry := a.names[key]; time.Now().Before(entry.expiry) {
		return entry.addresses
	}
	if len(a.names) == maxCachedNameCount {
		clear(a.names)
	}
	addresses, reason := a.dialer.resolveName(host, port)
	if reason != wire.ReasonOverloaded {
		a.names[key] = cachedName{addresses, time.Now().Add(nameCacheLifetime)}
	}
	return addresses
}

func (a *association) receiveDatagrams() {
	// The extra byte makes Append reject a datagram that the buffer has truncated.
	payload := make([]byte, udpframe.MaxPayloadSize+1)
	var encoded []byte
	for {
		size, source, err := a.conn.ReadFromUDPAddrPort(payload)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		address := source.Addr().Unmap()
		if err != nil || !a.hasPeer(address) {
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

func (a *association) addPeer(address netip.Addr) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.peers) == peerGenerationSize {
		a.peers, a.previousPeers = map[netip.Addr]bool{}, a.peers
	}
	a.peers[address] = true
}

func (a *association) hasPeer(address netip.Addr) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.peers[address] || a.previousPeers[address]
}
