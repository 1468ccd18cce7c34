package direct

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"

	"lirra.example/lirra/internal/lru"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/wire/udpframe"
)

const maxPeerCount = 1024

// association converts between a stream of frames and the datagrams of one socket.
type association struct {
	dialer *Dialer
	socket *net.UDPConn
	stream *netio.PipeConn
	// addresses caches the lookups of sendDatagrams.
	addresses *lru.Cache[string, netip.Addr]

	mutex sync.Mutex
	// sourceHosts has an entry for each address that may send: the host under which the application sees it.
	sourceHosts *lru.Cache[netip.Addr, string]
}

// openUDP returns the stream of a socket that lasts until ctx ends or the stream does.
func (d *Dialer) openUDP(ctx context.Context) (machine.Socket, error) {
	socket, err := (&net.ListenConfig{Control: d.system.Control}).ListenPacket(ctx, "udp", ":0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	loopEnd, stream := netio.NewPipe(d.loop.Post)
	a := &association{
		dialer: d, socket: socket.(*net.UDPConn), stream: stream,
		addresses: lru.New[string, netip.Addr](maxPeerCount), sourceHosts: lru.New[netip.Addr, string](maxPeerCount),
	}
	go a.sendDatagrams(ctx)
	go a.receiveDatagrams()
	return loopEnd, nil
}

// sendDatagrams drops a datagram that it cannot send, as a network would.
func (a *association) sendDatagrams(ctx context.Context) {
	defer a.socket.Close()
	for reader := udpframe.NewReader(a.stream); ; {
		frame, err := reader.ReadFrame()
		if err != nil {
			return
		}
		if address := a.resolveHost(ctx, frame.Host); address.IsValid() {
			sourceHost := address.String()
			if IsSynthetic(frame.Host) {
				sourceHost = frame.Host
			}
			a.mutex.Lock()
			a.sourceHosts.Put(address, sourceHost)
			a.mutex.Unlock()
			_, _ = a.socket.WriteToUDPAddrPort(frame.Payload, netip.AddrPortFrom(address, frame.Port))
		}
	}
}

// resolveHost prefers IPv4, as a gateway does. It returns zero after a failure.
func (a *association) resolveHost(ctx context.Context, host string) netip.Addr {
	if address, found := a.addresses.Get(host); found {
		return address
	}
	name, err := a.dialer.Names.findHost(host)
	if err != nil {
		return netip.Addr{}
	}
	addresses, err := a.dialer.system.Resolver.LookupNetIP(ctx, "ip", name)
	if err != nil {
		return netip.Addr{}
	}
	address := addresses[max(0, slices.IndexFunc(addresses, func(address netip.Addr) bool { return address.Unmap().Is4() }))].Unmap()
	a.addresses.Put(host, address)
	return address
}

func (a *association) receiveDatagrams() {
	defer func() { _ = a.stream.CloseWrite() }()
	var encoded []byte
	for payload := make([]byte, udpframe.MaxPayloadSize); ; {
		size, source, err := a.socket.ReadFromUDPAddrPort(payload)
		if err != nil {
			return
		}
		a.mutex.Lock()
		host, isPeer := a.sourceHosts.Get(source.Addr().Unmap())
		a.mutex.Unlock()
		if isPeer {
			encoded, _ = udpframe.Frame{Host: host, Port: source.Port(), Payload: payload[:size]}.Append(encoded[:0]) // The host and the size are valid.
			if _, err := a.stream.Write(encoded); err != nil {
				return
			}
		}
	}
}
