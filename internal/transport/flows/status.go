package flows

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// Status is a copy of the state that decides whether a flow stalls or ends.
type Status struct {
	// Reason is why the flow has failed, or ReasonNone.
	Reason wire.Reason
	// ProgressAt is the start of the sending side's stall timer, and WaitingSince that of the reader's, or zero.
	ProgressAt, WaitingSince machine.Time
	// LastDataAt is the last arrival of data, and TailOffset the end of the peer's last complete message.
	LastDataAt                   machine.Time
	TailOffset                   wire.Offset
	HasPendingBytes, IsSuspended bool
	// HasUnconfirmedEnd is set from a FIN or a reset until the peer confirms it.
	HasUnconfirmedEnd, IsFinWritten, IsClosed bool
}

// GetStatus returns the flow's current Status.
func (f *Flow) GetStatus() Status {
	return Status{
		Reason: f.reason, ProgressAt: f.progressAt, WaitingSince: f.receive.waitingSince,
		LastDataAt: f.receive.lastDataAt, TailOffset: f.receive.tailOffset,
		HasPendingBytes: f.send.hasPendingBytes(), IsSuspended: f.send.isSuspended(),
		HasUnconfirmedEnd: f.endedAt != 0, IsFinWritten: f.receive.isFinWritten, IsClosed: f.isClosed,
	}
}
