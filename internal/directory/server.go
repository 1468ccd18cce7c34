// Package directory implements one directory replica: an independent cache of
// the gateways' relay tables that serves candidates and the signed manifest.
package directory

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/netio/tlssocket"
)

const (
	// defaultLookupsPerCore is a little below what one core serves on reused connections.
	defaultLookupsPerCore = 8000
	// DefaultMaxConnectionCount bounds the memory of the open connections.
	DefaultMaxConnectionCount = 16000
	acceptRetryDelay          = 100 * time.Millisecond
)

// Config describes a directory replica.
type Config struct {
	Key identity.NodeKey
	// Store must hold a manifest.
	Store *identity.ManifestStore
	// Address is used for both HTTPS and UDP.
	Address netip.AddrPort
	// FollowsListedPort also binds each port that a later manifest lists for the replica.
	FollowsListedPort bool
	// MaxLookupRate is the number of lookups per second beyond which the replica
	// refuses. Zero selects a default in proportion to the cores.
	MaxLookupRate int
	// MaxConnectionCount bounds the open connections. Zero selects DefaultMaxConnectionCount.
	MaxConnectionCount int
	Logger             *slog.Logger
}

// Server is a directory replica.
type Server struct {
	config    Config
	publicKey ed25519.PublicKey
	listener  net.Listener
	// portError is that of the last attempt to bind the listed port.
	portError    atomic.Pointer[error]
	portRequests chan portRequest
	tlsConfig    *tls.Config
	sockets      *socketTable
	udpLoop      *netio.Loop
	admission    handshakeAdmission
	limiter      requestLimiter
	manifests    *manifestService
	contacts     *contactService
	cells        *CellCache
	instances    *instanceTable
	queries      *queryBroker
	sources      *discovery.SourceTable
	users        userTable
	metrics      metrics
	history      history
}

// Listen binds the replica's ports. Run serves them.
func Listen(config Config) (*Server, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	lookupRate := cmp.Or(config.MaxLookupRate, defaultLookupsPerCore*runtime.GOMAXPROCS(0))
	server := &Server{
		config: config, publicKey: config.Key.Signing.Public().(ed25519.PublicKey),
		limiter:   requestLimiter{limit: machine.RateLimit{PerSecond: float64(lookupRate), Burst: float64(1 + lookupRate/4)}},
		admission: handshakeAdmission{isSaturated: isRunQueueLong},
		sockets:   newSocketTable(cmp.Or(config.MaxConnectionCount, DefaultMaxConnectionCount)),
		cells:     NewCellCache(getMonotonicTime),
		manifests: newManifestService(config.Store),
		sources:   discovery.NewSourceTable(),
	}
	server.instances, server.queries, server.portRequests = newInstanceTable(server.sockets), newQueryBroker(), make(chan portRequest)
	template := &x509.Certificate{NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, server.publicKey, config.Key.Signing)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	browserCertificate, err := tlssocket.NewCertificate(config.Key.Signing)
	if err != nil {
		return nil, err
	}
	if server.contacts, err = newContactService(config.Key.Signing); err != nil {
		return nil, fmt.Errorf("derive the key for contacts: %w", err)
	}
	if server.udpLoop, err = netio.NewLoop(netio.LoopConfig{}); err != nil {
		return nil, err
	}
	if server.listener, err = server.bindPorts(config.Address); err != nil {
		server.udpLoop.Close()
		return nil, err
	}
	server.tlsConfig = &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: config.Key.Signing}, browserCertificate},
		MinVersion:   tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
	config.Store.Subscribe(server.cells.removeUnlistedCells)
	return server, nil
}

// bindPorts binds one port number in both TCP and UDP.
func (s *Server) bindPorts(address netip.AddrPort) (net.Listener, error) {
	for attemptCount := 1; ; attemptCount++ {
		listener, err := netio.ListenWithSmallSegments(address)
		if err != nil {
			return nil, err
		}
		endpoint, err := s.udpLoop.ListenUDP(listener.Addr().(*net.TCPAddr).AddrPort(), netio.ListenConfig{IsServer: true})
		if err == nil {
			endpoint.Start(nat.NewResponder(endpoint, s.config.Key.Signing))
			return listener, nil
		}
		// A port that the kernel chose for TCP may be taken in UDP.
		if err = errors.Join(err, listener.Close()); address.Port() != 0 || attemptCount == 20 {
			return nil, err
		}
	}
}

// GetAddress returns the bound address.
func (s *Server) GetAddress() netip.AddrPort { return s.listener.Addr().(*net.TCPAddr).AddrPort() }

// Run serves until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	loopResult := make(chan error, 1)
	go func() { loopResult <- s.udpLoop.Run(ctx) }()
	group.Go(func() { s.acceptConnections(ctx, s.listener, &group) })
	if s.config.FollowsListedPort {
		group.Go(func() { s.followListedPort(ctx, &group) })
	}
	s.recordHistory(ctx)
	defer s.sockets.closeSockets()
	return errors.Join(s.listener.Close(), <-loopResult)
}

// acceptConnections serves each connection on a goroutine of group, until the listener closes.
func (s *Server) acceptConnections(ctx context.Context, listener net.Listener, group *sync.WaitGroup) {
	pending := make(chan struct{}, maxPendingPerCore*runtime.GOMAXPROCS(0))
	for {
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			s.config.Logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		socket := &trackedSocket{Conn: accepted}
		if evicted := s.sockets.addSocket(socket, getAddressKey(accepted.RemoteAddr().(*net.TCPAddr).AddrPort().Addr())); evicted != nil {
			s.metrics.evictions.Add(1)
			_ = evicted.Close() // Its goroutine may have closed it.
		}
		s.admission.queueLength.Add(1)
		pending <- struct{}{}
		group.Go(func() {
			<-pending
			s.serveConnection(ctx, socket)
		})
	}
}
