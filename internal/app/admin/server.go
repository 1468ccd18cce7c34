// Package admin implements a node's HTTP port for metrics, status, health checks
// and profiles, and the client for it.
package admin

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"
)

// Paths that every node serves.
const (
	MetricsPath   = "/metrics"
	StatusPath    = "/status"
	HealthPath    = "/healthz"
	ReadinessPath = "/readyz"
)

const maxConnectionCount = 64

// Content is what a node exposes. Its functions must be safe for concurrent use.
type Content struct {
	// GetStatus returns the value that StatusPath encodes as JSON.
	GetStatus func() any
	// CheckReadiness returns the reason for which the node cannot serve, or nil.
	CheckReadiness func() error
	Collectors     []prometheus.Collector
	// Handlers maps http.ServeMux patterns to the endpoints of one role.
	Handlers map[string]http.Handler
}

// Server is a bound admin port.
type Server struct {
	listener net.Listener
	server   http.Server
}

// Listen binds address. Connections wait until Start.
func Listen(address netip.AddrPort) (*Server, error) {
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return nil, err
	}
	return &Server{listener: listener, server: http.Server{ReadHeaderTimeout: 5 * time.Second, IdleTimeout: time.Minute}}, nil
}

// GetAddress returns the bound address.
func (s *Server) GetAddress() netip.AddrPort { return s.listener.Addr().(*net.TCPAddr).AddrPort() }

// Start serves content in the background until Close.
func (s *Server) Start(content Content) {
	s.server.Handler = http.NewCrossOriginProtection().Handler(buildHandler(content))
	if s.GetAddress().Addr().IsLoopback() {
		s.server.Handler = rejectHostNames(s.server.Handler)
	}
	// Serve retries temporary errors, so it returns only after Close.
	go func() { _ = s.server.Serve(netutil.LimitListener(s.listener, maxConnectionCount)) }()
}

// Close releases the port and closes all connections.
func (s *Server) Close() {
	_ = s.server.Close()
	_ = s.listener.Close() // Before Start, the server does not own the listener.
}

func buildHandler(content Content) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(content.Collectors...)

	mux := http.NewServeMux()
	// A gzip writer allocates 0.8 MiB, which is 4% of a relay's memory.
	mux.Handle("GET "+MetricsPath, promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}))
	mux.HandleFunc("GET "+StatusPath, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(content.GetStatus()) // It fails only if the client has disconnected.
	})
	mux.HandleFunc("GET "+HealthPath, func(writer http.ResponseWriter, _ *http.Request) {
		content.GetStatus() // It blocks if an event loop does.
		fmt.Fprintln(writer, "ok")
	})
	mux.HandleFunc("GET "+ReadinessPath, func(writer http.ResponseWriter, _ *http.Request) {
		if err := content.CheckReadiness(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ready")
	})
	// pprof.Cmdline is omitted because the command line may hold an invitation or a password.
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	for pattern, handler := range content.Handlers {
		mux.Handle(pattern, handler)
	}
	return mux
}

// rejectHostNames prevents DNS rebinding, by which a web page would make same-origin requests to a loopback port.
func rejectHostNames(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host := (&url.URL{Host: request.Host}).Hostname()
		if _, err := netip.ParseAddr(host); err != nil && !strings.EqualFold(host, "localhost") {
			http.Error(writer, "the Host header must be localhost or an IP address", http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
