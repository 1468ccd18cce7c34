package lirra_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/sender/client/clienttest"
	"lirra.example/lirra/internal/testing/pause"
)

func startDialer(t *testing.T, config lirra.Config) *lirra.Dialer {
	config.Invitation, config.Routes = clienttest.StartNetwork(t), append(config.Routes, clienttest.ListRoutes(t)...)
	dialer := clienttest.RequireValue(lirra.NewDialer(t.Context(), config))
	t.Cleanup(func() { _ = dialer.Close() })
	return dialer
}

func dialOrigin(t *testing.T, dialer *lirra.Dialer, serve func(*net.TCPConn)) *lirra.Conn {
	return clienttest.RequireValue(dialer.Dial("tcp", clienttest.StartOrigin(t, serve).String())).(*lirra.Conn)
}

func checkFlowError(t *testing.T, err error, expected lirra.FlowError) {
	t.Helper()
	if actual, found := errors.AsType[*lirra.FlowError](err); !found || *actual != expected {
		t.Errorf("error is %v, expected %v", err, &expected)
	}
}

func TestDialerFitsHTTPTransport(t *testing.T) {
	t.Parallel()
	body := clienttest.GenerateBytes(2 << 20)
	origin := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _, _ = response.Write(body) }))
	defer origin.Close()
	origin.Client().Transport.(*http.Transport).DialContext = startDialer(t, lirra.Config{}).DialContext
	response := clienttest.RequireValue(origin.Client().Get(origin.URL))
	defer response.Body.Close()
	if received, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(received, body) {
		t.Errorf("body differs: %d of %d bytes, error %v", len(received), len(body), err)
	}
}

func TestHalfCloseEndsCleanly(t *testing.T) {
	t.Parallel()
	conn, data := dialOrigin(t, startDialer(t, lirra.Config{}), clienttest.EchoBytes), clienttest.GenerateBytes(2<<20)
	go func() {
		_, _ = conn.Write(data)
		_ = conn.CloseWrite()
	}()
	if echoed, err := io.ReadAll(conn); err != nil || !bytes.Equal(echoed, data) {
		t.Fatalf("echo differs: %d of %d bytes, error %v", len(echoed), len(data), err)
	}
	if err := conn.WaitForEnd(t.Context()); err != nil || conn.GetDeliveredOffset() != int64(len(data)) {
		t.Errorf("flow ended with %v at offset %d, expected nil at %d", err, conn.GetDeliveredOffset(), len(data))
	}
}

func TestOriginResetReportsDeliveredOffset(t *testing.T) {
	t.Parallel()
	var log bytes.Buffer
	dialer, delivered := startDialer(t, lirra.Config{Logger: slog.New(slog.NewTextHandler(&log, nil))}), make(chan struct{})
	conn := dialOrigin(t, dialer, func(origin *net.TCPConn) {
		<-delivered
		_ = origin.SetLinger(0)
	})
	clienttest.RequireValue(conn.Write(make([]byte, 1000)))
	clienttest.RequireValue(0, conn.WaitForDelivery(t.Context()))
	close(delivered)
	_, readError := conn.Read(make([]byte, 1))
	_, writeError := conn.Write([]byte{1})
	for _, err := range []error{readError, writeError, conn.WaitForEnd(t.Context())} {
		checkFlowError(t, err, lirra.FlowError{Reason: lirra.ReasonConnectionReset, Opened: true, DeliveredOffset: 1000})
	}
	_ = dialer.Close()
	if strings.Contains(log.String(), "broken") {
		t.Errorf("a reset after full delivery is a normal ending, but the log has:\n%s", &log)
	}
}

func TestCloseBreaksOpenFlows(t *testing.T) {
	t.Parallel()
	var log bytes.Buffer
	dialer, originErrors := startDialer(t, lirra.Config{Logger: slog.New(slog.NewTextHandler(&log, nil))}), make(chan error, 1)
	conn := dialOrigin(t, dialer, func(origin *net.TCPConn) {
		_, err := io.ReadAll(origin)
		originErrors <- err
	})
	clienttest.RequireValue(conn.Write(make([]byte, 1000)))
	clienttest.RequireValue(0, dialer.Close())
	if !strings.Contains(log.String(), "delivered_bytes=1000") || strings.Contains(log.String(), conn.RemoteAddr().String()) {
		t.Errorf("log must report the broken flow without its origin:\n%s", &log)
	}
	_, err := conn.Read(make([]byte, 1))
	checkFlowError(t, err, lirra.FlowError{Reason: lirra.ReasonShutdown, Opened: true, DeliveredOffset: 1000})
	if err := <-originErrors; err == nil || !strings.Contains(err.Error(), "reset") {
		t.Errorf("origin read ended with %v, expected a reset", err)
	}
	_, err = dialer.Dial("tcp", conn.RemoteAddr().String())
	checkFlowError(t, err, lirra.FlowError{Reason: lirra.ReasonShutdown})
}

