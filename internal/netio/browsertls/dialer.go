package browsertls

import (
	"bufio"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/time/rate"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/netio"
)

const (
	maxProxyResponseSize = 64 << 10
	warningInterval      = 10 * time.Minute
)

var errOwnProxy = errors.New("HTTPS_PROXY names this sender's own proxy")

// Dialer connects directly and through an HTTP proxy, whichever is first. Many users set HTTPS_PROXY to a sender,
// or keep a value from another network, so the proxy is never the only route. It is safe for concurrent use.
type Dialer struct {
	// Logger, unless nil, is told why the proxy fails. A race of the routes reports only the last error.
	Logger *slog.Logger

	nat64       *netio.NAT64
	selectProxy func(*url.URL) (*url.URL, error)
	// ownPort is that of the sender's own proxy, or zero.
	ownPort uint16
	// prefersProxy selects the route that gets a lead.
	prefersProxy atomic.Bool
	// proxyVariable is the value of HTTPS_PROXY, which may hold a password.
	proxyVariable string
	warnings      rate.Sometimes
}

// NewDialer reads HTTPS_PROXY and NO_PROXY. ownPort is that of the sender's own proxy, or zero.
func NewDialer(nat64 *netio.NAT64, ownPort uint16) *Dialer {
	environment := httpproxy.FromEnvironment()
	return &Dialer{nat64: nat64, selectProxy: environment.ProxyFunc(), ownPort: ownPort, proxyVariable: environment.HTTPSProxy, warnings: rate.Sometimes{Interval: warningInterval}}
}

// CheckProxy warns if HTTPS_PROXY is set to something that d cannot use.
func (d *Dialer) CheckProxy() {
	proxy, err := (&httpproxy.Config{HTTPSProxy: d.proxyVariable}).ProxyFunc()(&url.URL{Scheme: "https", Host: "lirra.example"})
	if d.proxyVariable != "" && (err != nil || proxy == nil || proxy.Scheme != "http") {
		d.logProxyError(errors.New("expected http://[USER:PASSWORD@]HOST:PORT, with special characters percent-encoded"))
	}
}

func (d *Dialer) logProxyError(err error) {
	if d.Logger != nil {
		d.warnings.Do(func() { d.Logger.Warn("cannot use the proxy of HTTPS_PROXY", "error", err) })
	}
}

// tunnel is a connection through the proxy.
type tunnel struct{ *net.TCPConn }

func getTCPConn(socket net.Conn) *net.TCPConn {
	if proxied, isTunnel := socket.(tunnel); isTunnel {
		return proxied.TCPConn
	}
	return socket.(*net.TCPConn)
}

// Dial is a discovery.DialFunc. address may have a host name.
func (d *Dialer) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	dialDirectly := func(ctx context.Context) (net.Conn, error) {
		if _, err := netip.ParseAddrPort(address); err != nil {
			return d.nat64.Dialer.DialContext(ctx, network, address)
		}
		return d.nat64.DialContext(ctx, network, address)
	}
	proxy, err := d.selectProxy(&url.URL{Scheme: "https", Host: address})
	if err != nil || proxy == nil || proxy.Scheme != "http" {
		return dialDirectly(ctx)
	}
	routes := []discovery.DialAttempt{dialDirectly, func(ctx context.Context) (net.Conn, error) {
		socket, err := d.openTunnel(ctx, proxy, address)
		if err != nil && ctx.Err() == nil && !errors.Is(err, errOwnProxy) {
			d.logProxyError(discovery.StripLocalAddress(err))
		}
		return socket, err
	}}
	if d.prefersProxy.Load() {
		slices.Reverse(routes)
	}
	return discovery.RaceDials(ctx, routes)
}

// recordHandshake gives the lead to the route of socket, or after a failure to the other one. A firewall may accept connections and block their data.
func (d *Dialer) recordHandshake(socket net.Conn, err error) {
	_, isTunnel := socket.(tunnel)
	d.prefersProxy.Store(isTunnel == (err == nil))
}

func (d *Dialer) openTunnel(ctx context.Context, proxy *url.URL, address string) (net.Conn, error) {
	proxyAddress := proxy.Host
	if proxy.Port() == "" {
		proxyAddress = net.JoinHostPort(proxy.Hostname(), "80")
	}
	connection, err := d.nat64.Dialer.DialContext(ctx, "tcp", proxyAddress)
	if err != nil {
		return nil, err
	}
	socket := connection.(*net.TCPConn)
	stop := context.AfterFunc(ctx, func() { _ = socket.Close() })
	if err = d.requestTunnel(socket, proxy.User, address); !stop() || err != nil {
		_ = socket.Close() // It has carried no data.
		return nil, errors.Join(err, ctx.Err())
	}
	return tunnel{socket}, nil
}

func (d *Dialer) requestTunnel(socket *net.TCPConn, user *url.Userinfo, address string) error {
	// A relay that the sender reached through its own session would carry its own datagrams.
	if local, remote := socket.LocalAddr().(*net.TCPAddr), socket.RemoteAddr().(*net.TCPAddr); remote.Port == int(d.ownPort) && (remote.IP.IsLoopback() || remote.IP.Equal(local.IP)) {
		return errOwnProxy
	}
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{"User-Agent": {""}}}
	if password, _ := user.Password(); user != nil {
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(socket); err != nil {
		return err
	}
	// A TLS server sends nothing before the ClientHello, so the reader holds no byte of the tunnel.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(socket, maxProxyResponseSize)), request)
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("the proxy answered with status %d (%s)", response.StatusCode, http.StatusText(response.StatusCode))
	}
	return err
}
