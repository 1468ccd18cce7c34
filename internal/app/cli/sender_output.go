package cli

import (
	"cmp"
	"errors"
	"io"
	"math"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"lirra.example/lirra/internal/netio"
)

// connectOutput is the standard output of `lirra connect`. Its Close gives
// the reader EOF also if input or errorOutput refers to the same object.
type connectOutput struct {
	*os.File
	input, errorOutput *os.File
	// maxWriteSize is the largest write whose error the kernel does not discard.
	maxWriteSize int
	// writeMutex is held from a write until writeError has its first error.
	writeMutex sync.Mutex
	writeError error
}

// newConnectOutput makes every end of a TCP socket other than Close a reset.
func newConnectOutput(input, output, errorOutput *os.File) *connectOutput {
	o := &connectOutput{File: output, input: input, errorOutput: errorOutput, maxWriteSize: math.MaxInt}
	controlDescriptor(o.File, func(fd uintptr) {
		if netio.SetResetOnClose(fd, true); isSameFile(input, output) {
			o.maxWriteSize = getAtomicWriteSize(fd)
		}
	})
	return o
}

func controlDescriptor(file *os.File, control func(fd uintptr)) {
	if rawConn, err := file.SyscallConn(); err == nil {
		_ = rawConn.Control(control)
	}
}

func (o *connectOutput) isConnected() (isConnected bool) {
	controlDescriptor(o.File, func(fd uintptr) { isConnected = hasIPPeer(fd) })
	return isConnected
}

func (o *connectOutput) Write(data []byte) (count int, err error) {
	o.writeMutex.Lock()
	defer o.writeMutex.Unlock()
	for count < len(data) && err == nil {
		var partSize int
		partSize, err = o.File.Write(data[count:][:min(len(data)-count, o.maxWriteSize)])
		count += partSize
	}
	o.writeError = cmp.Or(o.writeError, err)
	return count, err
}

// getConsumedError returns the error with which a write has reported a connection's end other than a normal close.
func (o *connectOutput) getConsumedError() error {
	if !hasPeerClosed(o.File) {
		return nil // A write may be blocked.
	}
	o.writeMutex.Lock()
	defer o.writeMutex.Unlock()
	if errors.Is(o.writeError, syscall.EPIPE) {
		return nil
	}
	return o.writeError
}

// connectInput is the standard input of `lirra connect`. If it shares a socket with output,
// the kernel reports a reset to only one of them, and a later read returns a false EOF.
type connectInput struct {
	file   *os.File
	output *connectOutput
}

func (i connectInput) Read(buffer []byte) (int, error) {
	count, err := i.file.Read(buffer)
	if errors.Is(err, io.EOF) && isSameFile(i.file, i.output.File) {
		err = cmp.Or(i.output.getConsumedError(), err)
	}
	return count, err
}

func isSameFile(a, b *os.File) bool {
	aInfo, _ := a.Stat()
	bInfo, _ := b.Stat()
	return os.SameFile(aInfo, bInfo)
}

func (i connectInput) HasProducerClosed() bool { return hasPeerClosed(i.file) }

// hasPeerClosed reports whether the other end of a pipe or socket has gone.
func hasPeerClosed(file *os.File) (hasClosed bool) {
	controlDescriptor(file, func(fd uintptr) { hasClosed = hasHangup(fd) })
	return hasClosed
}

// WaitUntilAcknowledged precedes Close. It keeps a TCP socket open for a slow reader, because the kernel resets a closed one after some minutes.
func (o *connectOutput) WaitUntilAcknowledged() {
	for startTime := time.Now(); ; {
		if !o.isConnected() || !netio.HasUnacknowledgedBytes(o.File) {
			return
		}
		time.Sleep(netio.GetSendQueuePollDelay(time.Since(startTime)))
	}
}

func (o *connectOutput) Close() error {
	isDuplex := isSameFile(o.File, o.input)
	controlDescriptor(o.File, func(fd uintptr) {
		netio.SetResetOnClose(fd, false)
		// A shutdown also ends the output of every other process that has the socket.
		if isDuplex {
			shutDownWriting(fd)
		}
	})
	// On Windows, os.SameFile cannot tell two pipes apart.
	if info, err := o.Stat(); err == nil && runtime.GOOS != "windows" && info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0 && isSameFile(o.File, o.errorOutput) {
		_ = o.errorOutput.Close() // The exit status still reports a later failure.
	}
	return o.File.Close()
}
