// Package proxy holds the front ends through which applications reach a sender:
// SOCKS and HTTP on one port, port forwarding, and standard input and output.
package proxy

import (
	"bufio"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/wire"
)

const (
	// requestTimeout limits the time that an application takes to send its request.
	requestTimeout = 30 * time.Second
	// maxHandlerCount bounds the connections that have a goroutine: those in their
	// handshake, UDP associations and plain HTTP.
	maxHandlerCount  = 4096
	acceptRetryDelay = 50 * time.Millisecond
	// handshakeBufferSize holds a request and a pipelined TLS ClientHello.
	handshakeBufferSize = 4096
	refusalLogInterval  = 10 * time.Second
	// peerCheckInterval is the period at which a client's connection is checked, which nothing may be reading.
	peerCheckInterval = 2 * time.Second
	// maxReservedDescriptorCount covers the event loop, the admin port, and the connections to directories and relays.
	maxReservedDescriptorCount = 256
)

// Config holds the parameters of a proxy.
type Config struct {
	// Password, unless empty, is required of every client. An empty Username matches any.
	Username, Password string
	// DescriptorLimit, unless zero, is the process's limit, within which the server keeps its connections.
	DescriptorLimit int
	// RootCertificates verify the origins of absolute https:// URLs. Nil selects the system's.
	RootCertificates *x509.CertPool
	// Logger may be nil.
	Logger *slog.Logger
}

// getMaxConnectionCount returns how many application connections fit into c.DescriptorLimit.
func (c Config) getMaxConnectionCount() int64 {
	if c.DescriptorLimit == 0 {
		return math.MaxInt64
	}
	return int64(c.DescriptorLimit - min(c.DescriptorLimit/2, maxReservedDescriptorCount))
}

// Counters are a Server's cumulative totals.
type Counters struct {
	AcceptedConnections    uint64 `json:"accepted_connections"`
	MalformedRequests      uint64 `json:"malformed_requests"`
	AuthenticationFailures uint64 `json:"authentication_failures"`
	// DroppedDatagrams were malformed, fragmented, expired or not from the association's client.
	DroppedDatagrams uint64 `json:"dropped_datagrams"`
}

// Server accepts applications' connections on a proxy port and any further ports.
// No port may be added concurrently with Close.
type Server struct {
	address netip.AddrPort
	opener  *client.Opener
	config  Config
	// lifetime ends with Close.
	lifetime context.Context
	stop     context.CancelFunc
	handlers sync.WaitGroup
	// While either semaphore is exhausted, connections wait in the accept queue.
	handlerSlots, descriptorSlots *semaphore.Weighted
	largeHeadSlots                *semaphore.Weighted
	handshakes                    handshakeTable
	refusalLogs, handshakeChecks  rate.Sometimes

	acceptedCount, malformedCount, authenticationFailureCount, droppedDatagramCount atomic.Uint64
}

// NewServer returns a server without ports.
func NewServer(opener *client.Opener, config Config) *Server {
	server := &Server{
		opener: opener, config: config, refusalLogs: rate.Sometimes{Interval: refusalLogInterval}, handshakeChecks: rate.Sometimes{Interval: handshakeCheckInterval},
		handlerSlots: semaphore.NewWeighted(maxHandlerCount), descriptorSlots: semaphore.NewWeighted(config.getMaxConnectionCount()),
		largeHeadSlots: semaphore.NewWeighted(maxLargeHeadCount),
	}
	server.lifetime, server.stop = context.WithCancel(context.Background())
	return server
}

// Validate returns why a proxy must not listen on address with c, or nil.
func (c Config) Validate(address netip.AddrPort) error {
	switch {
	case c.Password == "" && !address.Addr().IsLoopback():
		return fmt.Errorf("proxy address %s is not a loopback address, so it requires a password", address)
	case c.Password == "" && c.Username != "":
		return errors.New("the proxy has a username but no password")
	case max(len(c.Username), len(c.Password)) > maxSOCKSFieldLength:
		return fmt.Errorf("the proxy's username or password exceeds the SOCKS5 limit of %d bytes", maxSOCKSFieldLength)
	}
	return nil
}

