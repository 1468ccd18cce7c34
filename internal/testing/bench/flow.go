//go:build linux

package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/net/proxy"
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

// stream is a connection that can half-close.
type stream interface {
	net.Conn
	CloseWrite() error
}

// flow holds both ends of one connection through the network.
type flow struct{ application, origin stream }

type dialFunc = func(network, address string) (net.Conn, error)

// openFlow connects through the SOCKS5 proxy to a new origin. Both ends close when ctx ends.
func (c *cluster) openFlow(ctx context.Context) (*flow, error) { return dialFlow(ctx, c.dialSOCKS) }

func dialFlow(ctx context.Context, dial dialFunc) (*flow, error) {
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(loopbackAddress))
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	application, err := dial("tcp", listener.Addr().String())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { application.Close() })
	_ = listener.SetDeadline(time.Now().Add(ioTimeout)) // AcceptTCP reports a closed listener.
	origin, err := listener.AcceptTCP()
	if err != nil {
		return nil, fmt.Errorf("the proxy reported success, but the origin has no connection: %w", err)
	}
	context.AfterFunc(ctx, func() { origin.Close() })
	return &flow{application.(stream), origin}, nil
}

// Dial implements proxy.Dialer. It connects to the sender, and limits the wait for its reply.
func (c *cluster) Dial(string, string) (net.Conn, error) {
	conn, err := net.Dial("tcp", c.ProxyAddress.String())
	if err == nil {
		err = conn.SetReadDeadline(time.Now().Add(ioTimeout))
	}
	return conn, err
}

func (c *cluster) dialSOCKS(network, address string) (net.Conn, error) {
	dialer, err := proxy.SOCKS5("tcp", c.ProxyAddress.String(), nil, c)
	if err != nil {
		return nil, err
	}
	conn, err := dialer.Dial(network, address)
	// Only the text of the library's error tells a reply code from a broken handshake.
	if err != nil && strings.Contains(err.Error(), ": unknown error ") {
		err = fmt.Errorf("%w: %w", errRefused, err)
	}
	return conn, err
}

// dialHTTP discards bytes that follow the proxy's reply, so the origin must not send before it returns.
func (c *cluster) dialHTTP(network, address string) (net.Conn, error) {
	conn, err := c.Dial(network, address)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(conn, "CONNECT %s HTTP/1.0\r\n\r\n", address)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%w with %s", errRefused, response.Status)
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

func (f *flow) getEnds(d direction) (writer, reader stream) {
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
