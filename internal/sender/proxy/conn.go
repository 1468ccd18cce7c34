package proxy

import (
	"bufio"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/sender/client"
)

// discardTimeout is the time for which a refused application may keep sending.
const discardTimeout = time.Second

// applicationConn is an accepted connection until it becomes a flow's socket. Its
// linger time is zero, so every ending other than Close, even SIGKILL, is a reset.
type applicationConn struct {
	net.Conn
	tcpConn *net.TCPConn
	reader  *bufio.Reader
	// release ends the server's ownership. It returns false if Server.Close is resetting the connection.
	release func() bool
	// responding is set while an HTTP response is incomplete, and turns Close into a reset.
	responding atomic.Bool
	// hasRequest is set once a well-formed HTTP request has arrived.
	hasRequest atomic.Bool
	// originConn carries the latest absolute-form request.
	originConn atomic.Pointer[client.Conn]

	hasReadEOF, hasSentEOF atomic.Bool
	writeCount             atomic.Uint64
	writeMutex             sync.Mutex
	writeError             error
}

// Read does not return io.EOF after a failed Write, which may have consumed the kernel's only report of a reset.
func (c *applicationConn) Read(buffer []byte) (int, error) {
	count, err := c.reader.Read(buffer)
	if err == io.EOF {
		c.writeMutex.Lock()
		defer c.writeMutex.Unlock()
		if c.writeError != nil {
			return count, c.writeError
		}
		c.hasReadEOF.Store(true)
	}
	return count, err
}

func (c *applicationConn) Write(data []byte) (count int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writeError == nil {
		count, c.writeError = c.tcpConn.Write(data)
		c.writeCount.Add(1)
	}
	return count, c.writeError
}

func (c *applicationConn) CloseWrite() error {
	c.hasSentEOF.Store(true)
	return c.tcpConn.CloseWrite()
}

// isFinished reports whether both directions have ended with EOF.
func (c *applicationConn) isFinished() bool { return c.hasReadEOF.Load() && c.hasSentEOF.Load() }

// Close delivers the written bytes and EOF, unless they are an incomplete response.
func (c *applicationConn) Close() error {
	if c.release() && (!c.responding.Load() || c.isFinished()) {
		_ = c.tcpConn.SetLinger(-1)
	}
	return c.tcpConn.Close()
}

func (c *applicationConn) reset() {
	c.release()
	_ = c.tcpConn.Close()
}

// refuse sends reply and closes. It discards pipelined input first, because closing
// with unread bytes sends a reset, which on some systems destroys the reply.
func (c *applicationConn) refuse(reply []byte) {
	_ = c.SetDeadline(time.Now().Add(discardTimeout))
	if _, err := c.Write(reply); err == nil && c.CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, c.tcpConn)
	}
	_ = c.Close()
}

// attachFlow sends reply and hands the connection to flow. pipelined holds bytes
// that the caller has read from c beyond the request.
func (c *applicationConn) attachFlow(flow *client.Flow, reply, pipelined []byte) {
	if _, err := c.Write(reply); err != nil || !c.release() {
		flow.Abort()
		c.reset()
		return
	}
	flow.AttachTCP(c.tcpConn, slices.Concat(pipelined, getBufferedBytes(c.reader)))
}

func getBufferedBytes(reader *bufio.Reader) []byte {
	buffered, _ := reader.Peek(reader.Buffered())
	return buffered
}
