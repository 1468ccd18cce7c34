package proxy

import (
	"errors"
	"io"
	"math"
	"net/http"
	"os"
	"slices"
	"time"

	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/sender/proxy/httpframe"
)

const (
	// httpIdleTimeout closes a connection without a request in progress, after one to two periods.
	httpIdleTimeout = 90 * time.Second
	httpBufferSize  = 32 << 10
	// At most maxLargeHeadCount connections at a time read a request head beyond largeHeadSize.
	largeHeadSize     = 32 << 10
	maxLargeHeadCount = 64
)

var errIdle = errors.New("the connection has no request in progress")

// httpSession forwards the requests of one application connection. It has at most one origin
// connection, which no other application shares: NTLM and Negotiate authenticate a connection.
// No request is ever repeated, and each side sees the other's EOF or reset.
type httpSession struct {
	server *Server
	conn   *applicationConn
	// upstream is nil before the first request.
	upstream *upstream
	// undelivered holds the earlier upstreams whose origins may lack request bytes.
	undelivered []*upstream
}

func (s *Server) serveHTTP(conn *applicationConn) {
	session := &httpSession{server: s, conn: conn}
	for {
		if err := session.waitForRequest(); err != nil {
			session.finish(err)
			return
		}
		request, refusal := session.readRequest()
		s.handshakes.removeConn(conn.tcpConn)
		if session.upstream != nil && (refusal != nil || request.Method == http.MethodConnect || !session.upstream.canCarry(request)) {
			if !session.upstream.detach() {
				session.finish(errNotForwarded)
				return
			}
			session.retireUpstream()
		}
		if refusal == nil && request.Method == http.MethodConnect {
			conn.waitUntilAcknowledged(s.lifetime) // The reply needs room in the socket.
			s.openTunnel(conn, request.origin.target, encodeConnectOutcome)
			return
		}
		unsentHead := request.Encode()
		if refusal == nil && session.upstream == nil {
			session.upstream, unsentHead, refusal = s.connectUpstream(conn, &request)
			if refusal != nil && (!request.origin.usesTLS || s.lifetime.Err() != nil) && !isConnectFailure(refusal) {
				// The request went with the open and may have arrived, so no status may say that a retry is safe.
				conn.waitUntilAcknowledged(s.lifetime)
				conn.reset()
				return
			}
		}
		if refusal != nil {
			conn.waitUntilAcknowledged(s.lifetime)
			conn.refuse(encodeHTTPFailure(refusal))
			return
		}
		if err := session.forwardRequest(request, unsentHead); err != nil {
			session.finish(err)
			return
		}
	}
}

// retireUpstream follows its detach. Of the upstreams that have lost bytes, it keeps one.
func (h *httpSession) retireUpstream() {
	h.undelivered, h.upstream = slices.DeleteFunc(append(h.undelivered, h.upstream), (*upstream).isDelivered), nil
	if index := slices.IndexFunc(h.undelivered, func(u *upstream) bool { return u.flow.IsBroken() }); index >= 0 {
		h.undelivered = []*upstream{h.undelivered[index]}
	}
}

// waitForRequest returns nil at the first byte of a request, io.EOF if the application has closed, or errIdle.
func (h *httpSession) waitForRequest() error {
	for {
		wasIdle := h.upstream == nil || h.upstream.isIdle() && !netio.HasUnacknowledgedBytes(h.conn.tcpConn)
		_ = h.conn.SetReadDeadline(time.Now().Add(httpIdleTimeout))
		err := httpframe.SkipEmptyLines(h.conn.reader)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			_ = h.conn.SetReadDeadline(time.Now().Add(requestTimeout))
			return err
		} else if wasIdle {
			return errIdle
		}
	}
}

// readRequest is Server.readRequest within the server's memory for heads, which clients use before their password is known.
func (h *httpSession) readRequest() (proxyRequest, error) {
	readSize, hasSlot := 0, false
	h.conn.handleRead = func(count int) {
		if readSize += count; count > 0 && readSize > largeHeadSize && !hasSlot {
			// Without a slot, the connection's deadline has passed, so its next read fails.
			hasSlot = h.server.acquireExtraSlot(h.server.largeHeadSlots)
		}
	}
	request, err := h.server.readRequest(h.conn.reader)
	if h.conn.handleRead = nil; hasSlot {
		h.server.largeHeadSlots.Release(1)
	}
	return request, err
}

