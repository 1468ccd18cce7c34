package client

import (
	"context"
	"net"
	"net/netip"
	"slices"
)

// nameServersConn sends each query to all servers behind a local cache. The resolver takes
// them for one server, so it would never try the second if the first did not answer.
type nameServersConn struct {
	*net.UDPConn
	servers []netip.AddrPort
}

func dialNameServers(ctx context.Context, config net.ListenConfig, addresses []string) (net.Conn, error) {
	var servers []netip.AddrPort
	for _, address := range addresses {
		server, err := netip.ParseAddrPort(address)
		if err != nil {
			return nil, err
		} else if !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
	}
	socket, err := config.ListenPacket(ctx, "udp", ":0")
	if err != nil {
		return nil, err
	}
	return nameServersConn{socket.(*net.UDPConn), servers}, nil
}

// Write fails only if it reaches no server.
func (c nameServersConn) Write(query []byte) (count int, err error) {
	for _, server := range c.servers {
		if sentCount, sendError := c.WriteToUDPAddrPort(query, server); count == 0 {
			count, err = sentCount, sendError
		}
	}
	return count, err
}

// Read returns the next datagram from one of the servers.
func (c nameServersConn) Read(answer []byte) (int, error) {
	for {
		count, source, err := c.ReadFromUDPAddrPort(answer)
		isSource := func(server netip.AddrPort) bool {
			return server.Port() == source.Port() && server.Addr().WithZone("") == source.Addr().Unmap().WithZone("")
		}
		if err != nil || slices.ContainsFunc(c.servers, isSource) {
			return count, err
		}
	}
}
