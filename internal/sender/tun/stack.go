// Package tun carries the TCP, UDP and DNS traffic of a TUN device through a sender.
package tun

import (
	"context"
	"net/netip"

	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/proxy"
	"lirra.example/lirra/internal/sender/tun/packet"
	"lirra.example/lirra/internal/sender/tun/rewrite"
)

// The addresses of the device. The next address in each prefix is the source of
// translated connections, and can be configured as the DNS server.
var (
	IPv4Prefix = netip.MustParsePrefix("100.108.105.113/30")
	IPv6Prefix = netip.MustParsePrefix("fd6c:6972:7261::1/126")
)

// Translator is a rewrite.Rewriter, in this process or another.
type Translator interface {
	AddMapping(mapping rewrite.Mapping, syn []byte)
	RemoveMapping(mapping rewrite.Mapping)
	ResetConnection(original rewrite.Endpoints)
}

// Config holds the parameters of a Stack.
type Config struct {
	// Device must have the address of IPv4Prefix, and may have that of IPv6Prefix.
	Device     rewrite.Device
	Translator Translator
	Opener     *client.Opener
	// Server accepts the translated connections, within its descriptor limit.
	Server *proxy.Server
	// IsSystemResolver, which may be nil, reports whether a public address is the machine's own DNS server.
	IsSystemResolver func(netip.Addr) bool
	// ClassifyUDPSources, which may be nil, returns those of sources whose socket is closed, and those whose socket is not this machine's. It may modify sources.
	ClassifyUDPSources func(sources []netip.AddrPort) (closed, foreign []netip.AddrPort)
}

// Stack handles the packets that the translator has no mapping for. It is safe for concurrent use.
type Stack struct {
	device   rewrite.Device
	resolver *resolver
	tcp      *tcpTable
	udp      *udpTable
	// resolverPorts is zero until ListenForLinkLocalQueries.
	resolverPorts ResolverPorts
}

// StartStack returns a stack that runs until ctx ends.
func StartStack(ctx context.Context, config Config) (*Stack, error) {
	names := newResolver(ctx, config)
	connections, err := startTCPTable(config, names)
	return &Stack{device: config.Device, resolver: names, tcp: connections, udp: newUDPTable(ctx, config)}, err
}

// HandlePacket does not block, and does not retain p.
func (s *Stack) HandlePacket(p packet.Packet) {
	switch {
	case p.Destination.Addr().IsMulticast():
	case p.Protocol == packet.TCP:
		s.tcp.handleSegment(p)
	case p.Protocol == packet.UDP && s.resolver.interceptDatagram(p):
	case p.Protocol == packet.UDP:
		s.udp.handleDatagram(p)
	case p.IsEchoRequest():
		s.device.WritePacket(p.BuildUnreachable(packet.Prohibited))
	default:
		if remote, local, isValid := p.ParsePortUnreachable(); isValid {
			s.udp.handlePortUnreachable(local, remote)
		}
	}
}
