package cli

import (
	"os"
	"runtime"
)

// connectOutput is the standard output of `lirra connect`. Its Close gives
// the reader EOF also if standard input or errorOutput refers to the same object.
type connectOutput struct {
	*os.File
	errorOutput *os.File
}

func (o connectOutput) Close() error {
	if rawConn, err := o.SyscallConn(); err == nil {
		_ = rawConn.Control(shutDownWriting)
	}
	// On Windows, os.SameFile cannot tell two pipes apart.
	info, err := o.Stat()
	if errorInfo, _ := o.errorOutput.Stat(); err == nil && runtime.GOOS != "windows" && info.Mode()&os.ModeNamedPipe != 0 && os.SameFile(info, errorInfo) {
		_ = o.errorOutput.Close() // The exit status still reports a later failure.
	}
	return o.File.Close()
}
