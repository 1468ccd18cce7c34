package worker

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/proxy"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/workload"
)

const (
	proxyConnectTimeout = 5 * time.Second
	// These estimate the IP and TCP headers of a directory connection: one per
	// segment and its acknowledgment, and seven to open and close.
	tcpHeaderBytes, tcpSegmentBytes, tcpControlSegmentCount = 52, 1400, 7
)

// meteredConn counts a directory connection's bytes.
type meteredConn struct {
	net.Conn
	meter *population.DirectoryMeter
}

func (c meteredConn) Read(buffer []byte) (int, error) { return c.countBytes(c.Conn.Read(buffer)) }
func (c meteredConn) Write(data []byte) (int, error)  { return c.countBytes(c.Conn.Write(data)) }

func (c meteredConn) countBytes(count int, err error) (int, error) {
	c.meter.AddBytes(count + 2*tcpHeaderBytes*((count+tcpSegmentBytes-1)/tcpSegmentBytes))
	return count, err
}

func (w *worker) newDirectory(host machine.Host, meter *population.DirectoryMeter) discovery.Directory {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		meter.AddAttempt()
		dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(meter.GetAddress(), 0))}
		conn, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			meter.AddBytes(2 * tcpHeaderBytes)
			return nil, err
		}
		meter.AddBytes(tcpControlSegmentCount * tcpHeaderBytes)
		return meteredConn{conn, meter}, nil
	}
	return discovery.NewClient(context.Background(), host, identity.NewStaticManifestStore(w.Manifest), meter.Credential, dial)
}

func (w *worker) startProxy(target *sender.Sender) (workload.Dialer, func(), error) {
	loopback := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 0)
	server, err := proxy.Listen(loopback, client.NewOpener(w.loop, target), proxy.Config{})
	if err != nil {
		return nil, nil, fmt.Errorf("start a user's SOCKS5 proxy: %w", err)
	}
	return workload.NewSOCKSDialer(func(done func(machine.Time, machine.Socket, error)) {
		w.loop.DialTCP(server.GetAddress(), netip.Addr{}, proxyConnectTimeout, done)
	}), server.Close, nil
}
