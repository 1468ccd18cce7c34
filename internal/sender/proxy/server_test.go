package proxy

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"go.uber.org/goleak"

	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/client/clienttest"
	"lirra.example/lirra/internal/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func startProxy(t *testing.T, config Config) (*Server, *client.Client) {
	t.Parallel()
	user := clienttest.StartClient(t)
	server := clienttest.RequireValue(Listen(clienttest.LoopbackAddress, user.Opener, config))
	t.Cleanup(server.Close)
	return server, user
}

// sendRequest connects to server and writes request.
func sendRequest(t *testing.T, server *Server, request string) *net.TCPConn {
	conn := clienttest.RequireValue(net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(server.GetAddress())))
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(clienttest.Timeout))
	if request != "" {
		clienttest.RequireValue(io.WriteString(conn, request))
	}
	return conn
}

// checkExchange sends request and EOF without waiting, and expects exactly the given reply and EOF.
func checkExchange(t *testing.T, server *Server, request, expected string) {
	t.Helper()
	conn := sendRequest(t, server, request)
	_ = conn.CloseWrite()
	if reply, err := io.ReadAll(conn); err != nil || string(reply) != expected {
		t.Errorf("request %.60q: reply %.60q of %d bytes and error %v, expected %.60q of %d", request, reply, len(reply), err, expected, len(expected))
	}
}

func checkReset(t *testing.T, conn net.Conn) {
	t.Helper()
	if data, err := io.ReadAll(conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("read ended with %v after %q, expected a reset", err, data)
	}
}

// buildTunnelHandshakes maps the SOCKS5 and HTTP requests for origin to their replies.
func buildTunnelHandshakes(origin netip.AddrPort) map[string]string {
	return map[string]string{
		socksGreeting + encodeRequest(commandConnect, origin): socksNoPassword + encodeReply(socksSucceeded),
		"CONNECT " + origin.String() + " HTTP/1.0\r\n\r\n":    connectReply,
	}
}

func TestTunnelKeepsPipelinedBytesAndHalfClose(t *testing.T) {
	server, _ := startProxy(t, Config{})
	for request, reply := range buildTunnelHandshakes(clienttest.StartOrigin(t, clienttest.EchoBytes)) {
		for _, size := range []int{0, 1, handshakeBufferSize, 4096, 40_000} {
			data := string(clienttest.GenerateBytes(size))
			checkExchange(t, server, request+data, reply+data)
		}
	}
}

func TestTunnelPropagatesResets(t *testing.T) {
	server, user := startProxy(t, Config{})
	for request := range buildTunnelHandshakes(clienttest.StartOrigin(t, clienttest.ResetAfterFirstByte)) {
		checkReset(t, sendRequest(t, server, request+"x"))
	}
	originErrors := make(chan error, 4)
	origin := clienttest.StartOrigin(t, func(conn *net.TCPConn) {
		_, err := io.ReadAll(conn)
		originErrors <- err
	})
	var openConns []net.Conn
	for request, reply := range buildTunnelHandshakes(origin) {
		aborted, open := sendRequest(t, server, request+"x"), sendRequest(t, server, request)
		clienttest.RequireValue(io.ReadFull(aborted, []byte(reply)))
		clienttest.RequireValue(io.ReadFull(open, []byte(reply)))
		openConns = append(openConns, open)
		_, _ = aborted.SetLinger(0), aborted.Close()
		if err := <-originErrors; !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("origin read ended with %v, expected a reset", err)
		}
	}
	_ = user.Close()
	for _, conn := range openConns {
		checkReset(t, conn)
	}
}

func TestListenRejectsUnsafeConfiguration(t *testing.T) {
	for _, test := range []struct {
		address, expected string
		config            Config
	}{
		{"0.0.0.0:0", "requires a password", Config{}},
		{"127.0.0.1:0", "no password", Config{Username: "user"}},
		{"127.0.0.1:0", "255 bytes", Config{Password: strings.Repeat("p", 256)}},
	} {
		if _, err := Listen(netip.MustParseAddrPort(test.address), nil, test.config); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("Listen on %s returned %v, expected %q", test.address, err, test.expected)
		}
	}
}

func TestCloseResetsUnfinishedHandshakes(t *testing.T) {
	server, _ := startProxy(t, Config{})
	conns := []net.Conn{sendRequest(t, server, ""), sendRequest(t, server, "\x05"), sendRequest(t, server, "GET ")}
	clienttest.WaitUntil(t, func() bool { return server.GetCounters().AcceptedConnections == 3 })
	server.Close()
	for _, conn := range conns {
		checkReset(t, conn)
	}
}

func startTarget(t *testing.T, serve func(*net.TCPConn)) wire.Target {
	return wire.Target{Host: clienttest.OriginName, Port: clienttest.StartOrigin(t, serve).Port()}
}

func TestPortForwarding(t *testing.T) {
	t.Parallel()
	user := clienttest.StartClient(t)
	server, target := NewServer(user.Opener, Config{}), startTarget(t, clienttest.EchoBytes)
	defer server.Close()
	if _, err := server.ListenForward(netip.MustParseAddrPort("0.0.0.0:0"), target); err == nil {
		t.Error("ListenForward accepted a non-loopback address")
	}
	server.address = clienttest.RequireValue(server.ListenForward(clienttest.LoopbackAddress, target))
	checkExchange(t, server, "\x05data", "\x05data")
	_ = user.Close()
	// The reset can arrive before Dial returns.
	if conn, err := net.Dial("tcp", server.GetAddress().String()); !errors.Is(err, syscall.ECONNRESET) {
		defer clienttest.RequireValue(conn, err).Close()
		checkReset(t, conn)
	}
}

