// Package admin implements a node's HTTP port for metrics, status, health checks
// and profiles, and the client for it.
package admin

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/VictoriaMetrics/metrics"
)

// Paths that every node serves.
const (
	MetricsPath   = "/metrics"
	StatusPath    = "/status"
	HealthPath    = "/healthz"
	ReadinessPath = "/readyz"
)

const profilePath = "/debug/pprof/"

// Content is what a node exposes. Its functions must be safe for concurrent use.
type Content struct {
	// GetStatus returns the value that StatusPath encodes as JSON.
	GetStatus func() any
	// CheckReadiness returns the reason for which the node cannot serve, or nil.
	CheckReadiness func() error
	// CollectMetrics is called once per scrape.
	CollectMetrics func(Samples)
	// HostNames are the public DNS names under which clients may address the port.
	HostNames []string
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
	return &Server{listener: listener, server: http.Server{
		ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: time.Minute, ConnState: new(connectionLimiter).handleStateChange,
	}}, nil
}

// GetAddress returns the bound address.
func (s *Server) GetAddress() netip.AddrPort { return s.listener.Addr().(*net.TCPAddr).AddrPort() }

// Start serves content in the background until Close.
func (s *Server) Start(content Content) {
	s.server.Handler = restrictAccess(buildHandler(content), content.HostNames)
	// Serve retries temporary errors, so it returns only after Close.
	go func() { _ = s.server.Serve(s.listener) }()
}

// Close releases the port and closes all connections.
func (s *Server) Close() {
	_ = s.server.Close()
	_ = s.listener.Close() // Before Start, the server does not own the listener.
}

func buildHandler(content Content) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+MetricsPath, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		metrics.WriteProcessMetrics(writer)
		metrics.WriteFDMetrics(writer)
		content.CollectMetrics(Samples{output: writer})
	})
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
	// Profiles exist only in a program that imports net/http/pprof, which adds 0.4 MB.
	mux.Handle("GET "+profilePath, http.DefaultServeMux)
	// The command line may hold an invitation or a password.
	mux.Handle("GET "+profilePath+"cmdline", http.NotFoundHandler())
	for pattern, handler := range content.Handlers {
		mux.Handle(pattern, handler)
	}
	return mux
}
