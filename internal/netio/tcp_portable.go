//go:build !linux || portable

package netio

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lirra.example/lirra/internal/machine"
)

const (
	// closeTimeout bounds the time for which a closed socket keeps writing buffered bytes.
	closeTimeout = time.Minute
	// resetPollInterval is the period of the check for a reset that follows the peer's FIN.
	resetPollInterval = 250 * time.Millisecond
	// residualReadTimeout is the time that the reader gets for the bytes before a reset which a write has found.
	residualReadTimeout = 100 * time.Millisecond
	// remoteRoundTrip is assumed for a peer on another host, because there is no portable query.
	remoteRoundTrip = 100 * time.Millisecond

	isLinuxKernel = runtime.GOOS == "linux" || runtime.GOOS == "android"
)

// tcpSocket implements machine.Socket with a pipe, and one goroutine per direction
// that copies between the pipe and the connection.
type tcpSocket struct {
	*PipeSocket
	loop     *Loop
	pipeConn *PipeConn
	conn     *net.TCPConn
	rawConn  syscall.RawConn
	// unwrittenBytes were accepted by Write and have not yet reached the kernel.
	unwrittenBytes         atomic.Int64
	writeClosed            atomic.Bool
	readerDone, writerDone chan struct{}
	// writeMutex is held during each write to conn, and guards writeError.
	writeMutex            sync.Mutex
	writeError            error
	released, isFINQueued bool
}

func (l *Loop) adoptConn(conn *net.TCPConn) (machine.Socket, error) {
	rawConn, err := conn.SyscallConn()
	if err = errors.Join(err, conn.SetLinger(0)); err == nil && l.poller.isClosed() {
		err = net.ErrClosed
	}
	if err != nil {
		_ = conn.Close()
		return nil, removeAddresses(err)
	}
	_ = conn.SetDeadline(time.Time{})
	_ = conn.SetReadBuffer(initialReadWindow / receiveBufferFactor)
	socket := &tcpSocket{loop: l, conn: conn, rawConn: rawConn, readerDone: make(chan struct{}), writerDone: make(chan struct{})}
	socket.PipeSocket, socket.pipeConn = NewPipe(l.Post)
	// A local peer cannot vanish before its FIN. The reset that a probe draws after it would, except on Linux, destroy an unread FIN.
	socket.setKeepalive(!socket.isLocal())
	l.poller.releasers[socket] = socket.Reset
	go socket.copyFromConn()
	go socket.copyToConn()
	return socket, nil
}

func (s *tcpSocket) setKeepalive(isEnabled bool) {
	_ = s.conn.SetKeepAliveConfig(net.KeepAliveConfig{Enable: isEnabled, Idle: keepaliveIdle, Interval: keepaliveInterval, Count: keepaliveCount})
}

// isResetAfterFIN applies to the error of a write. Only Linux reports a reset in CLOSE_WAIT differently from others.
func isResetAfterFIN(err error) bool {
	return isLinuxKernel && errors.Is(err, syscall.EPIPE)
}

func (s *tcpSocket) fail(err error) { _ = s.pipeConn.closeWithError(removeAddresses(err)) }

func (s *tcpSocket) copyFromConn() {
	err, hasFIN := s.copyUntilReadError(), false
	if errors.Is(err, io.EOF) {
		err = s.getWriteError()
		hasFIN = err == nil || isResetAfterFIN(err)
	}
	if hasFIN {
		_ = s.pipeConn.CloseWrite()
	} else if err != nil {
		s.fail(err)
	}
	if close(s.readerDone); hasFIN {
		s.setKeepalive(true)
		s.watchForReset()
	}
}

// copyUntilReadError returns nil if the pipe fails first.
func (s *tcpSocket) copyUntilReadError() error {
	window := newReadWindow(initialReadWindow)
	for buffer := make([]byte, chunkSize); ; {
		count, err := s.conn.Read(buffer)
		if err != nil {
			return err
		}
		if written, _ := s.pipeConn.Write(buffer[:count]); written < count {
			return nil
		}
		// A buffer that shrinks would drop segments that were already permitted.
		if size := window.getNextSize(Now(), s.getRoundTrip); size > window.size {
			window.size = size
			_ = s.conn.SetReadBuffer(size / receiveBufferFactor)
		}
		window.recordRead(Now(), count, true)
	}
}

func (s *tcpSocket) isLocal() bool {
	remote, isKnown := s.conn.RemoteAddr().(*net.TCPAddr)
	return isKnown && remote.IP.IsLoopback()
}

func (s *tcpSocket) getRoundTrip() time.Duration {
	if s.isLocal() {
		return 0
	}
	return remoteRoundTrip
}

// getWriteError waits for a concurrent write, which it interrupts, and returns the
// first error of any write. If a write has consumed a reset, read returns a false EOF.
func (s *tcpSocket) getWriteError() error {
	_ = s.conn.SetWriteDeadline(time.Unix(1, 0))
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	_ = s.conn.SetWriteDeadline(time.Time{})
	return s.writeError
}

