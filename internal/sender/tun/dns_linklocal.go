package tun

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/miekg/dns"
)

// ResolverPorts are the ports at which a stack answers this machine's queries.
type ResolverPorts struct{ UDP, TCP uint16 }

// ListOwnAddresses returns the addresses of this machine, or none after an error.
func ListOwnAddresses() (addresses []netip.Addr) {
	subnets, _ := net.InterfaceAddrs()
	for _, subnet := range subnets {
		if prefix, err := netip.ParsePrefix(subnet.String()); err == nil {
			addresses = append(addresses, prefix.Addr())
		}
	}
	return addresses
}

func isOwnAddress(source netip.AddrPort) bool {
	return slices.Contains(ListOwnAddresses(), source.Addr().WithZone("").Unmap())
}

// ListenForLinkLocalQueries returns the ports to which the firewall can redirect the queries that
// cannot enter the device. The first successful call opens them. It must not be called concurrently.
func (s *Stack) ListenForLinkLocalQueries() (ResolverPorts, error) {
	if s.resolverPorts != (ResolverPorts{}) {
		return s.resolverPorts, nil
	}
	socket, err := net.ListenUDP("udp", nil)
	if err != nil {
		return ResolverPorts{}, fmt.Errorf("listen for redirected DNS queries: %w", err)
	}
	listener, err := net.ListenTCP("tcp", nil)
	if err != nil {
		return ResolverPorts{}, fmt.Errorf("listen for redirected DNS queries: %w", errors.Join(err, socket.Close()))
	}
	context.AfterFunc(s.resolver.lifetime, func() { _ = socket.Close() })
	go s.resolver.serveRedirectedDatagrams(socket)
	s.resolver.config.Server.AcceptConnections(listener, s.resolver.handleRedirectedStream)
	s.resolverPorts = ResolverPorts{UDP: uint16(socket.LocalAddr().(*net.UDPAddr).Port), TCP: uint16(listener.Addr().(*net.TCPAddr).Port)}
	return s.resolverPorts, nil
}

func (r *resolver) serveRedirectedDatagrams(socket *net.UDPConn) {
	for buffer := make([]byte, dns.MaxMsgSize); r.lifetime.Err() == nil; {
		size, source, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil || !isOwnAddress(source) {
			continue
		}
		if query, isValid := parseQuery(buffer[:size]); isValid {
			r.answerDatagram(query, func(response []byte) { _, _ = socket.WriteToUDPAddrPort(response, source) })
		}
	}
}

func (r *resolver) handleRedirectedStream(conn net.Conn) {
	if !isOwnAddress(conn.RemoteAddr().(*net.TCPAddr).AddrPort()) || !r.config.Server.ReserveDescriptor() {
		_ = conn.Close()
		return
	}
	go func() {
		defer r.config.Server.ReleaseDescriptor()
		_ = r.serveStream(conn.(*net.TCPConn), nil)
	}()
}