func TestDialErrors(t *testing.T) {
	t.Parallel()
	dialer := startDialer(t, lirra.Config{})
	_, err := dialer.Dial("tcp", "unknown.test:80")
	checkFlowError(t, err, lirra.FlowError{Reason: lirra.ReasonNameNotResolved})
	for _, test := range [][3]string{{"unix", "unknown.test:80", "unknown network"}, {"tcp", "unknown.test", "missing port"}} {
		if conn, err := dialer.Dial(test[0], test[1]); conn != nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("Dial(%q, %q) returned %v, expected %q", test[0], test[1], err, test[2])
		}
	}
	if _, err := lirra.NewDialer(t.Context(), lirra.Config{Invitation: "truncated"}); err == nil || !strings.Contains(err.Error(), "invitation") {
		t.Errorf("NewDialer returned %v, expected an error about the invitation", err)
	}
}

func TestStoredManifestStartsWithoutDirectory(t *testing.T) {
	t.Parallel()
	config := lirra.Config{StateDirectory: t.TempDir()}
	t.Run("with the network", func(t *testing.T) {
		config.Invitation = clienttest.StartNetwork(t)
		_ = clienttest.RequireValue(lirra.NewDialer(t.Context(), config)).Close()
	})
	dialer := clienttest.RequireValue(lirra.NewDialer(t.Context(), config))
	defer dialer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), clienttest.Timeout/1000)
	defer cancel()
	if _, err := dialer.DialContext(ctx, "tcp", "unknown.test:80"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("dial returned %v, expected the context's error", err)
	}
	if _, err := lirra.NewDialer(t.Context(), lirra.Config{Invitation: config.Invitation}); err == nil {
		t.Error("NewDialer succeeded without a stored manifest or a directory")
	}
}

func TestDialerCloseDeliversWrittenBytes(t *testing.T) {
	t.Parallel()
	for _, size := range []int{0, 100, 300_000} {
		dialer, data, results := startDialer(t, lirra.Config{}), clienttest.GenerateBytes(size), make(chan bool, 1)
		conn := dialOrigin(t, dialer, func(origin *net.TCPConn) {
			_, _ = origin.Write(data[:size/100]) // A greeting that the application never reads.
			received, err := io.ReadAll(origin)
			results <- err == nil && bytes.Equal(received, data)
			<-t.Context().Done()
		})
		clienttest.RequireValue(conn.Write(data))
		if err := errors.Join(conn.Close(), dialer.Close()); err != nil || !<-results {
			t.Errorf("the origin lacks %d bytes and EOF; error %v", size, err)
		}
	}
}

func TestShutdownReportsUndeliveredBytes(t *testing.T) {
	t.Parallel()
	var dialer *lirra.Dialer
	var conn *lirra.Conn
	// The origin outlives the network, because closing its listener resets a connection that it has not yet accepted.
	t.Run("with the network", func(networkTest *testing.T) {
		dialer = clienttest.RequireValue(lirra.NewDialer(t.Context(), lirra.Config{Invitation: clienttest.StartNetwork(networkTest)}))
		conn = dialOrigin(t, dialer, clienttest.EchoBytes)
	})
	clienttest.RequireValue(conn.Write(make([]byte, 100)))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	err := errors.Join(conn.Close(), dialer.Shutdown(ctx))
	if _, found := errors.AsType[*lirra.FlowError](err); !found || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Shutdown returned %v, expected a FlowError and the context's error", err)
	}
}

