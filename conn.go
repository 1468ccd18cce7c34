package lirra

import (
	"context"
	"net"
	"time"

	"lirra.example/lirra/internal/sender/client"
)

// Conn is a TCP connection of a Dialer. It is safe for concurrent use.
type Conn struct {
	conn *client.Conn
}

var _ net.Conn = (*Conn)(nil)

// Read returns io.EOF only after the origin's last byte. If the connection breaks, it returns a [*FlowError].
func (c *Conn) Read(buffer []byte) (int, error) {
	count, err := c.conn.Read(buffer)
	return count, exportNetError("read", "tcp", err)
}

// Write queues data. Its success does not imply delivery: see [Conn.WaitForDelivery].
func (c *Conn) Write(data []byte) (int, error) {
	count, err := c.conn.Write(data)
	return count, exportNetError("write", "tcp", err)
}

// CloseWrite sends EOF after the written bytes.
func (c *Conn) CloseWrite() error { return exportNetError("close", "tcp", c.conn.CloseWrite()) }

// Close returns at once, and the written bytes continue to the origin. After their delivery, unread
// or further input resets the connection. Close reports written bytes that are already
// lost, and [Dialer.Shutdown] those that are lost later.
func (c *Conn) Close() error { return exportNetError("close", "tcp", c.conn.Close()) }

// Abort resets the connection, and discards its undelivered bytes without an error.
func (c *Conn) Abort() { c.conn.Abort() }

// GetDeliveredOffset returns how many written bytes the origin's TCP has acknowledged.
func (c *Conn) GetDeliveredOffset() int64 { return c.conn.GetDeliveredOffset() }

// WaitUntilOpen returns nil once the origin has accepted a connection of [Dialer.DialEarly] or of FastOpen.
// Otherwise it returns a [*FlowError] or ctx's error.
func (c *Conn) WaitUntilOpen(ctx context.Context) error {
	return exportError(c.conn.WaitUntilAccepted(ctx))
}

// WaitForDelivery returns nil once the origin's TCP has acknowledged every byte
// written before the call. Otherwise it returns a [*FlowError] or ctx's error.
func (c *Conn) WaitForDelivery(ctx context.Context) error {
	return exportError(c.conn.WaitForDelivery(ctx))
}

// WaitForEnd returns nil once both directions have ended with EOF and are delivered
// in full. Otherwise it returns a [*FlowError] or ctx's error.
func (c *Conn) WaitForEnd(ctx context.Context) error { return exportError(c.conn.WaitForEnd(ctx)) }

// LocalAddr returns the *net.TCPAddr 0.0.0.0:0, because the connection has no local socket.
func (c *Conn) LocalAddr() net.Addr { return c.conn.LocalAddr() }

// RemoteAddr returns the dialed address: a *net.TCPAddr for an IP address. A name stays unresolved.
func (c *Conn) RemoteAddr() net.Addr { return c.conn.RemoteAddr() }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error { return c.conn.SetDeadline(deadline) }

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error { return c.conn.SetReadDeadline(deadline) }

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error { return c.conn.SetWriteDeadline(deadline) }
