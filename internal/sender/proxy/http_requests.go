package proxy

import (
	"errors"
	"io"
	"net/http"
	"os"
	"regexp"
	"time"

	"lirra.example/lirra/internal/sender/proxy/httpframe"
)

const (
	// httpIdleTimeout closes a connection without a request in progress, after one to two periods.
	httpIdleTimeout = 90 * time.Second
	httpBufferSize  = 32 << 10
)

var proxyRequestPattern = regexp.MustCompile(`^[A-Z-]+ (?i:https?)://`)

// httpSession forwards the requests of one application connection. It has at most one origin
// connection, which no other application shares: NTLM and Negotiate authenticate a connection.
// No request is ever repeated, and each side sees the other's EOF or reset.
type httpSession struct {
	server *Server
	conn   *applicationConn
	// upstream is nil before the first request.
	upstream *upstream
}

func (s *Server) serveHTTP(conn *applicationConn) {
	session := &httpSession{server: s, conn: conn}
	for {
		if err := session.waitForRequest(); err != nil {
			session.finish(err)
			return
		}
		request, refusal := s.readRequest(conn.reader)
		s.handshakes.removeConn(conn.tcpConn)
		if session.upstream != nil && (refusal != nil || request.Method == http.MethodConnect || request.origin != session.upstream.origin) {
			if !session.upstream.detach() {
				session.finish(io.EOF)
				return
			}
			session.upstream = nil
		}
		if refusal == nil && request.Method == http.MethodConnect {
			s.openTunnel(conn, request.origin.target, encodeConnectOutcome)
			return
		}
		unsentHead := request.Encode()
		if refusal == nil && session.upstream == nil {
			session.upstream, unsentHead, refusal = s.connectUpstream(conn, &request)
		}
		if refusal != nil {
			conn.refuse(encodeHTTPFailure(refusal))
			return
		}
		if err := session.forwardRequest(request, unsentHead); err != nil {
			session.finish(err)
			return
		}
	}
}

// waitForRequest returns nil at the first byte of a request, and io.EOF if the connection has ended or is idle.
func (h *httpSession) waitForRequest() error {
	for {
		wasIdle := h.upstream == nil || h.upstream.isIdle()
		_ = h.conn.SetReadDeadline(time.Now().Add(httpIdleTimeout))
		err := httpframe.SkipEmptyLines(h.conn.reader)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			_ = h.conn.SetReadDeadline(time.Now().Add(requestTimeout))
			return err
		} else if wasIdle {
			return io.EOF
		}
	}
}

// forwardRequest sends unsentHead and the body. It returns io.EOF if no further request can follow.
func (h *httpSession) forwardRequest(request proxyRequest, unsentHead []byte) error {
	_ = h.conn.SetReadDeadline(time.Time{})
	exchange := h.upstream.addExchange(request)
	if exchange == nil {
		return io.EOF
	}
	if len(unsentHead) > 0 {
		if _, err := h.upstream.Write(unsentHead); err != nil {
			return err
		}
	}
	if request.BodyLength != 0 {
		h.conn.growBuffer()
		if request.HasToken("Expect", "100-continue") && h.isBodyOmitted(exchange) {
			return nil
		}
	}
	if err := httpframe.CopyBody(h.upstream, h.conn.reader, request.BodyLength); err != nil {
		return err
	}
	if request.ListValues("Upgrade") != nil && h.upstream.waitForStatus(exchange) == http.StatusSwitchingProtocols {
		h.conn.growBuffer()
		return httpframe.CopyBody(h.upstream, h.conn.reader, httpframe.UntilEOF)
	}
	return nil
}

// isBodyOmitted reports whether an application that expected status 100 has got a final
// status instead, and continues with its next request.
func (h *httpSession) isBodyOmitted(exchange *exchange) bool {
	_, _ = h.conn.reader.Peek(1)
	return isClosed(exchange.answered) && proxyRequestPattern.Match(getBufferedBytes(h.conn.reader))
}

// finish passes the end of the requests to the origin, and returns after the last response.
func (h *httpSession) finish(cause error) {
	switch {
	case h.upstream == nil:
		_ = h.conn.Close()
	case errors.Is(cause, io.EOF), errors.Is(cause, errOriginWrite):
		h.upstream.finish(h.server.lifetime, errors.Is(cause, errOriginWrite))
	default:
		h.upstream.abort()
	}
}
