package flows

import (
	"math"
	"time"

	"lirra.example/lirra/internal/latency"
	"lirra.example/lirra/internal/machine"
)

// This file observes a gateway's streams for the operator. Nothing that it stores may influence a flow.

// TimingObserver is an Observer that learns how long a gateway's stream waits.
type TimingObserver interface {
	HandlePhaseEnded(now machine.Time, phase latency.Phase, duration time.Duration)
	// HandleTransferRead follows a read of a stream beyond ShortMessageSize, if that is slowResponseDelay after
	// the request or has used up the credit. hasWaitedForOrigin means that the stream had sent all earlier bytes by such a late read.
	HandleTransferRead(flow *Flow, hasWaitedForOrigin bool)
}

// slowResponseDelay keeps a series of quick responses from counting as one slow transfer.
const slowResponseDelay = 500 * time.Millisecond

// timerUnitShift gives a phaseTimer a resolution of 66 µs and a range of 78 hours.
const timerUnitShift = 16

// phaseTimer times latency.Connect or latency.Delivery, within the 8 bytes that a Flow's size class has left.
type phaseTimer struct {
	startTime     uint32
	responseBytes uint16
	isRunning     bool
}

func startPhaseTimer(now machine.Time) phaseTimer {
	return phaseTimer{startTime: uint32(now >> timerUnitShift), isRunning: true}
}

// endPhase stops a running timer and reports its duration as phase.
func (f *Flow) endPhase(now machine.Time, phase latency.Phase) {
	if observer, isInterested := f.observer.(TimingObserver); isInterested && f.timer.isRunning && f.datagrams == nil {
		observer.HandlePhaseEnded(now, phase, time.Duration(max(int32(uint32(now>>timerUnitShift)-f.timer.startTime), 0))<<timerUnitShift)
	}
	f.timer.isRunning = false
}

// timeRead follows a read of byteCount bytes. It must precede their Enqueue.
func (f *Flow) timeRead(now machine.Time, byteCount int, hadPendingBytes, wasAtTail bool) {
	observer, isInterested := f.observer.(TimingObserver)
	if !isInterested || byteCount == 0 {
		return
	}
	if requestTime := f.receive.lastDataAt; !hadPendingBytes && requestTime > f.send.queuedAt {
		// Later exchanges include long polls and pushes, which wait for an event instead of the origin.
		if f.timer = startPhaseTimer(now); !f.HasPassedInitialExchanges() {
			observer.HandlePhaseEnded(now, latency.FirstByte, max(now.Sub(max(requestTime, f.receive.attachedAt)), 0))
		}
	}
	responseBytes := int(f.timer.responseBytes) + byteCount
	f.timer.responseBytes, f.timer.isRunning = uint16(responseBytes), f.timer.isRunning && responseBytes <= math.MaxUint16
	if isLate := now.Sub(f.receive.lastDataAt) > slowResponseDelay; f.send.buffer.GetEnd() > ShortMessageSize && (isLate || !f.send.hasCredit()) {
		observer.HandleTransferRead(f, isLate && wasAtTail)
	}
}

// timeConfirmation ends latency.Delivery once no byte is known to be unconfirmed.
func (f *Flow) timeConfirmation(now machine.Time) {
	if f.timer.isRunning && f.send.buffer.GetStart() == f.send.buffer.GetKnownEnd() {
		f.endPhase(now, latency.Delivery)
	}
}

// SendWait is what keeps a stream from sending more.
type SendWait uint8

// The values of SendWait.
const (
	// WaitsForNothing means that the stream has ended, or has read its EOF.
	WaitsForNothing SendWait = iota
	// WaitsForSocket means that the stream has sent all that its socket had.
	WaitsForSocket
	// WaitsForMemory means that the stream may not read the bytes of its socket.
	WaitsForMemory
	// WaitsForPaths means that the stream has bytes to send.
	WaitsForPaths
	// WaitsForConfirmations means that unconfirmed bytes have used up the peer's credit.
	WaitsForConfirmations
	// WaitsForReader means that the peer has most of the bytes, and grants no further credit.
	WaitsForReader
)

// GetSendWait returns what the stream waits for now.
func (f *Flow) GetSendWait() SendWait {
	send := &f.send
	switch isBlocked := !send.hasCredit() || send.buffer.GetEnd()-send.buffer.GetStart() >= MaxWindow; {
	case !f.isLive() || send.isExhausted:
		return WaitsForNothing
	case isBlocked && send.pauseFlags == 0 && send.buffer.GetEnd()-send.buffer.GetStart() >= InitialWindow/2:
		return WaitsForConfirmations
	case isBlocked:
		return WaitsForReader
	case f.isQueued[memoryQueueKind]:
		return WaitsForMemory
	case f.HasPacketToSend():
		return WaitsForPaths
	default:
		return WaitsForSocket
	}
}
