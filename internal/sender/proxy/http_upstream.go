package proxy

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/proxy/httpframe"
	"lirra.example/lirra/internal/wire"
)

// maxPipelineDepth bounds the requests that wait for their responses. Further ones are not read.
const maxPipelineDepth = 64

var (
	errOriginWrite  = errors.New("the origin accepts no further bytes")
	errNotForwarded = errors.New("the application sent bytes that no origin can get")
)

// The values of exchange.bodyState.
const (
	bodyRequired = iota
	// bodyAwaitsStatus means that the application expects status 100, and has sent no byte of its body.
	bodyAwaitsStatus
	// bodyOptional means that it got a final status instead, after which it may send the body or omit it.
	bodyOptional
)

// exchange is a request whose response is not complete.
type exchange struct {
	// method is empty unless it changes the framing of the response.
	method                string
	isLast, offersUpgrade bool
	bodyState             atomic.Int32
	// completeMessageCount is 2 once both the request and the response have ended.
	completeMessageCount atomic.Int32
	// status is the final status, and is valid once answered is closed.
	status              int
	answered, completed chan struct{}
}

// upstream is a connection to an origin. One goroutine copies its responses to the application, and another watches the application.
type upstream struct {
	origin      httpOrigin
	server      *Server
	application *applicationConn
	flow        *client.Conn
	// stream is flow, or TLS on it.
	stream interface {
		net.Conn
		CloseWrite() error
	}
	pending chan *exchange
	// latest belongs to the goroutine that forwards the requests.
	latest *exchange
	// startCopying starts both goroutines once. copyError and hasLastResponse are valid once copied is closed.
	// stopped is closed once the end of the responses has been passed on, which can wait for the application to read.
	startCopying    func()
	copied, stopped chan struct{}
	copyError       error
	hasLastResponse bool
	discardedBytes  int
	// sendEOF ends the requests once, and returns the offset of their end.
	sendEOF func() int64
	// requestEnd is that offset, or zero before the call. It excludes the closing alert of TLS.
	requestEnd atomic.Int64
	// stopWatching must be called when the application has finished with this origin.
	stopWatching func()
	// abandoned is closed when the application's connection has failed, and irregular at the first response that is not regular.
	abandoned, irregular         <-chan struct{}
	markAbandoned, markIrregular func()
	// isDetaching means that the application waits for a response from elsewhere.
	isDetaching                             atomic.Bool
	hasUnsolicitedBytes, hasClosedWhileIdle atomic.Bool
	// isMidExchange means that the application's EOF preceded the end of the last response, or may end an upgraded stream.
	isMidExchange atomic.Bool
	// requestsEnded is closed once no further request will use this connection.
	requestsEnded <-chan struct{}
	endRequests   func()
}

// newEvent returns a channel, and a function that closes it at its first call.
func newEvent() (<-chan struct{}, func()) {
	event := make(chan struct{})
	return event, sync.OnceFunc(func() { close(event) })
}

// connectUpstream opens a flow to the request's origin. As much of the request as has arrived
// travels with the open: it returns the rest of the head, and lowers request.BodyLength.
func (s *Server) connectUpstream(application *applicationConn, request *proxyRequest) (u *upstream, unsentHead []byte, err error) {
	var earlyData []byte
	if unsentHead = request.Encode(); !request.origin.usesTLS && len(unsentHead) <= client.MaxEarlyDataSize {
		bodySize := min(max(request.BodyLength, 0), httpframe.BodyLength(min(application.reader.Buffered(), client.MaxEarlyDataSize-len(unsentHead))))
		earlyData, unsentHead = append(unsentHead, getBufferedBytes(application.reader)[:bodySize]...), nil
		_, _ = application.reader.Discard(int(bodySize))
		request.BodyLength -= bodySize
	}
	flow := s.opener.StartConn(request.origin.target, earlyData)
	u = &upstream{origin: request.origin, server: s, application: application, flow: flow, stream: flow, pending: make(chan *exchange, maxPipelineDepth), copied: make(chan struct{}), stopped: make(chan struct{})}
	if request.origin.usesTLS {
		err = u.startTLS(s.lifetime, s.config.RootCertificates)
	} else {
		err = flow.WaitUntilOpen(s.lifetime)
	}
	if err != nil {
		flow.Abort()
		return nil, nil, err
	}
	u.abandoned, u.markAbandoned = newEvent()
	u.irregular, u.markIrregular = newEvent()
	u.requestsEnded, u.endRequests = newEvent()
	u.sendEOF = sync.OnceValue(func() int64 {
		u.endRequests()
		u.requestEnd.Store(flow.GetWrittenOffset())
		// OpenSSL writes nothing after a FIN without a closing alert, but an origin that has finished would answer that alert with a reset.
		if u.isMidExchange.Load() {
			_ = u.stream.CloseWrite()
		}
		_ = flow.CloseWrite()
		return u.requestEnd.Load()
	})
	var finished <-chan struct{}
	finished, u.stopWatching = newEvent()
	u.startCopying = sync.OnceFunc(func() {
		s.handlers.Go(u.runCopier)
		s.handlers.Go(func() { u.watchApplication(finished) })
	})
	return u, unsentHead, nil
}

