package machine

import (
	"errors"
	"fmt"
)

// ErrWouldBlock reports that a Socket call can make no progress until the next event.
var ErrWouldBlock = errors.New("socket operation would block")

// ErrFailedAfterEOF is wrapped by a fatal error that followed the peer's FIN. Once Read returns it, the peer's stream is complete.
var ErrFailedAfterEOF = errors.New("socket failed after its peer's EOF")

// WrapAfterEOF returns an error that matches both err and ErrFailedAfterEOF.
func WrapAfterEOF(err error) error { return fmt.Errorf("%w: %w", ErrFailedAfterEOF, err) }

// UnknownByteCount is the count of unacknowledged bytes of a Socket that cannot determine it after an error or after CloseWrite.
const UnknownByteCount = -1

// SocketEvents is a set of edge-triggered readiness notifications.
type SocketEvents uint8

// The socket events. Spurious Readable and Writable events are allowed.
const (
	// Readable follows the arrival of data or EOF.
	Readable SocketEvents = 1 << iota
	// Writable follows a short write once the socket has room again.
	Writable
	// PeerClosed accompanies Readable once the peer's FIN has arrived.
	PeerClosed
	// Failed reports a reset or another fatal error.
	Failed
)

// PeerState describes the socket at the other end of a connection. The zero value means that it is unknown.
type PeerState struct {
	IsKnown bool
	// IsClosing means that the peer has queued a FIN behind its bytes.
	IsClosing bool
	// UnreadBytes have reached the peer's socket, but not its application.
	UnreadBytes int32
}

// PeerInspector is a Socket that may know more of its peer than has arrived.
type PeerInspector interface {
	// InspectPeer is valid until CloseWrite.
	InspectPeer() PeerState
}

// SendQueueInspector is a Socket that knows whether its peer's window has taken the written bytes.
type SendQueueInspector interface {
	// HasUnsentBytes reports whether written bytes wait in the socket. If so, a Writable event follows once none does.
	HasUnsentBytes() bool
}

// SocketHandler receives a Socket's events on the event loop, never from
// inside a call of one of that Socket's methods.
type SocketHandler interface {
	HandleSocketEvents(now Time, events SocketEvents)
}

// Socket is a non-blocking byte stream to an application or an origin. One
// event loop makes all calls. The first fatal error is sticky: every later call
// returns it. Read first returns the bytes that arrived before it, and never io.EOF.
type Socket interface {
	// SetHandler starts event delivery. The caller assumes that the socket is
	// writable; data or EOF that has already arrived produces an event.
	SetHandler(handler SocketHandler)
	// Read fills buffers in order. It returns either a positive count or one of
	// ErrWouldBlock, io.EOF and a fatal error. After a short read the caller
	// waits for the next Readable event, unless it has seen PeerClosed.
	Read(buffers [][]byte) (int, error)
	// Write consumes buffers in order. After a short count or ErrWouldBlock the
	// caller waits for a Writable event.
	Write(buffers [][]byte) (int, error)
	// CloseWrite sends a FIN after the written bytes.
	CloseWrite() error
	// GetUnacknowledgedBytes returns how many written bytes, not counting the
	// FIN, the peer's TCP has not acknowledged. With an error, the count
	// includes the bytes that were discarded. It may be UnknownByteCount.
	GetUnacknowledgedBytes() (int, error)
	// Close releases a socket whose flow has finished cleanly.
	Close()
	// Reset releases the socket and makes the peer see a connection reset. The
	// death of the process has the same effect at any time before Close.
	Reset()
}
