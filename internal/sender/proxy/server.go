// Package proxy holds the front ends through which applications reach a sender:
// SOCKS5 and HTTP on one port, port forwarding, and standard input and output.
package proxy

import (
	"bufio"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/wire"
)

const (
	// requestTimeout limits the time that an application takes to send its request.
	requestTimeout = 30 * time.Second
	// maxHandlerCount bounds the connections that have a goroutine: those in their
	// handshake, UDP associations and plain HTTP. Further ones wait in the accept queue.
	maxHandlerCount  = 4096
	acceptRetryDelay = 50 * time.Millisecond
	// handshakeBufferSize holds the longest SOCKS5 message.
	handshakeBufferSize = 576
)

// Config holds the parameters of a proxy.
type Config struct {
	// Password, unless empty, is required of every client. An empty Username matches any.
	Username, Password string
}

// Counters are a Server's cumulative totals.
type Counters struct {
	AcceptedConnections    uint64 `json:"accepted_connections"`
	MalformedRequests      uint64 `json:"malformed_requests"`
	AuthenticationFailures uint64 `json:"authentication_failures"`
	// DroppedDatagrams were malformed, fragmented or not from the association's client.
	DroppedDatagrams uint64 `json:"dropped_datagrams"`
}

// Server accepts applications' connections on one TCP port. It is safe for concurrent use.
type Server struct {
	listener *net.TCPListener
	opener   *client.Opener
	config   Config
	// lifetime ends with Close.
	lifetime context.Context
	stop     context.CancelFunc
	handlers sync.WaitGroup

	acceptedCount, malformedCount, authenticationFailureCount, droppedDatagramCount atomic.Uint64
}

// Listen serves SOCKS5 and HTTP proxy requests on address until Close.
func Listen(address netip.AddrPort, opener *client.Opener, config Config) (*Server, error) {
	switch {
	case config.Password == "" && !address.Addr().IsLoopback():
		return nil, fmt.Errorf("proxy address %s is not a loopback address, so it requires a password", address)
	case config.Password == "" && config.Username != "":
		return nil, errors.New("the proxy has a username but no password")
	case max(len(config.Username), len(config.Password)) > maxSOCKSFieldLength:
		return nil, fmt.Errorf("the proxy's username or password exceeds the SOCKS5 limit of %d bytes", maxSOCKSFieldLength)
	}
	server, err := newServer(address, opener, config)
	if err == nil {
		httpFrontEnd := startHTTPProxy(server)
		server.startAccepting(func(conn *applicationConn) {
			switch first, err := conn.reader.Peek(1); {
			case err != nil:
				conn.reset()
			case first[0] == socksVersion:
				server.serveSOCKS(conn)
			case first[0] >= 'A' && first[0] <= 'Z':
				httpFrontEnd.serveConn(conn)
			default:
				server.malformedCount.Add(1)
				conn.reset()
			}
		})
	}
	return server, err
}

// ListenForward connects every connection on address to target, until Close. A refusal resets the connection.
func ListenForward(address netip.AddrPort, opener *client.Opener, target wire.Target) (*Server, error) {
	server, err := newServer(address, opener, Config{})
	if err == nil {
		server.startAccepting(func(conn *applicationConn) {
			if flow, err := opener.Open(server.lifetime, target); err != nil {
				conn.reset()
			} else {
				conn.attachFlow(flow, nil, nil)
			}
		})
	}
	return server, err
}

func newServer(address netip.AddrPort, opener *client.Opener, config Config) (*Server, error) {
	network := "tcp"
	if address.Addr().Is4() {
		network = "tcp4"
	}
	listener, err := net.ListenTCP(network, net.TCPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	server := &Server{listener: listener, opener: opener, config: config}
	server.lifetime, server.stop = context.WithCancel(context.Background())
	return server, nil
}

// GetAddress returns the bound address.
func (s *Server) GetAddress() netip.AddrPort { return convertAddress(s.listener.Addr()) }

// GetCounters returns the current totals.
func (s *Server) GetCounters() Counters {
	return Counters{s.acceptedCount.Load(), s.malformedCount.Load(), s.authenticationFailureCount.Load(), s.droppedDatagramCount.Load()}
}

// Close stops listening and resets all connections except established tunnels,
// which end with the sender. It does not wait for the sender's loop.
func (s *Server) Close() {
	s.stop()
	_ = s.listener.Close()
	s.handlers.Wait()
}

// startAccepting runs serve in a goroutine per connection. serve must end or hand over the connection.
func (s *Server) startAccepting(serve func(conn *applicationConn)) {
	slots := make(chan struct{}, maxHandlerCount)
	releaseSlot := func() { <-slots }
	s.handlers.Go(func() {
		for s.lifetime.Err() == nil {
			slots <- struct{}{}
			tcpConn, err := s.listener.AcceptTCP()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil {
				releaseSlot()
				time.Sleep(acceptRetryDelay)
				continue
			}
			s.acceptedCount.Add(1)
			_ = tcpConn.SetLinger(0)
			_ = tcpConn.SetReadDeadline(time.Now().Add(requestTimeout))
			conn := &applicationConn{Conn: tcpConn, tcpConn: tcpConn, reader: bufio.NewReaderSize(tcpConn, handshakeBufferSize)}
			cancelReset := context.AfterFunc(s.lifetime, func() { _ = tcpConn.Close() })
			conn.release = sync.OnceValue(func() bool {
				releaseSlot()
				return cancelReset()
			})
			s.handlers.Go(func() { serve(conn) })
		}
	})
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
