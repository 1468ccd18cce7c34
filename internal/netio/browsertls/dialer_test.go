//go:build linux

package browsertls

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/testing/closedport"
)

// startProxy returns the URL of a proxy that connects every authorized tunnel to target, and the count of its requests.
func startProxy(t *testing.T, target net.Addr) (*url.URL, *atomic.Int32) {
	requestCount := new(atomic.Int32)
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		if request.Method != http.MethodConnect || request.Header.Get("Proxy-Authorization") != "Basic dXNlcjpwQHNz" {
			response.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		client, _, _ := http.NewResponseController(response).Hijack()
		server := requireValue(net.Dial("tcp", target.String()))
		defer server.Close()
		_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
		go func() {
			_, _ = io.Copy(client, server)
			_ = client.Close()
		}()
		_, _ = io.Copy(server, client)
	}))
	t.Cleanup(proxy.Close)
	address := requireValue(url.Parse(proxy.URL))
	address.User = url.UserPassword("user", "p@ss")
	return address, requestCount
}

func newProxyDialer(proxy *url.URL, ownPort uint16) *Dialer {
	dialer := NewDialer(&netio.NAT64{}, ownPort)
	dialer.selectProxy = func(*url.URL) (*url.URL, error) { return proxy, nil } // The environment's proxy never applies to loopback.
	return dialer
}

func connectSecurely(ctx context.Context, dialer *Dialer, address net.Addr, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	socket, err := dialer.Dial(ctx, "tcp", address.String())
	if err != nil {
		return err
	}
	defer socket.Close()
	_, err = dialer.RunHandshake(ctx, socket, func(*x509.Certificate) error { return nil })
	return err
}

func TestDialerFindsTheRouteThatWorks(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	closedAddress, silent := net.TCPAddrFromAddrPort(closedport.ReserveAddress(t)), requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	proxy, requestCount := startProxy(t, server.Listener.Addr())
	if err := connectSecurely(t.Context(), newProxyDialer(proxy, 0), closedAddress, testTimeout); err != nil {
		t.Errorf("without a direct route: %v", err)
	}
	if err := connectSecurely(t.Context(), newProxyDialer(&url.URL{Scheme: "http", Host: closedAddress.String()}, 0), server.Listener.Addr(), testTimeout); err != nil {
		t.Errorf("with a proxy that does not run: %v", err)
	}
	dialer := newProxyDialer(proxy, 0)
	if connectSecurely(t.Context(), dialer, silent.Addr(), time.Second) != nil {
		if err := connectSecurely(t.Context(), dialer, silent.Addr(), testTimeout); err != nil {
			t.Errorf("the second attempt behind a firewall that accepts connections and drops their data: %v", err)
		}
	}
	if err := connectSecurely(t.Context(), newProxyDialer(&url.URL{Scheme: "http", Host: proxy.Host}, 0), closedAddress, testTimeout); err == nil || !strings.Contains(err.Error(), "status 407") {
		t.Errorf("without a password: %v, expected the proxy's status", err)
	}
	requestCount.Store(0)
	ownPort := uint16(requireValue(net.LookupPort("tcp", proxy.Port())))
	if err := connectSecurely(t.Context(), newProxyDialer(proxy, ownPort), closedAddress, testTimeout); err == nil || requestCount.Load() > 0 {
		t.Errorf("the sender's own proxy got %d requests, and the result is %v", requestCount.Load(), err)
	}
}

func TestFrontGetsABrowsersClientHelloAndMaySelectHTTP2(t *testing.T) {
	for _, protocolVersion := range []int{1, 2} {
		hellos := make(chan *tls.ClientHelloInfo, 2)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if request.ProtoMajor == protocolVersion {
				_, _ = response.Write(requireValue(io.ReadAll(request.Body)))
			}
		}))
		server.EnableHTTP2 = protocolVersion == 2
		server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) { hellos <- hello; return nil, nil }}
		server.StartTLS()
		t.Cleanup(server.Close)
		rootPath := filepath.Join(t.TempDir(), "roots.pem")
		if err := os.WriteFile(rootPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
			t.Fatal(err)
		}
		t.Setenv("SSL_CERT_FILE", rootPath)
		post := func(address string) (*http.Response, error) {
			return NewDialer(&netio.NAT64{}, 0).RoundTrip(requireValue(http.NewRequestWithContext(t.Context(), http.MethodPost, address, strings.NewReader("sealed"))))
		}
		if body := requireValue(io.ReadAll(requireValue(post(server.URL)).Body)); string(body) != "sealed" {
			t.Errorf("HTTP/%d: the response is %q", protocolVersion, body)
		}
		// Go offers neither delegated credentials (34) nor a record size limit (28).
		if hello := <-hellos; !slices.Contains(hello.Extensions, 34) || !slices.Contains(hello.Extensions, 28) || slices.Contains(hello.SignatureSchemes, tls.Ed25519) {
			t.Errorf("the ClientHello has the extensions %v and the schemes %v, expected those of Firefox", hello.Extensions, hello.SignatureSchemes)
		}
		if _, err := post(strings.Replace(server.URL, "127.0.0.1", "localhost", 1)); err == nil {
			t.Error("a certificate for another name was accepted")
		}
	}
}

func TestHandshakeReportsADirectorysRefusal(t *testing.T) {
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() {
		client := requireValue(listener.Accept())
		defer client.Close()
		_, _ = client.Write([]byte{21, 3, 3, 0, 2, 2, 80})
		_, _ = io.Copy(io.Discard, client)
	}()
	if err := connectSecurely(t.Context(), NewDialer(&netio.NAT64{}, 0), listener.Addr(), testTimeout); !discovery.IsHandshakeRefusal(err) {
		t.Errorf("the alert internal_error gave %v", err)
	}
}

func TestUnusableProxyIsLoggedWithoutItsPassword(t *testing.T) {
	closedAddress := net.TCPAddrFromAddrPort(closedport.ReserveAddress(t))
	proxy, _ := startProxy(t, closedAddress)
	for value, expected := range map[string]string{
		"http://user:secret@" + proxy.Host: "status 407", "socks5://user:secret@" + proxy.Host: "expected http://", "http://user:secret%@" + proxy.Host: "expected http://",
	} {
		var log strings.Builder
		t.Setenv("HTTPS_PROXY", value)
		address, _ := url.Parse(value)
		dialer := newProxyDialer(address, 0)
		dialer.Logger = slog.New(slog.NewTextHandler(&log, nil))
		dialer.CheckProxy()
		if connectSecurely(t.Context(), dialer, closedAddress, testTimeout) == nil || !strings.Contains(log.String(), expected) || strings.Contains(log.String(), "secret") {
			t.Errorf("the log for %q is %q, expected %q", value, log.String(), expected)
		}
	}
}