func TestShutdownAfterHTTPSReportsNoLoss(t *testing.T) {
	t.Parallel()
	dialer, origin := startDialer(t, lirra.Config{}), httptest.NewTLSServer(http.NotFoundHandler())
	defer origin.Close()
	origin.Client().Transport.(*http.Transport).DialContext = dialer.DialContext
	for range 20 {
		origin.Client().CloseIdleConnections()
		clienttest.RequireValue(io.ReadAll(clienttest.RequireValue(origin.Client().Get(origin.URL)).Body))
	}
	if err := dialer.Shutdown(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestErrorsMatchThoseOfPackageNet(t *testing.T) {
	var timeout, refusal error = &lirra.FlowError{Reason: lirra.ReasonConnectTimeout}, &lirra.FlowError{Reason: lirra.ReasonConnectionRefused}
	dnsError, isDNSError := errors.AsType[*net.DNSError](&lirra.FlowError{Reason: lirra.ReasonNameNotResolved})
	for name, holds := range map[string]bool{
		"timeout": os.IsTimeout(timeout) && !os.IsTimeout(refusal),
		"refusal": errors.Is(refusal, syscall.ECONNREFUSED) && !errors.Is(timeout, syscall.ECONNREFUSED),
		"reset":   errors.Is(&lirra.FlowError{Reason: lirra.ReasonSessionLost, Opened: true}, syscall.ECONNRESET),
		"name":    isDNSError && dnsError.IsNotFound,
	} {
		if !holds {
			t.Errorf("the %s error differs from that of package net", name)
		}
	}
}

func TestDialEarly(t *testing.T) {
	t.Parallel()
	dialer := startDialer(t, lirra.Config{})
	exchange := func(address string) ([]byte, error) {
		conn := clienttest.RequireValue(dialer.DialEarly(t.Context(), "tcp", address)).(*lirra.Conn)
		_, _ = conn.Write([]byte("data"))
		_ = conn.CloseWrite()
		return io.ReadAll(conn)
	}
	if reply, err := exchange(clienttest.StartOrigin(t, clienttest.EchoBytes).String()); err != nil || string(reply) != "data" {
		t.Errorf("echo is %q, error %v", reply, err)
	}
	_, err := exchange("unknown.test:http")
	checkFlowError(t, err, lirra.FlowError{Reason: lirra.ReasonNameNotResolved})
}

func TestDialerSupportsFamiliesAndUDP(t *testing.T) {
	t.Parallel()
	dialer, address := startDialer(t, lirra.Config{}), fmt.Sprint(clienttest.OriginName, ":", clienttest.StartOrigin(t, clienttest.EchoBytes).Port())
	clienttest.RequireValue(dialer.Dial("tcp4", address))
	if _, err := dialer.Dial("tcp6", address); err == nil {
		t.Error("tcp6 connected to a name that has only an IPv4 address")
	}
	origin := clienttest.RequireValue(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(clienttest.LoopbackAddress)))
	defer origin.Close()
	pause.RequireSuccess(t, pause.DatagramExpiry, func() error {
		clienttest.RequireValue(clienttest.RequireValue(dialer.Dial("udp", origin.LocalAddr().String())).Write([]byte("data")))
		_, err := clienttest.ReceiveDatagram(t, origin, "data")
		return err
	})
}

func TestErrorsAndAddressesHaveTheTypesOfPackageNet(t *testing.T) {
	t.Parallel()
	dialer := startDialer(t, lirra.Config{})
	conn := dialOrigin(t, dialer, clienttest.EchoBytes)
	if _, isTCP := conn.LocalAddr().(*net.TCPAddr); !isTCP {
		t.Errorf("the local address is a %T", conn.LocalAddr())
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, dialError := dialer.DialContext(ctx, "tcp", conn.RemoteAddr().String())
	_ = conn.SetDeadline(time.Now())
	_, readError := conn.Read(make([]byte, 1))
	_ = conn.Close()
	for cause, err := range map[error]error{context.Canceled: dialError, os.ErrDeadlineExceeded: readError, net.ErrClosed: conn.Close()} {
		if _, isOpError := errors.AsType[*net.OpError](err); !isOpError || !errors.Is(err, cause) {
			t.Errorf("the error is %#v, expected a *net.OpError with %v", err, cause)
		}
	}
}

func TestWarningsReportAManifestThatIsNotStored(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for _, name := range []string{identity.OperatorLockFileName, identity.PolicyKeyFileName} {
		clienttest.RequireValue(0, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
	}
	if warnings := startDialer(t, lirra.Config{StateDirectory: directory}).ListWarnings(); len(warnings) != 1 || !strings.Contains(warnings[0], directory) {
		t.Errorf("the warnings are %q, expected one that names %s", warnings, directory)
	}
}