type outputBuffer struct {
	bytes.Buffer
	closed bool
}

func (b *outputBuffer) Close() error {
	b.closed = true
	return nil
}

func TestRelayStreamsClosesOutputOnlyAfterTheLastByte(t *testing.T) {
	t.Parallel()
	opener, data, echo := clienttest.StartClient(t).Opener, clienttest.GenerateBytes(1<<20), startTarget(t, clienttest.EchoBytes)
	var output, brokenOutput outputBuffer
	if err := RelayStreams(t.Context(), opener, echo, bytes.NewReader(data), &output); err != nil || !output.closed || !bytes.Equal(output.Bytes(), data) {
		t.Errorf("echo: error %v, closed %t, %d of %d bytes", err, output.closed, output.Len(), len(data))
	}
	err := RelayStreams(t.Context(), opener, startTarget(t, clienttest.ResetAfterFirstByte), bytes.NewReader(data), &brokenOutput)
	if _, found := errors.AsType[*client.FlowError](err); !found || brokenOutput.closed {
		t.Errorf("origin reset: error %v, closed %t", err, brokenOutput.closed)
	}
	if err := RelayStreams(t.Context(), opener, echo, iotest.ErrReader(syscall.EIO), &brokenOutput); !errors.Is(err, syscall.EIO) || brokenOutput.closed {
		t.Errorf("failed input: error %v, closed %t", err, brokenOutput.closed)
	}
}

func TestRelayStreamsStopsWhileItsOutputIsBlocked(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	reader, output := io.Pipe()
	defer reader.Close()
	go func() {
		_, _ = reader.Read(make([]byte, 1))
		cancel()
	}()
	if err := RelayStreams(ctx, clienttest.StartClient(t).Opener, startTarget(t, clienttest.EchoBytes), strings.NewReader("data"), output); !errors.Is(err, context.Canceled) {
		t.Errorf("the error is %v, expected the context's", err)
	}
}

func TestConnectionsBeyondDescriptorLimitWait(t *testing.T) {
	config := Config{DescriptorLimit: 8}
	server, user := startProxy(t, config)
	request := "CONNECT " + clienttest.StartOrigin(t, clienttest.EchoBytes).String() + " HTTP/1.0\r\n\r\ndata"
	var conns []*net.TCPConn
	for range 3 * config.getMaxConnectionCount() {
		conns = append(conns, sendRequest(t, server, request))
	}
	for index, conn := range conns {
		clienttest.RequireValue(io.ReadFull(conn, []byte(connectReply)))
		if count := int64(user.GetStatus().Counters.Transport.OpenedFlows) - int64(index); count > config.getMaxConnectionCount() {
			t.Fatalf("%d flows are open, expected at most %d", count, config.getMaxConnectionCount())
		}
		_ = conn.CloseWrite()
		if data, err := io.ReadAll(conn); err != nil || string(data) != "data" {
			t.Fatalf("connection %d received %q and error %v", index, data, err)
		}
	}
}

func TestClientsWithoutThePasswordCannotHoldAllConnections(t *testing.T) {
	config := Config{DescriptorLimit: 8, Password: "secret"}
	server, _ := startProxy(t, config)
	for range config.getMaxConnectionCount() {
		sendRequest(t, server, "\r\n")
	}
	conn := sendRequest(t, server, "CONNECT "+clienttest.StartOrigin(t, clienttest.EchoBytes).String()+" HTTP/1.0\r\nProxy-Authorization: Basic OnNlY3JldA==\r\n\r\n")
	reply := make([]byte, len(connectReply))
	if _, err := io.ReadFull(conn, reply); err != nil || string(reply) != connectReply {
		t.Errorf("the reply is %q, with error %v", reply, err)
	}
}

func TestSharedSessionReportsEveryEnding(t *testing.T) {
	server, _ := startProxy(t, Config{})
	path, data := filepath.Join(t.TempDir(), "s"), clienttest.GenerateBytes(1<<20)
	server.ShareSession(clienttest.RequireValue(net.Listen("unix", path)), "settings")
	echo, originErrors := startTarget(t, clienttest.EchoBytes), make(chan error, 1)
	var output, brokenOutput outputBuffer
	if err := RelaySharedStreams(t.Context(), path, "other", echo, nil, nil); !errors.Is(err, ErrNotShared) {
		t.Errorf("other settings: error %v", err)
	}
	if err := RelaySharedStreams(t.Context(), path, "settings", echo, bytes.NewReader(data), &output); err != nil || !output.closed || !bytes.Equal(output.Bytes(), data) {
		t.Errorf("echo: error %v, closed %t, %d of %d bytes", err, output.closed, output.Len(), len(data))
	}
	err := RelaySharedStreams(t.Context(), path, "settings", startTarget(t, clienttest.ResetAfterFirstByte), bytes.NewReader(data), &brokenOutput)
	if err == nil || !strings.Contains(err.Error(), "connection reset") || brokenOutput.closed {
		t.Errorf("origin reset: error %v, closed %t", err, brokenOutput.closed)
	}
	input, inputWriter := io.Pipe()
	sink := startTarget(t, func(conn *net.TCPConn) {
		_ = inputWriter.CloseWithError(syscall.EIO)
		_, err := io.ReadAll(conn)
		originErrors <- err
	})
	if err := RelaySharedStreams(t.Context(), path, "settings", sink, input, &brokenOutput); !errors.Is(err, syscall.EIO) || <-originErrors == nil {
		t.Errorf("failed input: error %v, or the origin read EOF", err)
	}
}