// Listen serves SOCKS and HTTP proxy requests on address until Close.
func Listen(address netip.AddrPort, opener *client.Opener, config Config) (*Server, error) {
	if err := config.Validate(address); err != nil {
		return nil, err
	}
	listener, err := ListenTCP(address)
	if err != nil {
		return nil, err
	}
	server := NewServer(opener, config)
	server.address = convertAddress(listener.Addr())
	server.startAccepting(listener, server.serveProxy)
	return server, nil
}

// ListenTCP binds a port to which applications connect.
func ListenTCP(address netip.AddrPort) (*net.TCPListener, error) {
	network := "tcp"
	if address.Addr().Is4() {
		network = "tcp4"
	}
	config := net.ListenConfig{KeepAliveConfig: netio.GetKeepaliveConfig(), Control: func(network, address string, rawConn syscall.RawConn) error {
		// Connections inherit the linger time, which covers a kill just after their accept.
		return errors.Join(netio.ConfigureListener(network, address, rawConn), rawConn.Control(func(fd uintptr) { netio.SetResetOnClose(fd, true) }))
	}}
	config.SetMultipathTCP(false) // The connections of an MPTCP listener would not inherit its receive buffer.
	listener, err := config.Listen(context.Background(), network, address.String())
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}

// serveProxy selects the protocol by the first byte.
func (s *Server) serveProxy(conn *applicationConn) {
	switch first, err := conn.reader.Peek(1); {
	case err != nil:
		conn.reset()
	case first[0] == socksVersion:
		s.serveSOCKS(conn)
	case first[0] == socks4Version:
		s.serveSOCKS4(conn)
	case first[0] == '\r' || first[0] == '\n' || first[0] > ' ' && first[0] <= '~':
		s.serveHTTP(conn)
	default:
		s.malformedCount.Add(1)
		s.logRefusal("the protocol is neither SOCKS nor HTTP; a proxy URL must not start with https://")
		conn.reset()
	}
}

func (s *Server) logRefusal(cause string) {
	if s.config.Logger != nil {
		s.refusalLogs.Do(func() { s.config.Logger.Warn("proxy connection refused", "cause", cause) })
	}
}

// ValidateForwardAddress returns an error unless address is a loopback address.
func ValidateForwardAddress(address netip.AddrPort) error {
	if !address.Addr().IsLoopback() {
		return fmt.Errorf("%s is not a loopback address: a forwarded port has no password, so other machines must use the proxy", address)
	}
	return nil
}

// ListenForward connects every connection on the loopback address to target, and returns the bound address.
func (s *Server) ListenForward(address netip.AddrPort, target wire.Target) (netip.AddrPort, error) {
	if err := ValidateForwardAddress(address); err != nil {
		return address, err
	}
	listener, err := ListenTCP(address)
	if err != nil {
		return address, err
	}
	s.startAccepting(listener, func(conn *applicationConn) { s.openTunnel(conn, target, nil) })
	return convertAddress(listener.Addr()), nil
}

// ReserveDescriptor reports whether one more connection fits the descriptor limit. If so, ReleaseDescriptor must follow.
func (s *Server) ReserveDescriptor() bool { return s.descriptorSlots.TryAcquire(1) }

// ReleaseDescriptor lets the server take another connection.
func (s *Server) ReleaseDescriptor() { s.descriptorSlots.Release(1) }

// openTunnel hands conn to the sender's loop, with the bytes that have been read beyond the request.
func (s *Server) openTunnel(conn *applicationConn, target wire.Target, encodeReply func(error) []byte) {
	if !conn.releaseHandler() {
		conn.reset()
		return
	}
	s.opener.OpenTunnel(client.Tunnel{
		Conn: conn.tcpConn, Target: target, EarlyData: getBufferedBytes(conn.reader), EncodeReply: encodeReply, Release: conn.releaseDescriptor,
		AllowsEarlyReply: sender.IsTLSTarget(target),
	})
}

