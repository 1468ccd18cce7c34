package proxy

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"

	"lirra.example/lirra/internal/netio"
)

// resetReportingConn keeps the first error of a connection, because the kernel reports a reset only once.
type resetReportingConn struct {
	net.Conn
	tcpConn *net.TCPConn
	// handleRead, unless nil, gets the size of each read, and may block.
	handleRead func(count int)
	// writeMutex is held from a write until its error is recorded, and guards isWriteClosed.
	writeMutex    sync.Mutex
	isWriteClosed bool
	hasOutput     atomic.Bool

	// stateMutex guards the fields below it.
	stateMutex sync.Mutex
	// hasFIN means that the application has ended its bytes normally, whatever happened afterward.
	hasFIN bool
	err    error
}

// updateState records the result of query, and returns the state.
func (c *resetReportingConn) updateState(query func() (hasFIN bool, err error)) (hasFIN bool, err error) {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	if c.err == nil {
		hasFIN, c.err = query()
		c.hasFIN = c.hasFIN || hasFIN || netio.IsResetAfterFIN(c.err)
	}
	return c.hasFIN, c.err
}

// Read returns io.EOF only for the application's FIN.
func (c *resetReportingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.handleRead != nil {
		c.handleRead(count)
	}
	if errors.Is(err, io.EOF) {
		c.writeMutex.Lock()
		defer c.writeMutex.Unlock()
		if hasFIN, firstError := c.updateState(func() (bool, error) { return true, nil }); !hasFIN {
			err = firstError
		}
	} else if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		// A concurrent Write may have recorded the EPIPE that follows this error.
		c.stateMutex.Lock()
		defer c.stateMutex.Unlock()
		c.hasFIN, c.err = false, err
	}
	return count, err
}

func (c *resetReportingConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.hasOutput.Store(true)
	count, err := c.Conn.Write(data)
	if err != nil {
		_, _ = c.updateState(func() (bool, error) { return false, err })
	}
	return count, err
}

func (c *resetReportingConn) CloseWrite() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.isWriteClosed = true
	return c.tcpConn.CloseWrite()
}

// checkPeer reports, without reading or blocking, whether the application has sent its FIN, and the connection's first error.
func (c *resetReportingConn) checkPeer() (hasFIN bool, err error) {
	isIdle := c.writeMutex.TryLock()
	if isIdle {
		defer c.writeMutex.Unlock()
	}
	return c.updateState(func() (bool, error) { return netio.CheckPeer(c.tcpConn, isIdle && !c.isWriteClosed) })
}