func (u *upstream) startTLS(ctx context.Context, roots *x509.CertPool) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	secured := tls.Client(u.flow, &tls.Config{ServerName: sender.EncodeHost(u.origin.target.Host), RootCAs: roots})
	u.stream = secured
	if err := secured.HandshakeContext(ctx); err != nil {
		return fmt.Errorf("TLS handshake with the origin: %w", err)
	}
	return nil
}

// Write sends request bytes. The cause of a failure is left to the response goroutine, which first delivers what has arrived.
func (u *upstream) Write(data []byte) (int, error) {
	count, err := u.stream.Write(data)
	if err != nil {
		return count, errOriginWrite
	}
	return count, nil
}

// addExchange announces request to the response goroutine. It returns nil if no further response can arrive.
func (u *upstream) addExchange(request proxyRequest) *exchange {
	if u.hasUnsolicitedBytes.Load() {
		return nil
	}
	u.latest = &exchange{isLast: request.IsLast, offersUpgrade: request.HasField("Upgrade"), answered: make(chan struct{}), completed: make(chan struct{})}
	if request.Method == http.MethodHead {
		u.latest.method = http.MethodHead
	}
	if request.awaitsContinue {
		u.latest.bodyState.Store(bodyAwaitsStatus)
	}
	defer u.startCopying()
	if len(u.pending) < cap(u.pending) {
		u.pending <- u.latest
		return u.latest
	}
	select {
	case u.pending <- u.latest:
		return u.latest
	case <-u.stopped:
	case <-u.abandoned:
	}
	if u.isOrphaned() {
		return u.latest
	}
	return nil
}

