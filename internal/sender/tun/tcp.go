package tun

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/proxy"
	"lirra.example/lirra/internal/sender/tun/packet"
	"lirra.example/lirra/internal/sender/tun/rewrite"
	"lirra.example/lirra/internal/wire"
)

const (
	// handshakeTimeout ends a flow whose application has abandoned its connect call.
	handshakeTimeout = 5 * time.Second
	// mappingRetention lets the last FIN or RST of an ended flow pass.
	mappingRetention = 5 * time.Second
	// maxConnectionCount leaves enough translated ports free for a short search.
	maxConnectionCount = 60_000
)

// connection is an application's TCP connection, from its first SYN until mappingRetention after its end.
type connection struct {
	syn     packet.Packet
	mapping rewrite.Mapping
	// isMapped is set once the origin has accepted, and isAccepted once the listener has.
	isMapped, isAccepted bool
	// attach takes the accepted socket, and abort replaces it after handshakeTimeout.
	attach func(*net.TCPConn)
	abort  func()
}

// tcpTable withholds each SYN until the origin has accepted, so that connect reports the origin's answer.
type tcpTable struct {
	config   Config
	resolver *resolver

	mutex      sync.Mutex
	listeners  map[wire.Family]netip.AddrPort
	byOriginal map[rewrite.Endpoints]*connection
	// byPort is keyed by the translated source port.
	byPort   map[uint16]*connection
	lastPort uint16
}

func startTCPTable(config Config, names *resolver) (*tcpTable, error) {
	t := &tcpTable{
		config: config, resolver: names, listeners: map[wire.Family]netip.AddrPort{},
		byOriginal: map[rewrite.Endpoints]*connection{}, byPort: map[uint16]*connection{},
	}
	for _, ip := range []netip.Addr{IPv4Prefix.Addr(), IPv6Prefix.Addr()} {
		if listener, err := proxy.ListenTCP(netip.AddrPortFrom(ip, 0)); err == nil {
			t.listeners[wire.GetFamily(ip)] = netip.AddrPortFrom(ip, uint16(listener.Addr().(*net.TCPAddr).Port))
			config.Server.AcceptConnections(listener, t.handleAccepted)
		} else if ip.Is4() {
			return nil, fmt.Errorf("the TUN device needs the address %s: %w", IPv4Prefix, err)
		}
	}
	return t, nil
}

func (t *tcpTable) handleSegment(p packet.Packet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch known := t.byOriginal[rewrite.GetEndpoints(p)]; {
	case p.HasFlag(packet.FlagRST):
	case !p.HasFlag(packet.FlagSYN) || p.HasFlag(packet.FlagACK):
		// The translator passes the packets of a known connection until it has the mapping.
		if known == nil && p.Source != t.listeners[wire.GetFamily(p.Source.Addr())] {
			t.config.Device.WritePacket(p.BuildReset())
		}
	case known == nil || known.syn.GetSequenceNumber() != p.GetSequenceNumber():
		if known != nil {
			t.removeConnection(known)
		}
		t.openConnection(p.Clone())
	case known.isMapped:
		t.config.Translator.AddMapping(known.mapping, p.Bytes)
	}
}

// openConnection runs with the mutex held.
func (t *tcpTable) openConnection(syn packet.Packet) {
	listener, hasListener := t.listeners[wire.GetFamily(syn.Source.Addr())]
	if !hasListener || len(t.byPort) == maxConnectionCount || !t.config.Server.ReserveDescriptor() {
		t.config.Device.WritePacket(syn.BuildUnreachable(packet.NetworkUnreachable))
		return
	}
	for t.lastPort++; t.lastPort == 0 || t.byPort[t.lastPort] != nil; {
		t.lastPort++
	}
	c := &connection{syn: syn, mapping: rewrite.Mapping{
		Original:   rewrite.GetEndpoints(syn),
		Translated: rewrite.Endpoints{Source: netip.AddrPortFrom(listener.Addr().Next(), t.lastPort), Destination: listener},
	}}
	t.byOriginal[c.mapping.Original], t.byPort[t.lastPort] = c, c
	// The sender's loop must not wait for the mutex or the translator.
	handleOpened, handleClosed := func() { go t.handleOpened(c) }, func(err error) { go t.handleClosed(c, err) }
	switch target := (wire.Target{Host: syn.Destination.Addr().String(), Port: syn.Destination.Port()}); {
	case t.resolver.isIntercepted(syn.Destination):
		go t.acceptDNSStream(c, nil)
	case target.Port == DNSPort && t.config.Opener.HasRoutes():
		go func() {
			if server, err := t.config.Opener.Dial(t.resolver.lifetime, target); err == nil {
				t.acceptDNSStream(c, server)
			} else {
				t.handleClosed(c, err)
			}
		}()
	default:
		reservation := t.config.Opener.ReserveFlow(target, handleOpened, handleClosed)
		c.attach, c.abort = func(conn *net.TCPConn) { reservation.Attach(conn, syn.Source, syn.Destination) }, reservation.Abort
	}
}