// GetAddress returns the bound address of the proxy port.
func (s *Server) GetAddress() netip.AddrPort { return s.address }

// GetCounters returns the current totals.
func (s *Server) GetCounters() Counters {
	return Counters{s.acceptedCount.Load(), s.malformedCount.Load(), s.authenticationFailureCount.Load(), s.droppedDatagramCount.Load()}
}

// Close stops listening and resets all connections except established tunnels,
// which end with the sender. It does not wait for the sender's loop.
func (s *Server) Close() {
	s.stop()
	s.handlers.Wait()
}

// startAccepting runs serve in a goroutine per connection. serve must end or hand over the connection.
func (s *Server) startAccepting(listener *net.TCPListener, serve func(conn *applicationConn)) {
	s.AcceptConnections(listener, func(conn net.Conn) { s.startHandler(conn.(*net.TCPConn), serve) })
}

// AcceptConnections calls handle for one connection at a time, in the background, until Close.
func (s *Server) AcceptConnections(listener net.Listener, handle func(net.Conn)) {
	s.handlers.Go(func() {
		<-s.lifetime.Done()
		_ = listener.Close()
	})
	s.handlers.Go(func() {
		for s.lifetime.Err() == nil {
			if conn, err := listener.Accept(); err == nil {
				handle(conn)
			} else if !errors.Is(err, net.ErrClosed) {
				time.Sleep(acceptRetryDelay)
			}
		}
	})
}

// startHandler blocks until the server has the resources for tcpConn.
func (s *Server) startHandler(tcpConn *net.TCPConn, serve func(conn *applicationConn)) {
	s.acceptedCount.Add(1)
	_ = tcpConn.SetLinger(0)
	if !s.acquireSlot(s.lifetime, s.descriptorSlots) || !s.acquireSlot(s.lifetime, s.handlerSlots) {
		_ = tcpConn.Close()
		return
	}
	_ = tcpConn.SetReadDeadline(time.Now().Add(requestTimeout))
	conn := &applicationConn{resetReportingConn: resetReportingConn{Conn: tcpConn, tcpConn: tcpConn}}
	conn.reader = bufio.NewReaderSize(&conn.resetReportingConn, handshakeBufferSize)
	cancelReset := context.AfterFunc(s.lifetime, func() { _ = tcpConn.Close() })
	conn.releaseDescriptor = sync.OnceFunc(s.ReleaseDescriptor)
	conn.releaseHandler = sync.OnceValue(func() bool {
		s.handshakes.removeConn(tcpConn)
		s.handlerSlots.Release(1)
		return cancelReset()
	})
	if s.config.Password != "" {
		s.handshakes.addConn(tcpConn)
	}
	s.handlers.Go(func() { serve(conn) })
}

// authenticate compares digests, so its duration reveals neither the content nor the length of the password.
func (s *Server) authenticate(username, password string) bool {
	compare := func(actual, expected string) int {
		actualDigest, expectedDigest := sha256.Sum256([]byte(actual)), sha256.Sum256([]byte(expected))
		if expected == "" {
			return 1
		}
		return subtle.ConstantTimeCompare(actualDigest[:], expectedDigest[:])
	}
	if compare(username, s.config.Username)&compare(password, s.config.Password) == 0 {
		s.authenticationFailureCount.Add(1)
		return false
	}
	return true
}

// convertAddress accepts a *net.TCPAddr or *net.UDPAddr.
func convertAddress(address net.Addr) netip.AddrPort {
	converted := address.(interface{ AddrPort() netip.AddrPort }).AddrPort()
	return netip.AddrPortFrom(converted.Addr().Unmap(), converted.Port())
}
