package netio

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"lirra.example/lirra/internal/machine"
)

// PipeConn is the blocking end of a pipe. It is safe for concurrent use.
type PipeConn struct {
	pipe *pipe
	// writeMutex keeps the bytes of concurrent Write calls from interleaving.
	writeMutex sync.Mutex
	// The pipe's mutex guards writtenOffset and the deadlines.
	writtenOffset               int64
	readDeadline, writeDeadline pipeDeadline
}

var _ net.Conn = (*PipeConn)(nil)

type pipeDeadline struct {
	expiry time.Time
	timer  *time.Timer
}

func (d *pipeDeadline) isExpired() bool { return !d.expiry.IsZero() && time.Until(d.expiry) <= 0 }

// set wakes the waiters of condition at expiry. The caller holds condition's lock.
func (d *pipeDeadline) set(expiry time.Time, condition *sync.Cond) {
	if d.timer != nil {
		d.timer.Stop()
	}
	*d = pipeDeadline{}
	if expiry.IsZero() {
		return
	}
	// The timer is monotonic, so the stored expiry needs a monotonic reading too.
	delay := time.Until(expiry)
	d.expiry = time.Now().Add(delay)
	d.timer = time.AfterFunc(delay, func() {
		condition.L.Lock()
		defer condition.L.Unlock()
		condition.Broadcast()
	})
}

// Read implements net.Conn. After the socket's Reset it returns the buffered bytes
// and then the error, or io.EOF if the socket had already sent all bytes and its FIN.
func (c *PipeConn) Read(buffer []byte) (int, error) {
	p := c.pipe
	p.mutex.Lock()
	defer p.unlockAndNotify()
	if err := c.waitUntilReadable(len(buffer) > 0); err != nil {
		return 0, err
	}
	count := p.toConn.read(buffer)
	if p.socketBlocked && p.toConn.size <= pipeCapacity/2 {
		p.socketBlocked = false
		p.events |= machine.Writable
	}
	return count, nil
}

// waitUntilReadable returns nil once bytes are buffered, or at once without
// needsData. The caller holds the pipe's mutex.
func (c *PipeConn) waitUntilReadable(needsData bool) error {
	for p := c.pipe; ; p.readable.Wait() {
		switch {
		case p.connClosed:
			return net.ErrClosed
		case c.readDeadline.isExpired():
			return os.ErrDeadlineExceeded
		case p.toConn.size > 0 || !needsData:
			return nil
		case p.toConnEOF:
			return io.EOF
		case p.connError != nil:
			return p.connError
		}
	}
}

// Write implements net.Conn.
func (c *PipeConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for total := 0; ; {
		count, err := c.writePart(data[total:])
		if total += count; err != nil || total == len(data) {
			return total, err
		}
	}
}

// writePart blocks until the queue has room, and appends as much of data as fits.
func (c *PipeConn) writePart(data []byte) (int, error) {
	p := c.pipe
	p.mutex.Lock()
	defer p.unlockAndNotify()
	for ; ; p.writable.Wait() {
		switch {
		case p.connClosed:
			return 0, net.ErrClosed
		case p.connError != nil:
			return 0, p.connError
		case p.toSocketEOF:
			return 0, syscall.EPIPE
		case c.writeDeadline.isExpired():
			return 0, os.ErrDeadlineExceeded
		case p.toSocket.size < p.window.size:
			if p.toSocket.size == 0 {
				p.events |= machine.Readable
				p.window.markReadable(Now())
			}
			count := p.toSocket.write(data[:min(len(data), p.window.size-p.toSocket.size)])
			c.writtenOffset += int64(count)
			return count, nil
		}
	}
}

// GetWrittenOffset returns how many bytes the pipe has taken, including those of a Write in progress.
func (c *PipeConn) GetWrittenOffset() int64 {
	c.pipe.mutex.Lock()
	defer c.pipe.mutex.Unlock()
	return c.writtenOffset
}

// IsWriting reports whether a Write is in progress.
func (c *PipeConn) IsWriting() bool {
	if !c.writeMutex.TryLock() {
		return true
	}
	c.writeMutex.Unlock()
	return false
}

// CloseWrite makes the socket read EOF after the written bytes.
func (c *PipeConn) CloseWrite() error {
	p := c.pipe
	p.mutex.Lock()
	defer p.unlockAndNotify()
	if p.connClosed {
		return net.ErrClosed
	}
	if p.connError != nil && !p.toSocketEOF {
		return p.connError
	}
	c.sendEOF()
	return nil
}

func (c *PipeConn) sendEOF() {
	if p := c.pipe; !p.toSocketEOF {
		p.toSocketEOF = true
		p.events |= machine.Readable | machine.PeerClosed
		p.writable.Broadcast()
	}
}

// Close implements net.Conn. As with TCP, the socket reads the written bytes and
// then EOF, or a reset if c has unread bytes or receives more.
func (c *PipeConn) Close() error { return c.closeWithError(nil) }

// DiscardBuffered drops the unread bytes and returns their count.
func (c *PipeConn) DiscardBuffered() (count int) {
	p := c.pipe
	p.mutex.Lock()
	defer p.unlockAndNotify()
	count, p.toConn = p.toConn.size, byteQueue{}
	p.events |= machine.Writable
	return count
}

// Abort closes c and makes the socket see a reset after the written bytes.
func (c *PipeConn) Abort() { _ = c.closeWithError(syscall.ECONNRESET) }

func (c *PipeConn) closeWithError(socketError error) error {
	p := c.pipe
	p.mutex.Lock()
	defer p.unlockAndNotify()
	if socketError != nil {
		p.failSocket(socketError)
	} else if p.toConn.size > 0 {
		p.failSocket(syscall.ECONNRESET)
	}
	if p.connClosed {
		return net.ErrClosed
	}
	p.connClosed, p.toConn = true, byteQueue{}
	c.sendEOF()
	c.readDeadline.set(time.Time{}, nil)
	c.writeDeadline.set(time.Time{}, nil)
	p.readable.Broadcast()
	return nil
}

// SetDeadline implements net.Conn.
func (c *PipeConn) SetDeadline(expiry time.Time) error {
	if err := c.SetReadDeadline(expiry); err != nil {
		return err
	}
	return c.SetWriteDeadline(expiry)
}

// SetReadDeadline implements net.Conn.
func (c *PipeConn) SetReadDeadline(expiry time.Time) error {
	return c.setDeadline(&c.readDeadline, expiry, &c.pipe.readable)
}

// SetWriteDeadline implements net.Conn.
func (c *PipeConn) SetWriteDeadline(expiry time.Time) error {
	return c.setDeadline(&c.writeDeadline, expiry, &c.pipe.writable)
}

func (c *PipeConn) setDeadline(deadline *pipeDeadline, expiry time.Time, condition *sync.Cond) error {
	c.pipe.mutex.Lock()
	defer c.pipe.mutex.Unlock()
	if c.pipe.connClosed {
		return net.ErrClosed
	}
	deadline.set(expiry, condition)
	return nil
}

// LocalAddr implements net.Conn.
func (c *PipeConn) LocalAddr() net.Addr { return pipeAddress{} }

// RemoteAddr implements net.Conn.
func (c *PipeConn) RemoteAddr() net.Addr { return pipeAddress{} }

type pipeAddress struct{}

func (pipeAddress) Network() string { return "pipe" }
func (pipeAddress) String() string  { return "pipe" }