// acceptDNSStream gives c to the resolver. server is nil if the resolver answers all queries.
func (t *tcpTable) acceptDNSStream(c *connection, server *client.Conn) {
	c.attach = func(conn *net.TCPConn) {
		go func() {
			_ = t.resolver.serveStream(conn, server)
			t.handleClosed(c, nil)
		}()
	}
	c.abort = func() {
		if server != nil {
			server.Abort()
		}
		go t.handleClosed(c, nil)
	}
	t.handleOpened(c)
}

func (t *tcpTable) handleOpened(c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c.isMapped = t.byOriginal[c.mapping.Original] == c; c.isMapped {
		t.config.Translator.AddMapping(c.mapping, c.syn.Bytes)
	}
	time.AfterFunc(handshakeTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if !c.isAccepted {
			t.endConnection(c)
			c.abort()
		}
	})
}

func (t *tcpTable) handleAccepted(accepted net.Conn) {
	conn, remote := accepted.(*net.TCPConn), accepted.RemoteAddr().(*net.TCPAddr).AddrPort()
	_ = conn.SetLinger(0)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c := t.byPort[remote.Port()]; c != nil && c.isMapped && !c.isAccepted && c.mapping.Translated.Source.Addr() == remote.Addr().Unmap() {
		c.isAccepted = true
		c.attach(conn)
	} else {
		_ = conn.Close()
	}
}

func (t *tcpTable) handleClosed(c *connection, err error) {
	t.config.Server.ReleaseDescriptor()
	if flowError, found := errors.AsType[*client.FlowError](err); found && !flowError.Opened {
		t.mutex.Lock()
		t.endConnection(c)
		t.mutex.Unlock()
		t.config.Device.WritePacket(buildRefusal(c.syn, err))
	} else {
		t.scheduleEnd(c)
	}
}

// scheduleEnd also waits for a FIN that a full receive window delays. The kernel limits that time.
func (t *tcpTable) scheduleEnd(c *connection) {
	time.AfterFunc(mappingRetention, func() {
		if netio.IsFINUnacknowledged(c.mapping.Translated.Destination, c.mapping.Translated.Source) {
			t.scheduleEnd(c)
			return
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.endConnection(c)
	})
}

// endConnection is removeConnection that also resets the application's socket, if it has missed the flow's end.
func (t *tcpTable) endConnection(c *connection) {
	needsReset := c.isMapped && t.byOriginal[c.mapping.Original] == c
	if t.removeConnection(c); needsReset {
		t.config.Translator.ResetConnection(c.mapping.Original)
	}
}

// removeConnection runs with the mutex held, possibly more than once.
func (t *tcpTable) removeConnection(c *connection) {
	if t.byOriginal[c.mapping.Original] != c {
		return
	}
	delete(t.byOriginal, c.mapping.Original)
	delete(t.byPort, c.mapping.Translated.Source.Port())
	if c.isMapped {
		t.config.Translator.RemoveMapping(c.mapping)
	}
}

// buildRefusal returns the packet that makes the application's connect call fail with err's cause.
func buildRefusal(syn packet.Packet, err error) []byte {
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return syn.BuildReset()
	case errors.Is(err, syscall.EACCES):
		return syn.BuildUnreachable(packet.Prohibited)
	case errors.Is(err, syscall.EHOSTUNREACH), errors.Is(err, syscall.ETIMEDOUT):
		return syn.BuildUnreachable(packet.HostUnreachable)
	default:
		return syn.BuildUnreachable(packet.NetworkUnreachable)
	}
}
