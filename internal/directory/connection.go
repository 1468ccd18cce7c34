package directory

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

const (
	// lingerTimeout lets a client read its response before unread input resets the connection. It covers a round trip of 3 s.
	lingerTimeout = 4 * time.Second
	maxHeaderSize = 8 << 10
	// maxDiscardSize is the largest unread request body after which a connection stays open.
	maxDiscardSize = 256 << 10
)

var errMalformedRequest = errors.New("the request header is malformed or too large")

var readerPool = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

type verifiedGateway struct {
	authorization string
	manifest      *identity.Manifest
	id            wire.GatewayID
}

// connection is the state of one client connection, which one goroutine serves. It
// replaces http.Server, which needs a second goroutine and several writes for each
// lookup (journal/directory.md). Package http still parses the requests.
type connection struct {
	socket *trackedSocket
	stream *tls.Conn
	// reader reads stream through headerLimiter.
	reader        *bufio.Reader
	headerLimiter io.LimitedReader
	gateway       verifiedGateway
	// endTransfer releases the slot of the last admitTransfer. It is idempotent.
	endTransfer func()
}

// apiRequest is a request whose body may not have been read.
type apiRequest struct {
	*http.Request
	connection *connection
	// isAwaitingContinue is true while the client withholds the body until 100 Continue.
	isAwaitingContinue bool
}

func (s *Server) serveConnection(ctx context.Context, socket *trackedSocket) {
	c := &connection{socket: socket, stream: tls.Server(socket.Conn, s.tlsConfig), endTransfer: func() {}}
	defer func() {
		if value := recover(); value != nil {
			s.config.Logger.Error("panic while serving a connection", "panic", value, "stack", string(debug.Stack()))
		}
		_ = c.stream.Close() // It fails if the client has closed the connection.
		s.sockets.removeSocket(socket)
		c.endTransfer()
	}()
	if !s.runHandshake(c) {
		return
	}
	c.reader, c.headerLimiter.R = readerPool.Get().(*bufio.Reader), c.stream
	c.reader.Reset(&c.headerLimiter)
	c.setTimeout(discovery.StallTimeout)
	for isOpen := true; isOpen; {
		isOpen = s.serveRequest(ctx, c)
	}
	c.reader.Reset(nil)
	readerPool.Put(c.reader)
}

// runHandshake removes c from the admission's queue, and reports whether it was admitted and completed its handshake.
func (s *Server) runHandshake(c *connection) bool {
	defer s.admission.queueLength.Add(-1)
	if c.setTimeout(discovery.StallTimeout); !s.admission.admitConnection(c.socket.Conn) && !s.isFromGateway(c.socket) {
		s.metrics.refusals.Add(1)
		sendRefusal(c.socket.Conn)
		return false
	}
	return c.stream.Handshake() == nil
}

// serveRequest answers the next request, and reports whether the connection can carry another.
func (s *Server) serveRequest(ctx context.Context, c *connection) bool {
	request, err := c.readRequest()
	if c.endTransfer(); err != nil && !errors.Is(err, errMalformedRequest) {
		return false
	}
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	var content []byte
	isInputConsumed := false
	if err == nil {
		content, err = s.routeRequest(ctx, request, buffer[:0])
		isInputConsumed = request.discardBody(maxDiscardSize)
	}
	isLast := !isInputConsumed || request.Close || !request.ProtoAtLeast(1, 1) || request.Method == http.MethodHead
	if isLast && isInputConsumed {
		corkSocket(c.socket.Conn)
	}
	// This timeout also covers the wait for the next request, which follows the response's arrival.
	c.setTimeout(discovery.GetWriteTimeout(len(content)))
	if writeResponse(c.stream, s.config.Store.Get().GetRevision(), content, err, isLast) != nil {
		return false
	}
	if !isInputConsumed {
		_ = c.stream.CloseWrite() // It fails if the client has closed the connection.
		c.setTimeout(lingerTimeout)
		_, _ = io.Copy(io.Discard, c.socket.Conn) // The connection closes after any result.
	}
	return !isLast
}

// readRequest returns errMalformedRequest if the client should get a response although there is no request.
func (c *connection) readRequest() (*apiRequest, error) {
	c.headerLimiter.N = maxHeaderSize
	if _, err := c.reader.Peek(1); err != nil {
		return nil, err
	}
	request, err := http.ReadRequest(c.reader)
	if _, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError {
		return nil, err
	} else if err != nil || request.ProtoMajor != 1 {
		return nil, errMalformedRequest
	}
	c.headerLimiter.N = math.MaxInt64
	c.setTimeout(discovery.StallTimeout)
	return &apiRequest{request, c, strings.EqualFold(request.Header.Get("Expect"), "100-continue")}, nil
}

func (c *connection) setTimeout(timeout time.Duration) {
	_ = c.stream.SetDeadline(time.Now().Add(timeout)) // It fails on a closed socket, as the next read or write does.
}

// watchDisconnection returns a context that also ends when the client disconnects.
// Nothing else may read the connection until stop has returned.
func (c *connection) watchDisconnection(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		if _, err := c.reader.Peek(1); err != nil {
			cancel()
		}
	})
	return ctx, func() {
		c.setTimeout(0)
		group.Wait()
		cancel()
		c.setTimeout(discovery.StallTimeout)
	}
}
