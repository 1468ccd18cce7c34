package transport

import (
	"errors"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// A flow is orphaned if its socket fails after the local TCP peer's FIN, as it does when a keepalive probe or a
// byte reaches a peer that has closed. It still delivers that peer's bytes and EOF, however long their reader
// takes, and is reset only then.

// maxDiscardedBytes ends an orphaned flow whose far end keeps writing instead of reading. It exceeds an echo of all buffered bytes.
const maxDiscardedBytes = 2 * maxWindow

// orphanedSocket discards writes, because the far end may not read while its own writes are blocked.
type orphanedSocket struct {
	machine.Socket
	discardedBytes int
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

// advanceOrphan resets an orphaned flow that has nothing left to deliver.
func (f *Flow) advanceOrphan(now machine.Time) {
	send, receive := &f.send, &f.receive
	socket, isOrphaned := f.socket.(*orphanedSocket)
	if !isOrphaned || receive.isFinishDelivered {
		return
	}
	// A sender withholds EOF from an application that has finished and lost bytes, so it would never report
	// the delivery. It gets the reset once it has every byte, and handlePeerReset writes them first.
	isFinWithheld := !f.session.traits.withholdsFin && receive.hasFinalOffset && receive.deliveredOffset < receive.finalOffset
	isConfirmed := send.isFinished && send.buffer.GetStart() == send.buffer.GetEnd()
	if send.isFinishDelivered || isFinWithheld && isConfirmed || socket.discardedBytes > maxDiscardedBytes {
		f.Fail(now, wire.ReasonConnectionReset)
	}
}