// forwardRequest sends unsentHead and the body. After an error, which is io.EOF at the application's FIN, no further request can follow.
func (h *httpSession) forwardRequest(request proxyRequest, unsentHead []byte) error {
	_ = h.conn.SetReadDeadline(time.Time{})
	exchange := h.upstream.addExchange(request)
	if exchange == nil {
		return errNotForwarded
	}
	if len(unsentHead) > 0 {
		if _, err := h.upstream.Write(unsentHead); err != nil {
			return err
		}
	}
	if request.BodyLength != 0 {
		h.conn.growBuffer()
		if _, err := h.conn.reader.Peek(1); err != nil {
			return err
		} else if h.isBodyDeclined(exchange) {
			// These bytes are the body or a request for any origin, and neither may be taken for the other.
			h.upstream.sendEOF()
			h.upstream.waitForEvent(exchange.completed)
			return errNotForwarded
		}
	}
	body := io.Writer(h.upstream)
	if exchange.bodyState.Load() == bodyOptional {
		body = &optionalBodyWriter{output: body}
	}
	if err := httpframe.CopyBody(body, h.conn.reader, request.BodyLength); err != nil {
		return err
	}
	h.upstream.completeMessage(exchange)
	if exchange.offersUpgrade {
		return h.forwardUpgradedBytes(exchange)
	}
	return nil
}

// isBodyDeclined reports whether an application that expected status 100 has got a final status instead,
// and may have omitted its body. After a success, bytes that cannot be a request are the body.
func (h *httpSession) isBodyDeclined(exchange *exchange) bool {
	if exchange.bodyState.CompareAndSwap(bodyAwaitsStatus, bodyRequired); exchange.bodyState.Load() == bodyRequired {
		return false
	}
	return h.upstream.waitForStatus(exchange)/100 != 2 || requestStartPattern.Match(getBufferedBytes(h.conn.reader))
}

// optionalBodyWriter stops a request that arrives in several parts instead of the body, before its fields reach this origin.
type optionalBodyWriter struct {
	output io.Writer
	start  []byte
}

func (w *optionalBodyWriter) Write(data []byte) (int, error) {
	const maxStartSize = 1 << 10
	if len(w.start) < maxStartSize {
		if w.start = append(w.start, data...); requestStartPattern.Match(w.start) {
			return 0, errNotForwarded
		}
	}
	return w.output.Write(data)
}

// forwardUpgradedBytes returns nil if the origin declines the upgrade.
func (h *httpSession) forwardUpgradedBytes(exchange *exchange) error {
	// The application's EOF must reach an origin that has not answered.
	for !isClosed(exchange.answered) && !isClosed(h.upstream.stopped) && h.conn.reader.Buffered() == 0 {
		_ = h.conn.SetReadDeadline(time.Now().Add(peerCheckInterval))
		if _, err := h.conn.reader.Peek(1); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
	}
	if h.upstream.waitForStatus(exchange) != http.StatusSwitchingProtocols {
		return nil
	}
	_ = h.conn.SetReadDeadline(time.Time{})
	h.conn.growBuffer()
	return httpframe.CopyBody(h.upstream, h.conn.reader, httpframe.UntilEOF)
}

// finish passes the end of the requests to the origin, and returns after the last response.
func (h *httpSession) finish(cause error) {
	u := h.upstream
	if u == nil {
		_ = h.conn.Close()
		return
	}
	defer u.stopWatching()
	discardRequests := func(maxSize int64) {
		h.server.handlers.Go(func() {
			if !discardInput(h.conn, maxSize) {
				u.propagateFailure()
			}
		})
	}
	switch {
	case errors.Is(cause, io.EOF), errors.Is(cause, errIdle):
		u.finish(errors.Is(cause, errIdle), h.undelivered)
	case errors.Is(cause, errOriginWrite) && u.flow.HasOriginEOF():
		discardRequests(maxDiscardedInputSize)
		u.endRequests()
		u.waitForEvent(u.stopped)
		u.resetAfterResponses()
	case errors.Is(cause, errOriginWrite):
		u.waitForResponse(failureFlushTimeout) // The application may be blocked in its write, and not read.
		u.propagateFailure()
	case errors.Is(cause, errNotForwarded):
		_ = h.conn.SetReadDeadline(time.Time{})
		discardRequests(math.MaxInt64) // The size of a pipelined request does not show whether the application reads.
		u.resetAfterResponses()
	default:
		u.abort()
	}
}