// completeMessage records the end of a request or its response. After both of the application's last exchange,
// the origin gets EOF: the application may wait for the origin's, having asked only the proxy to close.
func (u *upstream) completeMessage(exchange *exchange) {
	if exchange.completeMessageCount.Add(1) == 2 && exchange.isLast {
		u.sendEOF()
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// canCarry reports whether request can follow the earlier ones on this connection.
func (u *upstream) canCarry(request proxyRequest) bool {
	return request.origin == u.origin && !u.latest.isLast && !u.hasClosedWhileIdle.Load()
}

func (u *upstream) isIdle() bool { return isClosed(u.latest.completed) || isClosed(u.stopped) }

// watchApplication notices the application's end also while both other goroutines wait for the origin.
func (u *upstream) watchApplication(finished <-chan struct{}) {
	for ticks := time.Tick(peerCheckInterval); ; {
		select {
		case <-ticks:
			u.checkApplication()
		case <-u.server.lifetime.Done():
			u.resetFlow()
			return
		case <-finished:
			return
		}
	}
}

// checkApplication resets the flow if the application's connection has failed. The bytes before a FIN continue to the origin.
func (u *upstream) checkApplication() {
	if hasFIN, err := u.application.checkPeer(); err != nil {
		if u.markAbandoned(); !hasFIN {
			u.abort()
		}
	}
}

// isOrphaned reports whether the application has gone after its FIN. Its requests are then still delivered, and the responses discarded.
func (u *upstream) isOrphaned() bool {
	hasFIN, err := u.application.checkPeer()
	return hasFIN && err != nil && !errors.Is(err, net.ErrClosed)
}

// waitForEvent returns once event is closed, or no further response can reach the application. It reports the former.
func (u *upstream) waitForEvent(event <-chan struct{}) bool {
	select {
	case <-event:
	case <-u.stopped:
	case <-u.abandoned:
	}
	return isClosed(event)
}

func (u *upstream) waitForResponse(timeout time.Duration) {
	select {
	case <-u.latest.completed:
	case <-u.stopped:
	case <-time.After(timeout):
	}
}

// waitForStatus returns the final status of the response, or zero if there is none.
func (u *upstream) waitForStatus(exchange *exchange) int {
	if !u.waitForEvent(exchange.answered) {
		return 0
	}
	return exchange.status
}

// isDelivered sends EOF, and reports whether the origin has all requests.
func (u *upstream) isDelivered() bool { return u.sendEOF() <= u.flow.GetDeliveredOffset() }

// waitForDelivery reports whether the origins of upstreams get all requests. It stops waiting if the application has gone.
func (u *upstream) waitForDelivery(upstreams []*upstream) bool {
	for _, other := range upstreams {
		for err := context.DeadlineExceeded; !other.isDelivered(); {
			if !errors.Is(err, context.DeadlineExceeded) || isClosed(u.abandoned) {
				return false
			}
			ctx, cancel := context.WithTimeout(u.server.lifetime, peerCheckInterval)
			err = other.flow.WaitForDelivery(ctx)
			cancel()
		}
	}
	return true
}

// detach closes the flow after its last response. It returns false, and leaves the flow to the caller, if no further request may be forwarded.
func (u *upstream) detach() bool {
	switch {
	case u.stopCopying():
		u.sendEOF()
		_ = u.flow.Close()
	case u.isOrphaned():
		u.sendEOF()
		u.flow.ResetAfterDelivery()
	default:
		return false
	}
	u.stopWatching()
	return true
}

// stopCopying waits for the last response, and reports whether the application's connection can carry another.
func (u *upstream) stopCopying() bool {
	u.isDetaching.Store(true)
	u.endRequests()
	select {
	case <-u.irregular:
		u.waitForResponse(client.DiscardTimeout) // The application may already have all that it expects.
	case <-u.latest.completed:
	case <-u.stopped:
	case <-u.abandoned:
	}
	if !isClosed(u.latest.completed) {
		return false
	}
	_ = u.flow.SetReadDeadline(time.Now())
	<-u.copied
	return errors.Is(u.copyError, os.ErrDeadlineExceeded) && !u.hasLastResponse
}

// finish sends EOF to the origin, and closes both connections after the origin's, or at once if they are idle.
// An application that has half-closed gets a reset instead of EOF unless this origin and the earlier ones have all of its bytes.
func (u *upstream) finish(isIdle bool, earlier []*upstream) {
	if isIdle {
		_ = u.flow.SetReadDeadline(time.Now())
	}
	u.isMidExchange.Store(!u.isIdle() || u.latest.offersUpgrade)
	u.sendEOF()
	if u.waitForEvent(u.stopped) && (isIdle || u.waitForDelivery(append(earlier, u))) {
		_ = u.flow.Close()
		_ = u.application.CloseWrite()
		u.application.waitUntilAcknowledged(u.server.lifetime)
		u.stopWatching()
		u.application.refuse(nil)
	} else if isClosed(u.abandoned) {
		u.stopWatching()
		u.flow.ResetAfterDelivery()
		u.application.reset()
	} else {
		u.propagateFailure()
	}
}

// resetAfterResponses resets both connections once the application has the written bytes, however slowly it reads.
func (u *upstream) resetAfterResponses() {
	u.application.waitUntilAcknowledged(u.server.lifetime)
	if runtime.GOOS == "windows" {
		time.Sleep(client.DiscardTimeout) // There, a reset also discards the bytes that have arrived but are unread.
	}
	u.abort()
}

// propagateFailure is resetAfterResponses for a broken flow, whose reset waits only briefly.
func (u *upstream) propagateFailure() {
	ctx, cancel := context.WithTimeout(u.server.lifetime, failureFlushTimeout)
	defer cancel()
	u.application.waitUntilAcknowledged(ctx)
	u.abort()
}

// resetFlow makes undelivered bytes count as lost, unless the application has certainly aborted
// its connection. Its kernel also sends a reset for a normal close while output is unread.
func (u *upstream) resetFlow() {
	hasFIN, err := u.application.checkPeer()
	if err != nil {
		ctx, cancel := context.WithTimeout(u.server.lifetime, interruptFlushTimeout)
		defer cancel()
		_ = u.flow.WaitForDelivery(ctx)
	}
	if u.server.lifetime.Err() != nil {
		u.flow.Fail(wire.ReasonShutdown)
	} else if hasFIN || err == nil || u.application.hasOutput.Load() {
		u.flow.Fail(wire.ReasonConnectionReset)
	} else {
		u.flow.Abort()
	}
}

// abort resets both connections.
func (u *upstream) abort() {
	u.resetFlow()
	u.application.reset()
}
