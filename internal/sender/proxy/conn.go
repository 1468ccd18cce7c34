package proxy

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"time"

	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/sender/client"
)

// applicationConn is an accepted connection until it becomes a flow's socket. Its
// linger time is zero, so every ending other than Close, even SIGKILL, is a reset.
type applicationConn struct {
	resetReportingConn
	reader *bufio.Reader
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

// waitUntilAcknowledged returns once the application's TCP has the written bytes, the connection has failed, or ctx
// has ended. A reset would discard those bytes at once, and the kernel does so a few minutes after a close.
func (c *applicationConn) waitUntilAcknowledged(ctx context.Context) {
	for startTime := time.Now(); netio.HasUnacknowledgedBytes(c.tcpConn); {
		if _, err := c.checkPeer(); err != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(netio.GetSendQueuePollDelay(time.Since(startTime))):
		}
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
