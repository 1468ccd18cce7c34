package runner

import (
	"context"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
)

// directoryGate forwards one gateway's connections to the directories, and
// discards their bytes during a partition. Unlike a packet filter it needs no privilege.
type directoryGate struct {
	// partitionCount is the number of partition_gateways events in effect.
	partitionCount atomic.Int32
}

// forwardPort listens at listenAddress until ctx ends and returns the port that leads to target.
func (g *directoryGate) forwardPort(ctx context.Context, listenAddress netip.Addr, target netip.AddrPort) (netip.AddrPort, error) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(listenAddress, 0)))
	if err != nil {
		return netip.AddrPort{}, err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go g.forwardConnection(ctx, client, target)
		}
	}()
	return netip.ParseAddrPort(listener.Addr().String())
}

func (g *directoryGate) forwardConnection(ctx context.Context, client net.Conn, target netip.AddrPort) {
	server, err := new(net.Dialer).DialContext(ctx, "tcp", target.String())
	if err != nil {
		_ = client.Close()
		return
	}
	go g.copyStream(client, server)
	g.copyStream(server, client)
}

// copyStream stays silent after its first discarded byte, because the stream has a gap from there.
func (g *directoryGate) copyStream(destination, source net.Conn) {
	defer func() { _ = destination.Close() }()
	buffer := make([]byte, 32<<10)
	for {
		count, err := source.Read(buffer)
		if g.partitionCount.Load() > 0 {
			_, _ = io.Copy(io.Discard, source)
			return
		}
		if _, writeErr := destination.Write(buffer[:count]); err != nil || writeErr != nil {
			return
		}
	}
}
