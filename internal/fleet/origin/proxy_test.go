package origin

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra/internal/fleet/checker"
	"lirra.example/lirra/internal/netio"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connectThroughProxy returns the gateway's and the server's end of one proxied connection.
func connectThroughProxy(t *testing.T) (gateway, server *net.TCPConn) {
	t.Helper()
	loopback := netip.MustParseAddrPort("127.0.0.1:0")
	serverListener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(loopback))
	requireNoError(t, err)
	defer func() { _ = serverListener.Close() }()
	loop, err := netio.NewLoop(netio.LoopConfig{})
	requireNoError(t, err)
	proxyListener, err := NewProxy(loop).ForwardPort(loopback, serverListener.Addr().(*net.TCPAddr).AddrPort())
	requireNoError(t, err)
	go func() { _ = loop.Run(t.Context()) }()
	gateway, err = net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(proxyListener.GetLocalAddress()))
	requireNoError(t, err)
	server, err = serverListener.AcceptTCP()
	requireNoError(t, err)
	for _, conn := range []*net.TCPConn{gateway, server} {
		requireNoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		t.Cleanup(func() { _ = conn.Close() })
	}
	return gateway, server
}

func buildPayload(seed uint32, length int64) []byte {
	var data []byte
	for payload := checker.NewPayload(seed); int64(len(data)) < length; {
		data = append(data, payload.GetBytes(int64(len(data)), length-int64(len(data)))...)
	}
	return data
}

func expectStream(t *testing.T, conn net.Conn, expected []byte, expectedError error) {
	t.Helper()
	if received, err := io.ReadAll(conn); !bytes.Equal(received, expected) || !errors.Is(err, expectedError) {
		t.Errorf("read %d bytes and error %v, expected the %d sent bytes and error %v", len(received), err, len(expected), expectedError)
	}
}

func TestProxyExpandsReferencesAfterHalfClose(t *testing.T) {
	gateway, server := connectThroughProxy(t)
	upload := buildPayload(1, 10<<20)
	_, err := gateway.Write(upload)
	requireNoError(t, errors.Join(err, gateway.CloseWrite()))
	expectStream(t, server, upload, nil)

	download := checker.NewPayload(2)
	_, err = server.Write(appendReference(appendReference(nil, 2, 20<<20), download.GetSeedAt(20<<20), 1))
	requireNoError(t, errors.Join(err, server.Close()))
	expectStream(t, gateway, buildPayload(2, 20<<20+1), nil)
}

func TestProxyDeliversUploadBeforeReset(t *testing.T) {
	gateway, server := connectThroughProxy(t)
	// The upload exceeds the server's receive window, so a part is in the proxy at the time of the reset.
	const confirmedBytes = 16 << 20
	requireNoError(t, gateway.SetWriteBuffer(128<<10))
	upload := buildPayload(1, confirmedBytes+1<<20)
	_, err := gateway.Write(upload)
	requireNoError(t, errors.Join(err, gateway.SetLinger(0), gateway.Close()))
	if received, err := io.ReadAll(server); len(received) < confirmedBytes || !bytes.HasPrefix(upload, received) || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("read %d bytes and error %v, expected a prefix of at least %d bytes and a reset", len(received), err, confirmedBytes)
	}
}

func TestProxyForwardsServerReset(t *testing.T) {
	gateway, server := connectThroughProxy(t)
	requireNoError(t, errors.Join(server.SetLinger(0), server.Close()))
	expectStream(t, gateway, nil, syscall.ECONNRESET)
}

func TestProxyDistinguishesResourceErrors(t *testing.T) {
	for errno, expected := range map[syscall.Errno]bool{syscall.EMFILE: true, syscall.EADDRNOTAVAIL: true, syscall.ECONNREFUSED: false} {
		var proxy Proxy
		if proxy.recordDialFailure(os.NewSyscallError("connect", errno)); (proxy.ResourceError != nil) != expected {
			t.Errorf("ResourceError after %q = %v", errno, proxy.ResourceError)
		}
	}
}
