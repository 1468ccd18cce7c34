package cli

import (
	"os"
	"runtime"
	"time"

	"lirra.example/lirra/internal/netio"
)

// connectOutput is the standard output of `lirra connect`. Its Close gives
// the reader EOF also if standard input or errorOutput refers to the same object.
type connectOutput struct {
	*os.File
	errorOutput *os.File
}

// newConnectOutput makes every end of a TCP socket other than Close a reset.
func newConnectOutput(output, errorOutput *os.File) connectOutput {
	o := connectOutput{output, errorOutput}
	o.controlDescriptor(func(fd uintptr) { netio.SetResetOnClose(fd, true) })
	return o
}

func (o connectOutput) controlDescriptor(control func(fd uintptr)) {
	if rawConn, err := o.SyscallConn(); err == nil {
		_ = rawConn.Control(control)
	}
}

// WaitUntilAcknowledged precedes Close. It keeps a TCP socket open for a slow reader, because the kernel resets a closed one after some minutes.
func (o connectOutput) WaitUntilAcknowledged() {
	for startTime := time.Now(); ; {
		var isConnected bool
		if o.controlDescriptor(func(fd uintptr) { isConnected = hasIPPeer(fd) }); !isConnected || !netio.HasUnacknowledgedBytes(o.File) {
			return
		}
		time.Sleep(netio.GetSendQueuePollDelay(time.Since(startTime)))
	}
}

func (o connectOutput) Close() error {
	o.controlDescriptor(func(fd uintptr) {
		netio.SetResetOnClose(fd, false)
		shutDownWriting(fd)
	})
	// On Windows, os.SameFile cannot tell two pipes apart.
	info, err := o.Stat()
	if errorInfo, _ := o.errorOutput.Stat(); err == nil && runtime.GOOS != "windows" && info.Mode()&os.ModeNamedPipe != 0 && os.SameFile(info, errorInfo) {
		_ = o.errorOutput.Close() // The exit status still reports a later failure.
	}
	return o.File.Close()
}
