package proxy

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/proxy/httpframe"
	"lirra.example/lirra/internal/wire"
)

const (
	idleCloseDelay = time.Second
	// maxDiscardedResponseSize ends the flow of an origin that keeps writing instead of reading, as the transport does for a socket.
	maxDiscardedResponseSize = 32 << 20
)

var (
	errDiscardLimit     = errors.New("the origin sent more than maxDiscardedResponseSize to an application that has gone")
	errUnsolicited      = errors.New("the origin sent bytes that belong to no response")
	errIdleReset        = errors.New("the origin reset the connection after complete exchanges")
	errIrregularFraming = errors.New("the application may have found another end of the response")
)

func (u *upstream) runCopier() {
	defer close(u.stopped)
	u.copyError = u.copyResponses(bufio.NewReaderSize(u.stream, httpBufferSize))
	switch close(u.copied); {
	case errors.Is(u.copyError, os.ErrDeadlineExceeded), errors.Is(u.copyError, net.ErrClosed):
	case errors.Is(u.copyError, io.EOF):
		// An application that has half-closed would take EOF as proof of delivery, so finish sends it.
		// It may still half-close or lose bytes while it reads, so no EOF waits behind unacknowledged bytes.
		u.application.waitUntilAcknowledged(u.server.lifetime)
		if u.hasLostRequestBytes() {
			u.abort()
		} else if hasFIN, _ := u.application.checkPeer(); !hasFIN {
			_ = u.application.CloseWrite()
		}
	case errors.Is(u.copyError, errUnsolicited) && u.isOrphaned():
		if _, err := io.Copy(responseWriter{upstream: u, discardsAll: true}, u.stream); errors.Is(err, errDiscardLimit) {
			u.abort()
		}
	case errors.Is(u.copyError, errUnsolicited):
		u.hasUnsolicitedBytes.Store(true)
		u.resetAfterResponses()
	case errors.Is(u.copyError, errIdleReset):
		u.resetAfterResponses()
	case isConnectFailure(u.copyError):
		_, _ = u.application.Write(encodeHTTPFailure(u.copyError))
		_ = u.application.CloseWrite()
	default:
		u.propagateFailure()
	}
}

func (u *upstream) hasLostRequestBytes() bool {
	return u.flow.IsBroken() && u.flow.GetDeliveredOffset() < cmp.Or(u.requestEnd.Load(), u.flow.GetWrittenOffset())
}

// isTLSAlert reports whether err is a fatal alert of the peer, for which crypto/tls exports no type.
func isTLSAlert(err error) bool {
	operation, found := errors.AsType[*net.OpError](err)
	return found && operation.Op == "remote error"
}

// copyResponses never returns nil. It forwards no byte outside a response, whatever the two sides have said about closing:
// the application could take it for the response to its next request, which may go to another origin.
func (u *upstream) copyResponses(reader *bufio.Reader) error {
	for latest := (*exchange)(nil); ; {
		if _, err := reader.Peek(1); err != nil {
			return u.deferIdleClose(latest, err)
		} else if err := httpframe.SkipEmptyLines(reader); errors.Is(err, io.EOF) {
			return errUnsolicited
		} else if err != nil {
			return err
		}
		select {
		case latest = <-u.pending:
			if err := u.copyResponse(reader, latest); err != nil {
				return err
			}
			close(latest.completed)
			u.completeMessage(latest)
		default:
			return errUnsolicited
		}
	}
}

// deferIdleClose returns cause, with which the origin's connection has ended after the exchange latest, which may be nil.
// If it was idle and persistent, the application may be sending a request for any origin, so the
// close waits for idleCloseDelay. A request in that time gets a new flow, and the result is that of detach.
func (u *upstream) deferIdleClose(latest *exchange, cause error) error {
	flowError, isFlowError := errors.AsType[*client.FlowError](cause)
	isClosedByOrigin := errors.Is(cause, io.EOF) || isFlowError && flowError.Reason == wire.ReasonConnectionReset
	switch {
	case latest == nil || latest.completeMessageCount.Load() < 2 || len(u.pending) > 0:
		return cause
	case isTLSAlert(cause) && u.requestEnd.Load() > 0:
		return io.EOF // OpenSSL answers a FIN that has no closing alert in this way.
	case !isClosedByOrigin:
		return cause
	case isFlowError && !u.hasLostRequestBytes():
		cause = errIdleReset
	}
	if u.hasLastResponse {
		return cause
	}
	u.hasClosedWhileIdle.Store(true)
	select {
	case <-u.requestsEnded:
	case <-u.pending: // This request has already gone to the closed connection.
		return cause
	case <-u.server.lifetime.Done():
	case <-time.After(idleCloseDelay):
	}
	if u.isDetaching.Load() && len(u.pending) == 0 {
		return os.ErrDeadlineExceeded
	}
	return cause
}

// copyResponse copies the interim responses and the final one.
func (u *upstream) copyResponse(reader *bufio.Reader, exchange *exchange) error {
	output := responseWriter{upstream: u}
	for {
		response := httpframe.ReadResponse(reader, exchange.method)
		if response.Status == http.StatusSwitchingProtocols && !exchange.offersUpgrade {
			return errUnsolicited
		}
		if !response.IsRegular {
			output.isIrregular = true
			u.markIrregular()
		}
		if response.Status == http.StatusContinue {
			exchange.bodyState.CompareAndSwap(bodyAwaitsStatus, bodyRequired)
		} else if !response.IsInterim() {
			// A close makes the application omit its optional body, which after a success it may have to send.
			isBodyRefused := exchange.bodyState.CompareAndSwap(bodyAwaitsStatus, bodyOptional) && response.Status/100 != 2
			if (response.IsAmbiguous || isBodyRefused) && response.Status != 0 && response.Status != http.StatusSwitchingProtocols {
				response.SetLast()
			}
			u.hasLastResponse = u.hasLastResponse || response.IsLast
			exchange.status = response.Status
			close(exchange.answered)
		}
		if _, err := output.Write(response.Encode()); err != nil {
			return err
		}
		if !response.IsInterim() {
			return httpframe.CopyBody(output, reader, response.BodyLength)
		}
	}
}

// responseWriter passes the responses to one request to the application.
type responseWriter struct {
	upstream                 *upstream
	isIrregular, discardsAll bool
}

// Write discards data once an application that closed normally has gone, so that the origin continues to read its bytes.
func (w responseWriter) Write(data []byte) (int, error) {
	u := w.upstream
	if w.isIrregular && u.isDetaching.Load() {
		return 0, errIrregularFraming
	}
	if w.discardsAll || isClosed(u.abandoned) {
		if u.discardedBytes += len(data); u.discardedBytes > maxDiscardedResponseSize {
			return 0, errDiscardLimit
		}
	} else if _, err := u.application.Write(data); err != nil {
		u.checkApplication()
	}
	return len(data), nil
}
