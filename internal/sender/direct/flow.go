package direct

import (
	"bytes"
	"errors"
	"io"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

const (
	// maxBytesPerTurn is how much one direction copies before the loop's other work runs.
	maxBytesPerTurn = 256 << 10
	// maxDiscardedBytes bounds the input for a failed socket, which is read so that its writer can get to the bytes before the EOF.
	maxDiscardedBytes = 32 << 20
	// resetTimeout bounds how long a reset waits for the delivery of the bytes before it, unless an EOF ended those.
	resetTimeout = 2 * time.Second
)

// Flow copies bytes, EOFs and resets between an application's socket and an origin's.
type Flow struct {
	dialer              *Dialer
	observer            flows.Observer
	cancel              func()
	application, origin endpoint
	// deliveredOffset counts the bytes that the origin's TCP has acknowledged.
	deliveredOffset wire.Offset
	// waitStart is when the flow began to wait for its last acknowledgments, or zero.
	waitStart       machine.Time
	cancelTimer     func()
	alerts          flows.AlertTracker
	isUDP, isClosed bool
}

// endpoint is one socket of a flow.
type endpoint struct {
	flow *Flow
	// socket is nil until it is attached or connected.
	socket machine.Socket
	// unsent was read from this socket, and awaits room in the other.
	unsent                    []byte
	readOffset, writtenOffset wire.Offset
	// recordRead sees the bytes of each read.
	recordRead func([]byte)
	// failure is the socket's fatal error.
	failure error
	// isDrained means that reading has ended, with EOF if hasEOF.
	isDrained, hasEOF, isFinWritten bool
}

// HandleSocketEvents implements machine.SocketHandler.
func (e *endpoint) HandleSocketEvents(now machine.Time, _ machine.SocketEvents) { e.flow.advance(now) }

func (e *endpoint) recordError(err error) {
	if err != nil && e.failure == nil && !errors.Is(err, machine.ErrWouldBlock) {
		e.failure = err
	}
}

// copyTo reports whether it has stopped only because of maxBytesPerTurn. It discards what a failed destination cannot take.
func (e *endpoint) copyTo(destination *endpoint, buffer []byte) (hasMore bool) {
	for copiedBytes := 0; copiedBytes < maxBytesPerTurn; {
		data := e.unsent
		if len(data) == 0 && !e.isDrained {
			count, err := e.socket.Read([][]byte{buffer})
			data, e.readOffset = buffer[:count], e.readOffset+wire.Offset(count)
			if count > 0 {
				e.recordRead(data)
			}
			e.isDrained = err != nil && !errors.Is(err, machine.ErrWouldBlock)
			if e.hasEOF = errors.Is(err, io.EOF) || errors.Is(err, machine.ErrFailedAfterEOF); !errors.Is(err, io.EOF) {
				e.recordError(err)
			}
		}
		if len(data) == 0 {
			if e.hasEOF && !destination.isFinWritten {
				destination.isFinWritten = true
				destination.recordError(destination.socket.CloseWrite())
			}
			return false
		}
		count, err := destination.socket.Write([][]byte{data})
		destination.writtenOffset += wire.Offset(count)
		if destination.recordError(err); count < len(data) && destination.failure == nil {
			if len(e.unsent) == 0 {
				data = bytes.Clone(data)
			}
			e.unsent = data[count:]
			return false
		}
		e.unsent, copiedBytes = nil, copiedBytes+len(data)
	}
	return true
}

// hasAllFrom reports whether e's peer has acknowledged everything that source will ever give.
func (e *endpoint) hasAllFrom(source *endpoint) bool {
	count, err := e.socket.GetUnacknowledgedBytes()
	e.recordError(err)
	return source.isDrained && len(source.unsent) == 0 && count == 0 && e.writtenOffset == source.readOffset
}

func (f *Flow) advance(now machine.Time) {
	application, origin := &f.application, &f.origin
	if f.isClosed || application.socket == nil || origin.socket == nil {
		return
	}
	if f.cancelTimer != nil {
		f.cancelTimer()
		f.cancelTimer = nil
	}
	hasMore := application.copyTo(origin, f.dialer.buffer[:])
	hasMore = origin.copyTo(application, f.dialer.buffer[:]) || hasMore
	isUploaded, isDownloaded := origin.hasAllFrom(application), application.hasAllFrom(origin)
	failure := errors.Join(application.failure, origin.failure)
	isEnding := failure != nil || application.isDrained && origin.isDrained
	if isEnding && f.waitStart == 0 {
		f.waitStart = now
	}
	switch {
	case isUploaded && isDownloaded && application.hasEOF && origin.hasEOF:
		f.closeFlow(now, wire.ReasonNone)
	case application.failure != nil && (isUploaded || origin.failure != nil), origin.failure != nil && isDownloaded,
		max(application.readOffset-origin.writtenOffset, origin.readOffset-application.writtenOffset) > maxDiscardedBytes,
		failure != nil && !errors.Is(failure, machine.ErrFailedAfterEOF) && now.Sub(f.waitStart) >= resetTimeout:
		f.closeFlow(now, wire.ReasonConnectionReset)
	case hasMore:
		f.cancelTimer = f.dialer.loop.Schedule(0, f.advance)
	case isEnding:
		// No event reports an acknowledgment.
		f.cancelTimer = f.dialer.loop.Schedule(netio.GetSendQueuePollDelay(now.Sub(f.waitStart)), f.advance)
	}
}

func (f *Flow) handleDial(now machine.Time, socket machine.Socket, err error) {
	if err != nil {
		f.Fail(now, classifyDialError(err))
		return
	}
	if !f.attachSocket(&f.origin, socket) {
		return
	}
	f.observer.HandleFlowOpened(now, nil)
	if observer, isInterested := f.observer.(flows.AcceptObserver); isInterested && !f.isClosed {
		observer.HandleFlowAccepted(now)
	}
	f.advance(now)
}

func (f *Flow) attachSocket(end *endpoint, socket machine.Socket) (isOpen bool) {
	if f.isClosed {
		socket.Reset()
	} else {
		end.socket = socket
		socket.SetHandler(end)
	}
	return !f.isClosed
}

// Attach gives the flow the application's socket.
func (f *Flow) Attach(_ machine.Time, socket machine.Socket) {
	if f.attachSocket(&f.application, socket) {
		// The observer, which may be the caller, must not see the flow's end within this call.
		f.dialer.loop.Schedule(0, f.advance)
	}
}

// SetEarlyData makes data the start of the upload. Call it before Attach.
func (f *Flow) SetEarlyData(data []byte) {
	f.application.unsent, f.application.readOffset = bytes.Clone(data), wire.Offset(len(data))
}

// AllowEarlyReply does nothing, because a direct connect has no round trip to save.
func (*Flow) AllowEarlyReply() {}

// Abort resets the flow on behalf of the application.
func (f *Flow) Abort(now machine.Time) { f.Fail(now, wire.ReasonAborted) }

// Fail resets the flow, unless it has ended.
func (f *Flow) Fail(now machine.Time, reason wire.Reason) {
	if !f.isClosed {
		f.closeFlow(now, reason)
	}
}

// GetDeliveredOffset returns how many bytes the origin's TCP has acknowledged.
func (f *Flow) GetDeliveredOffset() wire.Offset {
	if f.origin.socket != nil && !f.isClosed {
		if count, _ := f.origin.socket.GetUnacknowledgedBytes(); count != machine.UnknownByteCount {
			f.deliveredOffset = max(f.deliveredOffset, f.origin.writtenOffset-min(wire.Offset(count), f.origin.writtenOffset))
		}
	}
	return f.deliveredOffset
}

// IsFinishDelivered reports whether the origin's TCP has the whole upload, and its EOF has been sent.
func (f *Flow) IsFinishDelivered() bool {
	return f.origin.isFinWritten && f.GetDeliveredOffset() == f.application.readOffset
}

func (f *Flow) closeFlow(now machine.Time, reason wire.Reason) {
	isOpened := f.origin.socket != nil
	result := flows.Result{
		Opened: isOpened, IsRefused: !isOpened, Reason: reason,
		DeliveredOffset: f.GetDeliveredOffset(), ReadOffset: f.application.readOffset, WrittenOffset: f.application.writtenOffset,
	}
	missingBytes := result.ReadOffset - result.DeliveredOffset
	isAborted := reason == wire.ReasonAborted || f.application.failure != nil && !f.application.hasEOF && f.origin.failure == nil
	result.HasLostBytes = missingBytes > 0 && !f.isUDP && !isAborted && (reason != wire.ReasonConnectionReset || !f.alerts.IsFinalAlert(missingBytes))
	f.isClosed = true
	delete(f.dialer.flows, f)
	if f.cancel(); f.cancelTimer != nil {
		f.cancelTimer()
	}
	f.observer.HandleFlowClosed(now, result)
	for _, socket := range []machine.Socket{f.application.socket, f.origin.socket} {
		if socket != nil && reason == wire.ReasonNone {
			socket.Close()
		} else if socket != nil {
			socket.Reset()
		}
	}
}
