package proxy

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/proxy/httpframe"
)

// maxPipelineDepth bounds the requests that wait for their responses. Further ones are not read.
const maxPipelineDepth = 64

var (
	errOriginWrite = errors.New("the origin accepts no further bytes")
	errUnsolicited = errors.New("the origin sent bytes that belong to no response")
)

// exchange is a request whose response is not complete.
type exchange struct {
	method string
	isLast bool
	// status is the final status, and is valid once answered is closed.
	status              int
	answered, completed chan struct{}
}

// upstream is a connection to an origin. One goroutine copies its responses to the application.
type upstream struct {
	origin      httpOrigin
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
	// startCopying starts the response goroutine once. copyError is its result, valid once stopped is closed.
	startCopying func()
	stopped      chan struct{}
	copyError    error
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
	u = &upstream{origin: request.origin, application: application, flow: flow, stream: flow, pending: make(chan *exchange, maxPipelineDepth), stopped: make(chan struct{})}
	if request.origin.usesTLS {
		err = u.startTLS(s.lifetime, s.config.RootCertificates)
	} else {
		err = flow.WaitUntilOpen(s.lifetime)
	}
	if err != nil {
		flow.Abort()
		return nil, nil, err
	}
	u.startCopying = sync.OnceFunc(func() {
		s.handlers.Go(func() {
			defer context.AfterFunc(s.lifetime, flow.Abort)()
			u.runCopier()
		})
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
	if isClosed(u.stopped) {
		return nil
	}
	u.latest = &exchange{method: request.Method, isLast: request.IsLast, answered: make(chan struct{}), completed: make(chan struct{})}
	select {
	case u.pending <- u.latest:
		u.startCopying()
		return u.latest
	case <-u.stopped:
		return nil
	}
}

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (u *upstream) isIdle() bool { return isClosed(u.latest.completed) || isClosed(u.stopped) }

// waitForEvent returns once event is closed or the response goroutine has stopped.
func (u *upstream) waitForEvent(event chan struct{}) {
	for {
		select {
		case <-event:
			return
		case <-u.stopped:
			return
		case <-time.After(requestTimeout):
			// Nothing reads from the application here. An empty write returns the error with which its keepalives failed.
			if _, err := u.application.Write(nil); err != nil {
				u.abort()
			}
		}
	}
}

// waitForStatus returns the final status of the response, or zero if there is none.
func (u *upstream) waitForStatus(exchange *exchange) int {
	u.waitForEvent(exchange.answered)
	return exchange.status
}

// detach closes the flow after its last response. It reports whether the application's connection can carry further responses.
func (u *upstream) detach() bool {
	u.waitForEvent(u.latest.completed)
	_ = u.flow.SetReadDeadline(time.Now())
	if <-u.stopped; !errors.Is(u.copyError, os.ErrDeadlineExceeded) {
		return false
	}
	_ = u.stream.Close()
	return true
}

// finish sends EOF to the origin, and closes both connections after the last response. The
// application gets a reset instead of EOF unless the origin has all of its bytes.
func (u *upstream) finish(ctx context.Context, hasWriteFailed bool) {
	requestEnd := u.flow.GetWrittenOffset()
	_, _ = u.stream.CloseWrite(), u.flow.CloseWrite()
	u.detach()
	if hasWriteFailed || u.flow.WaitForDelivery(ctx) != nil && u.flow.GetDeliveredOffset() < requestEnd {
		u.application.waitUntilAcknowledged()
		u.abort()
		return
	}
	_ = u.flow.Close()
	u.application.refuse(nil)
}

// abort resets both connections.
func (u *upstream) abort() {
	u.flow.Abort()
	u.application.reset()
}

func (u *upstream) runCopier() {
	defer close(u.stopped)
	switch u.copyError = u.copyResponses(bufio.NewReaderSize(u.stream, httpBufferSize)); {
	case errors.Is(u.copyError, os.ErrDeadlineExceeded):
	case errors.Is(u.copyError, io.EOF), errors.Is(u.copyError, errUnsolicited):
		_ = u.application.CloseWrite()
	case isConnectFailure(u.copyError):
		_, _ = u.application.Write(encodeHTTPFailure(u.copyError))
		_ = u.application.CloseWrite()
	default:
		u.application.waitUntilAcknowledged()
		u.abort()
	}
}

// copyResponses never returns nil. It forwards no byte between two responses: the application
// could take it for the response to its next request, which may go to another origin.
func (u *upstream) copyResponses(reader *bufio.Reader) error {
	for {
		if err := httpframe.SkipEmptyLines(reader); err != nil {
			return err
		}
		select {
		case exchange := <-u.pending:
			if err := u.copyResponse(reader, exchange); err != nil {
				return err
			}
			close(exchange.completed)
		default:
			return errUnsolicited
		}
	}
}

// copyResponse copies the interim responses and the final one. It returns io.EOF after the connection's last.
func (u *upstream) copyResponse(reader *bufio.Reader, exchange *exchange) error {
	for {
		response := httpframe.ReadResponse(reader, exchange.method)
		if response.IsAmbiguous && !response.IsLast && !exchange.isLast {
			response.RemoveFields("Connection")
			response.RemoveFields("Proxy-Connection")
			response.AddField("Connection", "close")
		}
		if !response.IsInterim() {
			exchange.status = response.Status
			close(exchange.answered)
		}
		if _, err := u.application.Write(response.Encode()); err != nil {
			return err
		}
		switch {
		case response.IsInterim():
		case response.IsLast:
			return httpframe.CopyBody(u.application, reader, httpframe.UntilEOF)
		case exchange.isLast:
			return cmp.Or(httpframe.CopyBody(u.application, reader, response.BodyLength), io.EOF)
		default:
			return httpframe.CopyBody(u.application, reader, response.BodyLength)
		}
	}
}
