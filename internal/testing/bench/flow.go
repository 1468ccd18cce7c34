//go:build linux

package bench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"
)

// ioTimeout limits each read. It exceeds the promised 10 s, so that a longer stall is measured.
const ioTimeout = 30 * time.Second

var (
	loopbackAddress = netip.MustParseAddrPort("127.0.0.1:0")
	errRefused      = errors.New("the proxy refused the flow")
)

// direction selects which end of a flow writes.
type direction string

const (
	download direction = "download"
	upload   direction = "upload"
)

func (d direction) getOpposite() direction {
	if d == download {
		return upload
	}
	return download
}

// flow holds both ends of one connection through the network.
type flow struct{ application, origin *net.TCPConn }

// openFlow connects through the SOCKS5 proxy to a new origin. Both ends close when ctx ends.
func (c *cluster) openFlow(ctx context.Context) (*flow, error) {
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(loopbackAddress))
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	application, err := net.DialTCP("tcp4", nil, net.TCPAddrFromAddrPort(c.proxyAddress))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { application.Close() })
	if err := requestSOCKSConnect(application, listener.Addr().(*net.TCPAddr).AddrPort()); err != nil {
		return nil, err
	}
	_ = listener.SetDeadline(time.Now().Add(ioTimeout)) // AcceptTCP reports a closed listener.
	origin, err := listener.AcceptTCP()
	if err != nil {
		return nil, fmt.Errorf("the proxy reported success, but the origin has no connection: %w", err)
	}
	context.AfterFunc(ctx, func() { origin.Close() })
	return &flow{application, origin}, nil
}

// requestSOCKSConnect distinguishes a refusal from a broken handshake, which x/net/proxy's errors do not.
func requestSOCKSConnect(conn net.Conn, target netip.AddrPort) error {
	const version, noAuthentication, connectCommand, ipv4Type = 5, 0, 1, 1
	request := append([]byte{version, 1, noAuthentication, version, connectCommand, 0, ipv4Type}, target.Addr().Unmap().AsSlice()...)
	if _, err := conn.Write(binary.BigEndian.AppendUint16(request, target.Port())); err != nil {
		return err
	}
	_ = conn.SetReadDeadline(time.Now().Add(ioTimeout)) // Read reports a closed connection.
	var replies [2 + 10]byte
	if _, err := io.ReadFull(conn, replies[:]); err != nil {
		return fmt.Errorf("read the SOCKS5 reply: %w", err)
	}
	if code := replies[3]; code != 0 {
		return fmt.Errorf("%w with SOCKS5 code %d", errRefused, code)
	}
	return nil
}

func (f *flow) getEnds(d direction) (writer, reader *net.TCPConn) {
	if d == download {
		return f.origin, f.application
	}
	return f.application, f.origin
}

// transferOnNewFlow opens a flow, runs t on it, and verifies the EOF in both directions.
func (c *cluster) transferOnNewFlow(ctx context.Context, t transfer) (transferResult, error) {
	ctx, closeFlow := context.WithCancel(ctx)
	defer closeFlow()
	startTime := time.Now()
	opened, err := c.openFlow(ctx)
	openDuration := time.Since(startTime)
	if err != nil {
		return transferResult{openDuration: openDuration}, err
	}
	result, err := opened.runTransfer(t)
	if result.openDuration = openDuration; err == nil {
		_, err = opened.runTransfer(transfer{direction: t.direction.getOpposite()})
	}
	return result, err
}
