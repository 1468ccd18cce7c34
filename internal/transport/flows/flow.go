package flows

import (
	"lirra.example/lirra/internal/latency"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// Observer learns the outcome of a flow.
type Observer interface {
	// HandleFlowOpened reports that the origin accepted. The observer calls flow.Attach, now or later.
	HandleFlowOpened(now machine.Time, flow *Flow)
	// HandleFlowClosed is called exactly once, before the flow's socket is released.
	HandleFlowClosed(now machine.Time, result Result)
}

// AcceptObserver is a Observer that tells the origin's acceptance from the promise of an open credit.
type AcceptObserver interface {
	// HandleFlowAccepted follows HandleFlowOpened once the origin has accepted.
	HandleFlowAccepted(now machine.Time)
}

// Flow is one end of a byte stream. It moves bytes between its socket and its session.
type Flow struct {
	table    *Table
	observer Observer
	socket   machine.Socket
	// target is set at the sender until the gateway confirms the open.
	target *openRequest
	// deadline is when a sender refuses the flow unless the gateway has answered, when pendingReset takes effect, or when a held FIN is written.
	deadline machine.Time

	send    sendSide
	receive receiveSide
	// datagrams is nil for a stream.
	datagrams *datagramState
	// resumption is set for a sender's stream, and for a gateway's resumed one.
	resumption *resumption
	// progressAt is the time of the last progress, or at which bytes became pending.
	progressAt machine.Time
	// endedAt is set from a FIN or a reset until the peer confirms endVersion of the state.
	endedAt machine.Time
	timer   phaseTimer

	next     [queueKindCount]*Flow
	isQueued [queueKindCount]bool

	id wire.FlowID
	// stateVersion grows with every change that the peer must learn.
	stateVersion, confirmedVersion uint32
	endVersion                     uint32
	reason, pendingReset           wire.Reason
	// hasOpenArrived is set at the gateway, where data may overtake the open.
	hasOpenArrived, isUnadmitted   bool
	isAccepted, isOpenReported     bool
	isAcceptReported, hasEarlyData bool
	hasOpenCredit                  bool
	isResetByPeer, isClosed        bool
	// isAnnouncementOverdue requests copies of the next state.
	isAnnouncementOverdue bool
	// isInternal is set for wire.NetworkDirectory. Such a flow has no application or origin, so no counter includes it.
	isInternal bool
}

func newFlow() *Flow {
	return &Flow{
		send:    sendSide{creditOffset: InitialWindow},
		receive: receiveSide{creditOffset: InitialWindow, window: InitialWindow},
	}
}

// SetObserver sets the observer of a gateway's flow, and reports false if the flow's end has already passed.
func (f *Flow) SetObserver(observer Observer) bool {
	f.observer = observer
	return !f.isClosed
}

// Accept tells the sender that the origin accepted the flow, and attaches the origin's socket.
func (f *Flow) Accept(now machine.Time, socket machine.Socket) {
	if f.isLive() {
		f.isAccepted, f.deadline = true, now.Add(resetWriteTimeout)
		f.queueState(now)
		f.endPhase(now, latency.Connect)
	}
	f.Attach(now, socket)
}

// Attach gives the flow its socket. The socket of a flow that has ended is reset.
// A sender may call it before HandleFlowOpened, and the socket's bytes then travel with the open.
func (f *Flow) Attach(now machine.Time, socket machine.Socket) {
	if f.isClosed {
		socket.Reset()
		return
	}
	f.socket, f.receive.isWritable, f.receive.attachedAt, f.receive.progressAt = socket, true, now, now
	f.send.isReadable = !f.isAccepted || f.resumption != nil && f.table.traits.acceptsFlows
	socket.SetHandler(f)
	f.requestProcessing()
}

// Abort resets the flow on behalf of the application.
func (f *Flow) Abort(now machine.Time) { f.Fail(now, wire.ReasonAborted) }

// Fail refuses or breaks the flow with reason, unless it has ended.
func (f *Flow) Fail(now machine.Time, reason wire.Reason) {
	if !f.isLive() {
		return
	}
	f.reason = reason
	if f.table == nil {
		f.reportClosed(now, f.buildResult())
	} else {
		f.recordEnd(reason)
		f.setUnadmitted(f.table.traits.acceptsFlows)
		f.requestProcessing()
	}
}

// GetDeliveredOffset returns how many local bytes the far TCP peer has acknowledged.
func (f *Flow) GetDeliveredOffset() wire.Offset { return f.send.deliveredOffset }

// IsFinishDelivered reports whether the far TCP peer has acknowledged all local bytes and got their EOF.
func (f *Flow) IsFinishDelivered() bool { return f.send.isFinishDelivered }

// HandleSocketEvents implements machine.SocketHandler.
func (f *Flow) HandleSocketEvents(now machine.Time, events machine.SocketEvents) {
	f.send.isReadable = f.send.isReadable || events&machine.Readable != 0 && !f.send.isExhausted
	f.send.isPeerClosed = f.send.isPeerClosed || events&machine.PeerClosed != 0
	f.receive.isWritable = f.receive.isWritable || events&machine.Writable != 0
	if events&machine.Readable != 0 && f.table == nil {
		f.recordEarlyWrite(now)
	}
	if events&machine.Failed != 0 {
		f.handleSocketError(now)
	}
	f.requestProcessing()
}

func (f *Flow) getCounters() *Counters {
	switch {
	case f.isInternal:
		return &Counters{}
	case f.table == nil:
		return f.target.counters
	default:
		return f.table.counters
	}
}

// HasEnded reports whether the flow has finished or failed.
func (f *Flow) HasEnded() bool { return !f.isLive() }

// GetID returns the flow's ID within its session.
func (f *Flow) GetID() wire.FlowID { return f.id }

func (f *Flow) isLive() bool { return f.reason == wire.ReasonNone && !f.isClosed }

// requestProcessing defers socket calls and observer callbacks to Advance, where
// they cover a whole batch of packets and cannot reenter packet processing.
func (f *Flow) requestProcessing() {
	if f.table != nil && !f.isQueued[serviceQueueKind] {
		f.table.serviceQueue.Push(f)
		f.table.session.Wake()
	}
}

func (f *Flow) processEvents(now machine.Time) {
	if (f.isAccepted || f.hasOpenCredit) && !f.isOpenReported && f.isLive() {
		f.isOpenReported = true
		f.getCounters().OpenedFlows++
		if f.observer != nil {
			f.observer.HandleFlowOpened(now, f)
		}
	}
	if f.isAccepted && !f.isAcceptReported && f.isOpenReported && !f.isClosed {
		f.isAcceptReported = true
		if observer, isInterested := f.observer.(AcceptObserver); isInterested {
			observer.HandleFlowAccepted(now)
		}
	}
	if f.send.nextOffset == 0 {
		// startSending may have added early data.
		f.table.session.QueueData(now, f)
	}
	switch {
	case !f.isLive():
	case f.pendingReset != wire.ReasonNone:
		f.advanceReset(now)
	case f.socket != nil && f.datagrams != nil:
		f.advanceDatagrams(now)
	case f.socket != nil:
		f.ReadSocket(now)
		f.writeSocket(now)
		f.advanceOrphan(now)
	}
	if f.isLive() && f.receive.lastDataAt != 0 {
		f.pauseIfBlocked(now)
	}
	if !f.isClosed && (f.reason != wire.ReasonNone || f.send.isFinishDelivered && f.receive.isFinishDelivered) {
		f.finalize(now)
	}
}

// finalize frees the flow's buffers and socket. The session keeps the flow until the peer knows its end.
func (f *Flow) finalize(now machine.Time) {
	unannouncedSince, result := f.GetUnannouncedSince(now), f.buildResult()
	if f.send.isFinishDelivered {
		f.endPhase(now, latency.Delivery) // The report may overtake the last confirmation.
	}
	f.recordEnd(f.reason)
	f.releaseSendSide()
	f.releaseReceiveSide()
	switch {
	case f.isResetByPeer || f.table.session.GetCloseReason() != wire.ReasonNone:
		f.confirmedVersion = f.stateVersion
	case f.reason != wire.ReasonNone:
		f.target = nil
		f.queueEnd(now, unannouncedSince)
	}
	if f.setUnadmitted(f.table.traits.acceptsFlows); f.confirmedVersion == f.stateVersion {
		f.table.removeFlow(f)
	}
	f.reportClosed(now, result)
}

func (f *Flow) reportClosed(now machine.Time, result Result) {
	f.isClosed = true
	f.getCounters().countResult(result)
	socket, observer := f.socket, f.observer
	f.socket, f.observer = nil, nil
	if observer != nil {
		observer.HandleFlowClosed(now, result)
	}
	switch {
	case socket == nil:
	case f.reason == wire.ReasonNone:
		socket.Close()
	default:
		socket.Reset()
	}
}
