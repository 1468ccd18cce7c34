package origin

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/testing/fleet/checker"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// createProxy returns a loop that is not running yet, its proxy's listener and the server's listener.
func createProxy(t *testing.T) (*netio.Loop, *netio.Listener, *net.TCPListener) {
	t.Helper()
	loopback := netip.MustParseAddrPort("127.0.0.1:0")
	serverListener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(loopback))
	requireNoError(t, err)
	t.Cleanup(func() { _ = serverListener.Close() })
	loop, err := netio.NewLoop(netio.LoopConfig{})
	requireNoError(t, err)
	proxyListener, err := NewProxy(loop).ForwardPort(loopback, serverListener.Addr().(*net.TCPAddr).AddrPort())
	requireNoError(t, err)
	return loop, proxyListener, serverListener
}

// connectThroughProxy returns the gateway's and the server's end of one proxied connection.
func connectThroughProxy(t *testing.T) (gateway, server *net.TCPConn) {
	t.Helper()
	loop, proxyListener, serverListener := createProxy(t)
	go func() { _ = loop.Run(t.Context()) }()
	gateway, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(proxyListener.GetLocalAddress()))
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

// readUpload returns the bytes of the data reports before a report of expectedKind.
func readUpload(t *testing.T, server io.Reader, expectedKind byte) []byte {
	t.Helper()
	var upload bytes.Buffer
	for header := make([]byte, reportHeaderSize); ; {
		_, err := io.ReadFull(server, header)
		requireNoError(t, err)
		if header[0] == expectedKind {
			return upload.Bytes()
		} else if header[0] == reportDrain {
			continue
		} else if header[0] != reportData {
			t.Fatalf("report kind = %d, expected %d", header[0], expectedKind)
		}
		_, err = io.CopyN(&upload, server, int64(binary.BigEndian.Uint64(header[9:])))
		requireNoError(t, err)
	}
}

func TestProxyExpandsReferencesAfterHalfClose(t *testing.T) {
	gateway, server := connectThroughProxy(t)
	upload := buildPayload(1, 10<<20)
	_, err := gateway.Write(upload)
	requireNoError(t, errors.Join(err, gateway.CloseWrite()))
	if received := readUpload(t, server, reportEOF); !bytes.Equal(received, upload) {
		t.Errorf("read %d bytes, expected the %d sent bytes", len(received), len(upload))
	}

	download := checker.NewPayload(2)
	_, err = server.Write(appendReference(appendReference(nil, 2, 20<<20), download.GetSeedAt(20<<20), 1))
	requireNoError(t, errors.Join(err, server.CloseWrite()))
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
	if received := readUpload(t, server, reportClose); len(received) < confirmedBytes || !bytes.HasPrefix(upload, received) {
		t.Errorf("read %d bytes, expected a prefix of at least %d bytes", len(received), confirmedBytes)
	}
}

func TestProxyForwardsServerReset(t *testing.T) {
	gateway, server := connectThroughProxy(t)
	requireNoError(t, errors.Join(server.SetLinger(0), server.Close()))
	expectStream(t, gateway, nil, syscall.ECONNRESET)
}

func TestProxyRetriesRefusedDial(t *testing.T) {
	loopback := netip.MustParseAddrPort("127.0.0.1:0")
	addresses, err := localnet.FindFreeAddresses(loopback.Addr(), 1)
	requireNoError(t, err)
	serverAddress := net.TCPAddrFromAddrPort(addresses[0])
	loop, err := netio.NewLoop(netio.LoopConfig{})
	requireNoError(t, err)
	proxy := NewProxy(loop)
	proxyListener, err := proxy.ForwardPort(loopback, serverAddress.AddrPort())
	requireNoError(t, err)
	go func() { _ = loop.Run(t.Context()) }()
	gateway, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(proxyListener.GetLocalAddress()))
	requireNoError(t, err)
	upload := buildPayload(1, 100)
	_, err = gateway.Write(upload)
	requireNoError(t, errors.Join(err, gateway.Close()))
	for deadline := time.Now().Add(time.Minute); !errors.Is(err, syscall.ECONNREFUSED); time.Sleep(time.Millisecond) {
		if loop.Call(func(machine.Time) { err = proxy.CheckDials() }); time.Now().After(deadline) {
			t.Fatalf("CheckDials = %v, expected ECONNREFUSED", err)
		}
	}

	serverListener, err := net.ListenTCP("tcp", serverAddress)
	requireNoError(t, err)
	defer func() { _ = serverListener.Close() }()
	requireNoError(t, serverListener.SetDeadline(time.Now().Add(time.Minute)))
	server, err := serverListener.Accept()
	requireNoError(t, err)
	defer func() { _ = server.Close() }()
	if received := readUpload(t, server, reportEOF); !bytes.Equal(received, upload) {
		t.Errorf("read %d bytes, expected the %d sent bytes", len(received), len(upload))
	}
	loop.Call(func(machine.Time) { err = proxy.CheckDials() })
	requireNoError(t, err)
}