// watchForReset detects a reset after the peer's FIN, which read does not report. It ends when conn fails or is closed.
func (s *tcpSocket) watchForReset() {
	var err error
	for ticks := time.Tick(resetPollInterval); err == nil; {
		<-ticks
		s.writeMutex.Lock()
		if !s.writeClosed.Load() {
			_, err = s.conn.Write(nil)
		} else if s.rawConn.Control(func(fd uintptr) { err = takeSocketError(fd) }) != nil {
			err = net.ErrClosed
		}
		s.writeMutex.Unlock()
	}
	s.fail(err)
}

func (s *tcpSocket) copyToConn() {
	defer close(s.writerDone)
	var err error
	for err == nil {
		err = s.copyChunkToConn()
	}
	if errors.Is(err, io.EOF) {
		s.writeMutex.Lock()
		if err = s.conn.CloseWrite(); err != nil {
			_, _ = s.writeToConn(nil) // Only a write reports the cause.
			err = cmp.Or(s.writeError, err)
		}
		s.writeClosed.Store(err == nil)
		s.writeMutex.Unlock()
	}
	if isResetAfterFIN(err) {
		// The reader continues up to the FIN. If it has consumed another error instead, that one replaces this.
		s.pipe.mutex.Lock()
		s.pipe.failSocket(machine.WrapAfterEOF(syscall.EPIPE))
		s.pipe.unlockAndNotify()
	} else if err != nil {
		select {
		case <-s.readerDone:
		case <-time.After(residualReadTimeout):
		}
		s.fail(err)
	}
}

// copyChunkToConn holds a buffer only while there are bytes to write.
func (s *tcpSocket) copyChunkToConn() error {
	s.pipe.mutex.Lock()
	err := s.pipeConn.waitUntilReadable(true)
	s.pipe.mutex.Unlock()
	if err != nil {
		return err
	}
	buffer := chunkPool.Get().(*chunk)
	defer chunkPool.Put(buffer)
	count, err := s.pipeConn.Read(buffer[:])
	for data := buffer[:count]; len(data) > 0 && err == nil; data = data[count:] {
		s.writeMutex.Lock()
		count, err = s.writeToConn(data)
		s.writeMutex.Unlock()
		s.unwrittenBytes.Add(-int64(count))
	}
	return err
}

// writeToConn sets writeError. The caller holds writeMutex.
func (s *tcpSocket) writeToConn(data []byte) (count int, err error) {
	if count, err = s.conn.Write(data); errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil
	}
	s.writeError = err
	return count, err
}

// Write implements machine.Socket.
func (s *tcpSocket) Write(buffers [][]byte) (int, error) {
	count, err := s.PipeSocket.Write(buffers)
	s.unwrittenBytes.Add(int64(count))
	return count, err
}

// CloseWrite implements machine.Socket.
func (s *tcpSocket) CloseWrite() error {
	err := s.PipeSocket.CloseWrite()
	s.isFINQueued = s.isFINQueued || err == nil
	return err
}

// GetUnacknowledgedBytes implements machine.Socket. It reads the counts in the order
// in which bytes move, so a concurrent write can only make the result too large.
func (s *tcpSocket) GetUnacknowledgedBytes() (int, error) {
	count, err := s.countUnacknowledgedBytes()
	if err != nil {
		s.fail(err)
	}
	if _, err := s.PipeSocket.GetUnacknowledgedBytes(); err != nil {
		if !isLinuxKernel {
			count = machine.UnknownByteCount // A reset has emptied the kernel's queue.
		}
		return count, err
	}
	return count, nil
}

func (s *tcpSocket) countUnacknowledgedBytes() (count int, err error) {
	count, kernelCount := int(s.unwrittenBytes.Load()), 0
	// Linux subtracts a FIN that its kernel has. Windows waits for it also while it is in the pipe.
	hasFIN := s.writeClosed.Load() || s.isFINQueued && !isLinuxKernel
	controlError := s.rawConn.Control(func(fd uintptr) { kernelCount, err = getKernelSendQueueBytes(fd, hasFIN) })
	if err = errors.Join(controlError, err); err != nil || kernelCount == machine.UnknownByteCount {
		return machine.UnknownByteCount, err
	}
	return count + kernelCount, nil
}

// markReleased reports whether this is the first call of Close or Reset.
func (s *tcpSocket) markReleased() bool {
	wasReleased := s.released
	s.released = true
	delete(s.loop.poller.releasers, s)
	return !wasReleased
}

// Close implements machine.Socket. The linger time stays zero until the kernel has every byte.
func (s *tcpSocket) Close() {
	if !s.markReleased() {
		return
	}
	s.PipeSocket.Close()
	go func() {
		select {
		case <-s.writerDone:
		case <-time.After(closeTimeout):
		}
		if s.writeClosed.Load() {
			_ = s.conn.SetLinger(-1)
		}
		_ = s.conn.Close()
	}()
}

// Reset implements machine.Socket. As in a kernel, a FIN that follows no unwritten byte precedes the reset.
func (s *tcpSocket) Reset() {
	if s.markReleased() {
		if s.isFINQueued && s.unwrittenBytes.Load() == 0 && !s.writeClosed.Load() {
			_ = s.conn.CloseWrite()
		}
		_ = s.conn.Close()
		s.PipeSocket.Reset()
	}
}
