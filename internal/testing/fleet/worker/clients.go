package worker

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/proxy"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/workload"
	"lirra.example/lirra/internal/testing/link"
)

const (
	proxyConnectTimeout = 5 * time.Second
	// These estimate the IP and TCP headers of a directory connection: one per
	// segment and its acknowledgment, and seven to open and close.
	tcpHeaderBytes, tcpSegmentBytes, tcpControlSegmentCount = 52, 1400, 7
)

// meteredConn counts a directory connection's bytes, and delays each answer by the round trip between two regions.
type meteredConn struct {
	net.Conn
	meter     *population.DirectoryMeter
	regionRTT time.Duration
	// answerTime is the earliest time of an answer to the last write, in Unix nanoseconds.
	answerTime atomic.Int64
}

func (c *meteredConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	time.Sleep(time.Until(time.Unix(0, c.answerTime.Load())))
	return c.countBytes(count, err)
}

func (c *meteredConn) Write(data []byte) (int, error) {
	c.answerTime.Store(time.Now().Add(c.regionRTT).UnixNano())
	return c.countBytes(c.Conn.Write(data))
}

func (c *meteredConn) countBytes(count int, err error) (int, error) {
	c.meter.AddBytes(count + 2*tcpHeaderBytes*((count+tcpSegmentBytes-1)/tcpSegmentBytes))
	return count, err
}

func (w *worker) newDirectory(host machine.Host, meter *population.DirectoryMeter) discovery.Directory {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		target, source := netip.MustParseAddrPort(address), meter.GetAddress()
		switch {
		case target.Addr().Is4():
			meter.AddAttempt()
		case meter.User.Link.IsDualStack:
			source = link.GetIPv6Address(source)
		default:
			return nil, syscall.ENETUNREACH
		}
		regionRTT := meter.GetRegionRTT(target)
		time.Sleep(regionRTT)
		dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))}
		conn, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			meter.AddBytes(2 * tcpHeaderBytes)
			return nil, err
		}
		meter.AddBytes(tcpControlSegmentCount * tcpHeaderBytes)
		return &meteredConn{Conn: conn, meter: meter, regionRTT: regionRTT}, nil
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
