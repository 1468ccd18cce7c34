package proxy

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/sender/client"
)

// resetReportingConn keeps the first error of a connection, because the kernel reports a reset only once.
type resetReportingConn struct {
	net.Conn
	readError  error
	writeMutex sync.Mutex
	writeError error
}

// Read does not return io.EOF after a failed Read or Write.
func (c *resetReportingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if errors.Is(err, io.EOF) {
		c.writeMutex.Lock()
		defer c.writeMutex.Unlock()
		return count, cmp.Or(c.readError, c.writeError, io.EOF)
	} else if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.readError = err
	}
	return count, err
}

func (c *resetReportingConn) Write(data []byte) (count int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writeError == nil {
		count, c.writeError = c.Conn.Write(data)
	}
	return count, c.writeError
}

// applicationConn is an accepted connection until it becomes a flow's socket. Its
// linger time is zero, so every ending other than Close, even SIGKILL, is a reset.
type applicationConn struct {
	resetReportingConn
	tcpConn *net.TCPConn
	reader  *bufio.Reader
	// releaseHandler ends the server's ownership. It returns false if Server.Close is resetting the connection.
	releaseHandler func() bool
	// releaseDescriptor lets the server accept another connection.
	releaseDescriptor func()
}

func (c *applicationConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// growBuffer replaces the handshake's small read buffer with one for message bodies.
func (c *applicationConn) growBuffer() {
	if c.reader.Size() < httpBufferSize {
		// An autotuned receive buffer would hide a slow upload's progress from the application.
		_ = c.tcpConn.SetReadBuffer(2 * httpBufferSize)
		buffered := getBufferedBytes(c.reader)
		c.reader = bufio.NewReaderSize(io.MultiReader(bytes.NewReader(buffered), &c.resetReportingConn), httpBufferSize)
		_, _ = c.reader.Peek(len(buffered))
	}
}

func (c *applicationConn) CloseWrite() error { return c.tcpConn.CloseWrite() }

// Close delivers the written bytes and EOF.
func (c *applicationConn) Close() error {
	if c.releaseHandler() {
		_ = c.tcpConn.SetLinger(-1)
	}
	defer c.releaseDescriptor()
	return c.tcpConn.Close()
}

func (c *applicationConn) reset() {
	c.releaseHandler()
	_ = c.tcpConn.Close()
	c.releaseDescriptor()
}

// waitUntilAcknowledged gives the written bytes, which a reset would discard, client.DiscardTimeout to reach the application.
func (c *applicationConn) waitUntilAcknowledged() {
	for deadline := time.Now().Add(client.DiscardTimeout); netio.HasUnacknowledgedBytes(c.tcpConn) && time.Now().Before(deadline); {
		if _, err := c.Write(nil); err != nil {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

// refuse sends reply and EOF, discards input for at most client.DiscardTimeout, and closes.
func (c *applicationConn) refuse(reply []byte) {
	_ = c.SetDeadline(time.Now().Add(client.DiscardTimeout))
	if len(reply) > 0 {
		_, _ = c.Write(reply)
	}
	_ = c.CloseWrite()
	_, _ = io.Copy(io.Discard, c.tcpConn)
	_ = c.Close()
}

func getBufferedBytes(reader *bufio.Reader) []byte {
	buffered, _ := reader.Peek(reader.Buffered())
	return buffered
}
