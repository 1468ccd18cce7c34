package flows

import (
	"cmp"
	"errors"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// A flow is orphaned if its socket fails after the local TCP peer's FIN, as it does when a keepalive probe or a
// byte reaches a peer that has closed. It still delivers that peer's bytes and EOF, however long their reader
// takes, and is reset only then.

// orphanReadTimeout is how long an application may go on writing to a closed origin without reading that origin's bytes.
const orphanReadTimeout = StallTimeout - resetWriteTimeout

// maxDiscardedBytes ends an orphaned flow whose far end keeps writing instead of reading. It exceeds an echo of all buffered bytes.
const maxDiscardedBytes = 2 * MaxWindow

// orphanedSocket discards writes, because the far end may not read while its own writes are blocked.
type orphanedSocket struct {
	machine.Socket
	discardedBytes int
	// lossAt is when a gateway first found bytes undeliverable, or zero.
	lossAt machine.Time
}

func (s *orphanedSocket) Write(buffers [][]byte) (count int, err error) {
	for _, buffer := range buffers {
		count += len(buffer)
	}
	s.discardedBytes += count
	return count, nil
}

func (*orphanedSocket) CloseWrite() error { return nil }

func (s *orphanedSocket) GetUnacknowledgedBytes() (int, error) {
	if _, err := s.Socket.GetUnacknowledgedBytes(); !errors.Is(err, machine.ErrFailedAfterEOF) {
		return machine.UnknownByteCount, err
	}
	return machine.UnknownByteCount, nil
}

func (f *Flow) isOrphaned() bool {
	_, isOrphaned := f.socket.(*orphanedSocket)
	return isOrphaned
}

// advanceOrphan resets an orphaned flow that has nothing left to deliver, or whose far end only writes.
func (f *Flow) advanceOrphan(now machine.Time) {
	send, receive := &f.send, &f.receive
	socket, isOrphaned := f.socket.(*orphanedSocket)
	if !isOrphaned || receive.isFinishDelivered {
		return
	}
	// An application must learn soon that its bytes are lost, and must not take an EOF for their delivery.
	// The sender therefore gets the reset once it has every byte, and handlePeerReset writes them first.
	mustReportLoss := f.table.traits.acceptsFlows && receive.deliveredOffset < receive.buffer.GetDrainedOffset()
	isConfirmed := send.isFinished && send.buffer.GetStart() == send.buffer.GetEnd()
	switch {
	case send.isFinishDelivered, mustReportLoss && isConfirmed, socket.discardedBytes > maxDiscardedBytes:
		f.Fail(now, wire.ReasonConnectionReset)
	case mustReportLoss && !receive.hasFinalOffset:
		socket.lossAt = cmp.Or(socket.lossAt, now)
		if remaining := orphanReadTimeout - now.Sub(max(socket.lossAt, f.progressAt)); remaining > 0 {
			f.schedulePoll(now, min(remaining, maxPollDelay))
		} else {
			f.Fail(now, wire.ReasonConnectionReset)
		}
	}
}
