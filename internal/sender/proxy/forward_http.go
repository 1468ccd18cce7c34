package proxy

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"time"

	"lirra.example/lirra/internal/sender/client"
)

// halfCloseTimeout is the period in which a response must progress after the application's EOF.
const halfCloseTimeout = 30 * time.Second

// forwardRequest serves an absolute-form request.
func (p *httpProxy) forwardRequest(response http.ResponseWriter, request *http.Request, conn *applicationConn) {
	// The request's context ends at EOF, although a half-closed application still expects the response.
	// Its values must stay: the forwarder aborts a truncated response only if it finds http.ServerContextKey.
	ctx, cancel := context.WithCancel(context.WithoutCancel(request.Context()))
	defer cancel()
	defer context.AfterFunc(p.server.lifetime, cancel)()
	stopWatching := context.AfterFunc(request.Context(), func() {
		if conn.hasReadEOF.Load() {
			waitUntilIdle(ctx, conn)
		}
		cancel()
	})
	defer stopWatching()
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { conn.originConn.Store(info.Conn.(*client.Conn)) }}

	// A nil value keeps the server from guessing a type that the origin did not send.
	response.Header()["Content-Type"] = nil
	_ = http.NewResponseController(response).EnableFullDuplex()
	// If the origin's body is cut short, the forwarder panics with responding still set.
	conn.responding.Store(true)
	p.forwarder.ServeHTTP(response, request.WithContext(httptrace.WithClientTrace(ctx, trace)))
	conn.responding.Store(false)
}

// waitUntilIdle returns when ctx ends or a period of halfCloseTimeout passes without a write to conn.
// Only a write distinguishes a closed application from a half-closed one.
func waitUntilIdle(ctx context.Context, conn *applicationConn) {
	for {
		writeCount := conn.writeCount.Load()
		select {
		case <-ctx.Done():
			return
		case <-time.After(halfCloseTimeout):
			if conn.writeCount.Load() == writeCount {
				return
			}
		}
	}
}

// upgradedBody is the origin's side of a connection after status 101.
type upgradedBody struct {
	io.ReadWriteCloser
	conn *applicationConn
}

func wrapUpgradedBody(response *http.Response) error {
	if body, isUpgraded := response.Body.(io.ReadWriteCloser); isUpgraded {
		response.Body = upgradedBody{body, response.Request.Context().Value(connContextKey{}).(*applicationConn)}
	}
	return nil
}

func (b upgradedBody) CloseWrite() error { return b.conn.originConn.Load().CloseWrite() }

// Close resets the flow unless both directions have ended with EOF.
func (b upgradedBody) Close() error {
	if !b.conn.isFinished() {
		b.conn.originConn.Load().Abort()
	}
	return b.ReadWriteCloser.Close()
}
