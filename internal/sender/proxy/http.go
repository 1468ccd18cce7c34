package proxy

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"time"

	"lirra.example/lirra/internal/wire"
)

const (
	httpIdleTimeout       = 90 * time.Second
	maxHeaderBytes        = 64 << 10
	maxIdleOriginConns    = 64
	maxIdleConnsPerOrigin = 8
	connectReply          = "HTTP/1.1 200 Connection established\r\n\r\n"
)

// connContextKey stores a request's *applicationConn in its context.
type connContextKey struct{}

// httpProxy serves CONNECT and absolute-form requests. It is both the handler and
// the listener of an http.Server, to which serveConn passes the connections.
type httpProxy struct {
	server    *Server
	conns     chan net.Conn
	forwarder httputil.ReverseProxy
}

func startHTTPProxy(server *Server) *httpProxy {
	// The standard library's log messages would name origins and users' addresses.
	discardLog := log.New(io.Discard, "", 0)
	transport := &http.Transport{
		DialContext: server.opener.DialContext, DisableCompression: true,
		MaxIdleConns: maxIdleOriginConns, MaxIdleConnsPerHost: maxIdleConnsPerOrigin, IdleConnTimeout: httpIdleTimeout,
	}
	proxy := &httpProxy{server: server, conns: make(chan net.Conn), forwarder: httputil.ReverseProxy{
		// ReverseProxy has removed the query parameters that it cannot parse.
		Rewrite:      func(request *httputil.ProxyRequest) { request.Out.URL.RawQuery = request.In.URL.RawQuery },
		ErrorHandler: func(response http.ResponseWriter, _ *http.Request, err error) { writeHTTPFailure(response, err) },
		Transport:    transport, ModifyResponse: wrapUpgradedBody, FlushInterval: -1, ErrorLog: discardLog,
	}}
	httpServer := &http.Server{
		Handler: proxy, ErrorLog: discardLog,
		ReadHeaderTimeout: requestTimeout, IdleTimeout: httpIdleTimeout, MaxHeaderBytes: maxHeaderBytes,
		BaseContext: func(net.Listener) context.Context { return server.lifetime },
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connContextKey{}, conn)
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed && !conn.(*applicationConn).hasRequest.Load() {
				server.malformedCount.Add(1)
			}
		},
	}
	server.handlers.Go(func() {
		_ = httpServer.Serve(proxy)
		transport.CloseIdleConnections()
	})
	return proxy
}

func (p *httpProxy) serveConn(conn *applicationConn) {
	select {
	case p.conns <- conn:
	case <-p.server.lifetime.Done():
		conn.reset()
	}
}

func (p *httpProxy) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.server.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (p *httpProxy) Close() error { return nil }

func (p *httpProxy) Addr() net.Addr { return p.server.listener.Addr() }

func (p *httpProxy) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	conn := request.Context().Value(connContextKey{}).(*applicationConn)
	conn.hasRequest.Store(true)
	switch {
	case !p.isAuthorized(request):
		response.Header().Set("Proxy-Authenticate", `Basic realm="Lirra"`)
		http.Error(response, "lirra: the proxy requires a valid username and password", http.StatusProxyAuthRequired)
	case request.Method == http.MethodConnect:
		p.serveConnect(response, request, conn)
	case request.URL.Scheme == "http" && request.URL.Hostname() != "":
		p.forwardRequest(response, request, conn)
	default:
		p.rejectRequest(response, "this is a proxy: expected CONNECT or an absolute http:// URL")
	}
}

func (p *httpProxy) isAuthorized(request *http.Request) bool {
	// BasicAuth parses only the header Authorization.
	carrier := http.Request{Header: http.Header{"Authorization": request.Header["Proxy-Authorization"]}}
	username, password, found := carrier.BasicAuth()
	return p.server.config.Password == "" || found && p.server.authenticate(username, password)
}

func (p *httpProxy) serveConnect(response http.ResponseWriter, request *http.Request, conn *applicationConn) {
	// After a refusal, pipelined tunnel bytes must not be parsed as further requests.
	response.Header().Set("Connection", "close")
	target, err := wire.ParseTarget(request.URL.Host)
	if err != nil {
		p.rejectRequest(response, err.Error())
		return
	}
	// The request's context would end if the application half-closes before the reply.
	flow, err := p.server.opener.Open(p.server.lifetime, target)
	if err != nil {
		writeHTTPFailure(response, err)
		return
	}
	_, buffered, err := http.NewResponseController(response).Hijack()
	if err != nil {
		flow.Abort()
		conn.reset()
		return
	}
	conn.attachFlow(flow, []byte(connectReply), getBufferedBytes(buffered.Reader))
}

func (p *httpProxy) rejectRequest(response http.ResponseWriter, cause string) {
	p.server.malformedCount.Add(1)
	http.Error(response, "lirra: "+cause, http.StatusBadRequest)
}

func writeHTTPFailure(response http.ResponseWriter, err error) {
	_, status := classifyFailure(err)
	http.Error(response, "lirra: "+err.Error(), status)
}
