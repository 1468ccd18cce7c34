// Package admin implements a node's HTTP port for metrics, status, health checks
// and profiles, and the client for it.
package admin

import (
	"encoding/json"
	"errors"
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

const (
	profilePath = "/debug/pprof/"
	// startTimeout is how long a request waits for Start. It is below requestTimeout.
	startTimeout = 3 * time.Second
)

// ErrStarting is the answer of a port whose node has not finished its start.
var ErrStarting = errors.New("the node is still starting; a first start waits for a directory")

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
	// handler is valid once started is closed.
	started chan struct{}
	handler http.Handler
}

// Listen binds address. Until Start, requests wait briefly and then fail with ErrStarting.
func Listen(address netip.AddrPort) (*Server, error) {
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return nil, err
	}
	s := &Server{listener: listener, started: make(chan struct{})}
	s.server = http.Server{
		Handler: http.HandlerFunc(s.serveRequest), ConnState: new(connectionLimiter).handleStateChange,
		ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: time.Minute,
	}
	// Serve retries temporary errors, so it returns only after Close.
	go func() { _ = s.server.Serve(listener) }()
	return s, nil
}

func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) {
	select {
	case <-s.started:
		s.handler.ServeHTTP(writer, request)
	case <-time.After(startTimeout):
		writer.Header().Set("Refresh", "1")
		http.Error(writer, ErrStarting.Error(), http.StatusServiceUnavailable)
	}
}

// GetAddress returns the bound address.
func (s *Server) GetAddress() netip.AddrPort { return s.listener.Addr().(*net.TCPAddr).AddrPort() }

// Start serves content in the background until Close.
func (s *Server) Start(content Content) {
	s.handler = restrictAccess(buildHandler(content), content.HostNames)
	close(s.started)
}

// Close releases the port and closes all connections.
func (s *Server) Close() {
	_ = s.server.Close()
	_ = s.listener.Close() // Serve may not have taken it yet.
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
