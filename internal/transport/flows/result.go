package flows

import (
	"encoding/binary"
	"errors"
	"syscall"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// Result describes how a flow ended.
type Result struct {
	// Opened reports whether the observer got HandleFlowOpened.
	Opened bool
	// Reason is ReasonNone if both directions were delivered in full.
	Reason wire.Reason
	// DeliveredOffset counts the local bytes that the far TCP peer acknowledged.
	DeliveredOffset wire.Offset
	// ReadOffset counts the local bytes that the flow took. They may have reached the origin even without Opened.
	ReadOffset wire.Offset
	// WrittenOffset counts the peer's bytes that the flow has written to its socket.
	WrittenOffset wire.Offset
	// IsRefused reports that the open failed and the origin cannot have a byte, so that a retry is safe.
	IsRefused bool
	// HasLostBytes reports to a sender that bytes of an application which did not abort may be undelivered.
	HasLostBytes bool
}

// IsBroken reports whether the flow lost bytes, or the network ended it after its open.
// Any other refusal, or reset by an application or an origin, is a normal ending.
func (r Result) IsBroken() bool {
	isNormal := r.Reason == wire.ReasonNone || r.Reason == wire.ReasonAborted || r.Reason == wire.ReasonConnectionReset
	return r.HasLostBytes || !isNormal && (r.Opened || !r.IsRefused)
}

// buildResult must precede the release of the flow's socket and target.
func (f *Flow) buildResult() Result {
	isSender, end := f.table == nil || !f.table.traits.acceptsFlows, f.send.buffer.GetEnd()
	// Only the gateway's own refusal shows that sent bytes have not reached the origin.
	mayHaveDelivered := end > 0 && (f.isAccepted || !f.isResetByPeer)
	return Result{
		Opened: f.isOpenReported, Reason: f.reason, DeliveredOffset: f.send.deliveredOffset, ReadOffset: end, WrittenOffset: f.receive.buffer.GetDrainedOffset(),
		IsRefused:    !f.isAcceptReported && !mayHaveDelivered,
		HasLostBytes: isSender && f.reason != wire.ReasonNone && f.datagrams == nil && !f.isAbortedLocally() && f.hasUndeliveredBytes(),
	}
}

// isAbortedLocally reports whether the application called Abort, or certainly meant to reset its socket.
func (f *Flow) isAbortedLocally() bool {
	if f.reason == wire.ReasonAborted && !f.isResetByPeer {
		return true
	}
	if f.socket == nil || f.mayHaveUnreadInput() {
		return false
	}
	_, err := f.socket.GetUnacknowledgedBytes()
	isUnreachable := machine.HasErrno(err, syscall.ETIMEDOUT, syscall.EHOSTUNREACH, syscall.ENETUNREACH)
	return err != nil && !isUnreachable && !errors.Is(err, machine.ErrFailedAfterEOF)
}

// mayHaveUnreadInput reports whether an application's normal close may look like an abort: its kernel sends
// a reset instead of a FIN if bytes of the origin, or the proxy's reply that early data did not await, are unread.
func (f *Flow) mayHaveUnreadInput() bool {
	return f.hasEarlyData || f.receive.buffer.GetDrainedOffset() > 0 && !f.table.traits.acceptsFlows
}

// isDeliveredExceptAlert reports whether the far TCP peer has all bytes read, apart from a final TLS alert.
func (f *Flow) isDeliveredExceptAlert() bool {
	missingBytes, alertSize := f.send.buffer.GetEnd()-f.send.deliveredOffset, int(f.send.trailingAlertSize)
	return missingBytes == 0 || missingBytes <= wire.Offset(alertSize) && f.expectsAlert(alertSize)
}

// expectsAlert reports whether a record for which isTLSAlert holds counts as an alert. In TLS 1.3
// two bytes of data look the same, so it must answer an alert, which told the application of the close.
func (f *Flow) expectsAlert(size int) bool {
	return size != tls13AlertSize || !f.receive.lacksFinalAlert
}

// hasUndeliveredBytes includes the bytes that the flow has not read yet, some of which it consumes.
func (f *Flow) hasUndeliveredBytes() bool {
	send := &f.send
	isDelivered := send.deliveredOffset == send.buffer.GetEnd() || f.reason == wire.ReasonConnectionReset && f.isDeliveredExceptAlert()
	if !isDelivered || send.buffer.HasMore() || f.hasEarlyData && send.buffer.GetEnd() == 0 {
		return true
	}
	if f.socket == nil {
		return false
	}
	unread := make([]byte, maxTLSAlertSize+1)
	count, _ := f.socket.Read([][]byte{unread})
	isFinalAlert := f.reason == wire.ReasonConnectionReset && send.deliveredOffset == send.buffer.GetEnd() && isTLSAlert(unread, count) && f.expectsAlert(count)
	return count > 0 && !isFinalAlert
}

// A TLS client answers an origin's close with an alert, which the origin need not
// await (RFC 8446, section 6.1). The reset that the alert then draws loses no data.
const (
	tlsHeaderSize                = 5
	tlsAlert, tlsApplicationData = 21, 23
	// maxTLSAlertSize is that of a CBC cipher with SHA-384.
	maxTLSAlertSize = tlsHeaderSize + 80
	// TLS 1.3 sends an alert as application data: two bytes, the real type and the authentication tag.
	tls13AlertSize = tlsHeaderSize + 2 + 1 + 16
)

// recordTrailingAlert follows a read of count bytes.
func (s *sendSide) recordTrailingAlert(count int) {
	if s.trailingAlertSize = 0; count <= tlsHeaderSize || count > maxTLSAlertSize {
		return
	}
	var header [tlsHeaderSize]byte
	s.buffer.CopyTo(header[:], s.buffer.GetEnd()-wire.Offset(count))
	if isTLSAlert(header[:], count) {
		s.trailingAlertSize = uint8(count)
	}
}

// lacksTLS13Alert reports whether a stream that ends with data certainly does not end with such an alert.
func lacksTLS13Alert(data []byte) bool {
	return len(data) >= tls13AlertSize && !isTLSAlert(data[len(data)-tls13AlertSize:], tls13AlertSize)
}

// isTLSAlert reports whether the size bytes that start with header are exactly one alert record.
func isTLSAlert(header []byte, size int) bool {
	isOneRecord := header[1] == 3 && header[2] <= 3 && int(binary.BigEndian.Uint16(header[3:])) == size-tlsHeaderSize
	return isOneRecord && (header[0] == tlsAlert && size <= maxTLSAlertSize || header[0] == tlsApplicationData && size == tls13AlertSize)
}
