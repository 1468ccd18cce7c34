package systemtest

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

// contentPeriod is prime, so no multiple of a buffer size maps a stream onto itself.
const contentPeriod, transferSize = 1_000_003, 32 << 10

var content = func() []byte {
	data := make([]byte, contentPeriod)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return append(data, data[:transferSize]...)
}()

// script describes what an application or an origin does with its socket.
type script struct {
	writeBytes int
	// Writing starts once waitBytes have been read, and with waitsForEOF only after EOF.
	waitBytes   int
	waitsForEOF bool
	// staysOpen omits the FIN after writeBytes.
	staysOpen bool
	// closesAfterFIN releases the socket without waiting for the peer.
	closesAfterFIN bool
	// readDelay precedes the first read. readRate, unless zero, limits the following ones.
	readDelay time.Duration
	readRate  wire.Rate
	// resetDelay, unless zero, is the time from the connect to a reset.
	resetDelay time.Duration
}

// application runs a script at one end of a flow and verifies what it reads.
type application struct {
	script
	flow          *flow
	peer          *application
	socket        *simulation.Socket
	contentOffset int

	writtenBytes, readBytes int
	finTime                 machine.Time
	isReadBlocked           bool
	hasEOF, isEnded         bool
	err                     error
	lastReadTime            machine.Time
	longestGap, stall       time.Duration
}

var errResetByScript = errors.New("reset by the script")

func (a *application) getContent(offset, limit int) []byte {
	return content[(a.contentOffset+offset)%contentPeriod:][:min(limit, transferSize)]
}

func (a *application) startScript(socket *simulation.Socket) {
	a.socket, socket.DrainsAfterReset = socket, true
	socket.SetHandler(a)
	a.blockReads(a.readDelay)
	if a.resetDelay > 0 {
		a.flow.network.world.Schedule(a.resetDelay, func(machine.Time) { a.endScript(errResetByScript) })
	}
	a.transferBytes()
}

func (a *application) blockReads(duration time.Duration) {
	a.isReadBlocked = true
	a.flow.network.world.Schedule(duration, func(machine.Time) {
		a.isReadBlocked = false
		a.transferBytes()
	})
}

func (a *application) HandleSocketEvents(machine.Time, machine.SocketEvents) { a.transferBytes() }

// appendBytes extends the script of an application that stays open.
func (a *application) appendBytes(byteCount int) {
	a.writeBytes += byteCount
	a.transferBytes()
}

func (a *application) transferBytes() {
	a.readSocket()
	if !a.isEnded && a.readBytes >= a.waitBytes && (a.hasEOF || !a.waitsForEOF) {
		a.writeSocket()
	}
	if _, err := a.socket.GetUnacknowledgedBytes(); a.hasEOF && (a.finTime != 0 || err != nil) {
		a.endScript(err)
	}
}

func (a *application) readSocket() {
	for n := a.flow.network; !a.isEnded && !a.hasEOF && !a.isReadBlocked; {
		count, err := a.socket.Read([][]byte{n.readBuffer[:]})
		switch {
		case errors.Is(err, machine.ErrWouldBlock):
			return
		case errors.Is(err, io.EOF):
			a.hasEOF = true
			n.requireSafety(a.peer.finTime != 0 && a.readBytes == a.peer.writtenBytes, "silent truncation: %v", a.flow)
		case err != nil:
			a.endScript(err)
		default:
			a.verifyBytes(n.readBuffer[:count])
		}
	}
}

func (a *application) verifyBytes(data []byte) {
	n := a.flow.network
	expected := a.peer.getContent(a.readBytes, min(len(data), a.peer.writtenBytes-a.readBytes))
	n.requireSafety(bytes.Equal(data, expected), "integrity error: %v", a.flow)
	if a.readBytes > 0 {
		a.longestGap = max(a.longestGap, n.world.Now().Sub(a.lastReadTime))
	}
	a.readBytes, a.lastReadTime, a.stall = a.readBytes+len(data), n.world.Now(), 0
	if a.readRate > 0 {
		a.blockReads(a.readRate.GetDuration(len(data)))
	}
}

// writeSocket leaves errors to readSocket, which first drains the socket.
func (a *application) writeSocket() {
	for a.writtenBytes < a.writeBytes {
		count, err := a.socket.Write([][]byte{a.getContent(a.writtenBytes, a.writeBytes-a.writtenBytes)})
		if a.writtenBytes += count; err != nil {
			return
		}
	}
	if !a.staysOpen && a.finTime == 0 && a.socket.CloseWrite() == nil {
		if a.finTime = a.flow.network.world.Now(); a.closesAfterFIN {
			a.endScript(nil)
		}
	}
}

func (a *application) endScript(err error) {
	if a.isEnded {
		return
	}
	if a.isEnded, a.err = true, err; err != nil {
		a.socket.Reset()
	} else {
		a.socket.Close()
	}
}

func (a *application) isResetByScript() bool { return errors.Is(a.err, errResetByScript) }
