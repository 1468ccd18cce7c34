//go:build !portable

package netio

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
)

const (
	defaultReadWindowBytes = 1 << 30
	// The bytes that the kernel buffers before it can transmit them are limited to between these sizes.
	minUnsentBytes = 16 << 10
	maxUnsentBytes = 128 << 10
	// The limit halves if a write had to wait for slowWriteDelay, and doubles below fastWriteDelay.
	slowWriteDelay = time.Second
	fastWriteDelay = 100 * time.Millisecond
	// growthCheckEventCount is the number of unread arrivals between two checks of the receive buffer's size.
	growthCheckEventCount = 8
	// resendDuration covers a writer's first two timeouts: the first resend only draws the window that the second uses.
	resendDuration = 3 * time.Second
)

// kernelBuffers holds the limits of a TCP socket's kernel buffers.
type kernelBuffers struct {
	window readWindow
	// receiveBufferSize is the largest size that window has had, which windowBudget has granted.
	receiveBufferSize int
	roundTrip         time.Duration
	unsentLimit       int32
	// writeBlockedAt is the time of the last write if that was short, else zero.
	writeBlockedAt machine.Time
	// resendDeadline, unless zero, is the time until which the buffer has room for the segments that it dropped.
	resendDeadline machine.Time
	// growthBytes is what windowBudget has been charged for a buffer beyond receiveBufferSize.
	growthBytes int32
	// unreadEventCount counts the arrivals that found earlier bytes unread.
	unreadEventCount uint8
	// isLocked keeps the buffer locked between reads too.
	isLocked bool
}

// initializeBuffers leaves the receive buffer to the kernel before Linux 5.14, which cannot unlock it.
func (s *tcpSocket) initializeBuffers(windowSize int) {
	budget := &s.loop.poller.windowBudget
	if unlockBuffers(s.fd) == nil {
		s.buffers.receiveBufferSize = budget.resizeWindow(0, windowSize)
		s.buffers.window = newReadWindow(s.buffers.receiveBufferSize)
	}
	s.limitUnsentBytes(int32(budget.getFirstWindow()))
}

// adoptBuffers starts with minReadWindow, because BBR sizes an application's send buffer by its first bursts. Without
// ConfigureListener, one segment may exceed minReceiveBuffer, so the socket keeps the kernel's tuning.
func (s *tcpSocket) adoptBuffers() {
	segmentSize, _ := unix.GetsockoptInt(s.fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG)
	if size, err := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF); err == nil && segmentSize <= maxSegmentSize {
		s.initializeBuffers(size)
	}
	if s.buffers.isLimited() {
		s.buffers.window = newReadWindow(minReadWindow)
		s.advertiseWindow()
	}
}

// isLimited reports whether the window limits the writer. Once a flow has been fast, the kernel tunes its buffer.
func (b *kernelBuffers) isLimited() bool {
	return b.receiveBufferSize > 0 && b.receiveBufferSize < fastReadWindow
}

// updateReadWindow shrinks only the advertised window. A smaller buffer would drop segments
// that were already permitted, and their writer would then back off for as long as it was blocked.
func (s *tcpSocket) updateReadWindow() {
	buffers := &s.buffers
	size := buffers.window.getNextSize(s.loop.now, s.getRoundTrip)
	if size > buffers.receiveBufferSize {
		size = s.loop.poller.windowBudget.resizeWindow(buffers.receiveBufferSize, size)
	}
	if size > buffers.receiveBufferSize {
		buffers.receiveBufferSize = size
		setReceiveBuffer(s.fd, size)
	}
	if size != buffers.window.size {
		buffers.window.size = size
		s.advertiseWindow()
	}
}

func (s *tcpSocket) advertiseWindow() {
	_ = setOption(s.fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, int32(s.buffers.window.size))
}

// receive locks a limited buffer during the read, whose size the kernel would take for the rate. Between reads
// the buffer is unlocked, so that it grows instead of dropping a segment that needs more memory than expected.
func (s *tcpSocket) receive(buffers [][]byte) (int, error) {
	if s.buffers.isLimited() {
		defer s.finishRead(s.prepareRead())
	}
	return s.transfer(unix.SYS_RECVMSG, "recvmsg", buffers, machine.Readable)
}

// prepareRead locks the buffer, and returns the number of segments that the socket has dropped so far.
func (s *tcpSocket) prepareRead() (dropCount uint32) {
	buffers := &s.buffers
	if buffers.resendDeadline != 0 && s.loop.now >= buffers.resendDeadline {
		s.loop.poller.windowBudget.freeBytes += int64(buffers.growthBytes)
		buffers.resendDeadline, buffers.growthBytes = 0, 0
		setReceiveBuffer(s.fd, buffers.receiveBufferSize)
	}
	s.updateReadWindow()
	buffers.isLocked = buffers.isLocked && buffers.isLimited()
	dropCount = getMemoryInfo(s.fd)[unix.SK_MEMINFO_DROPS]
	s.lockReceiveBuffer()
	return dropCount
}

// finishRead unlocks the buffer. A nearby writer can have filled it since the read's window update, and a locked buffer
// drops what exceeds it and withdraws the window. The writer would then back off until the next read and for as long
// again, so the buffer gets room for its resends at once. They cannot exceed the window of an empty buffer.
func (s *tcpSocket) finishRead(previousDropCount uint32) {
	if s.buffers.isLocked {
		return
	}
	_ = setOption(s.fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, int32(0))
	if info := getMemoryInfo(s.fd); info[unix.SK_MEMINFO_DROPS] != previousDropCount {
		s.buffers.resendDeadline = s.loop.now.Add(resendDuration)
		setReceiveBuffer(s.fd, int(info[unix.SK_MEMINFO_RMEM_ALLOC])+s.buffers.receiveBufferSize)
		s.chargeGrowth()
	}
}

// getMemoryInfo returns zeros on an error.
func getMemoryInfo(fd int) (info [unix.SK_MEMINFO_VARS]uint32) {
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info
}

func (s *tcpSocket) lockReceiveBuffer() {
	_ = setOption(s.fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, int32(unix.SOCK_RCVBUF_LOCK))
}

// recordArrival bounds an unlocked buffer that is not being read. The kernel rounds a window up to the unit of its
// scale, so smaller segments never close it, and the buffer grows for each. That growth may use the first half
// of the budget. Beyond it the buffer is locked, and the kernel drops further segments, which their writer resends.
func (s *tcpSocket) recordArrival() {
	buffers := &s.buffers
	if buffers.window.readableSince == 0 || !buffers.isLimited() || buffers.isLocked {
		buffers.window.markReadable(s.loop.now)
		return
	}
	if buffers.unreadEventCount++; buffers.unreadEventCount%growthCheckEventCount == 0 {
		s.chargeGrowth()
	}
}

func (s *tcpSocket) chargeGrowth() {
	buffers, budget := &s.buffers, &s.loop.poller.windowBudget
	size, _ := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	if growth := size - buffers.receiveBufferSize - int(buffers.growthBytes); growth > 0 {
		buffers.growthBytes += int32(growth)
		budget.freeBytes -= int64(growth)
		if buffers.isLocked = budget.isHalfUsed() && int(buffers.growthBytes) > buffers.receiveBufferSize/8; buffers.isLocked {
			s.lockReceiveBuffer()
		}
	}
}

func (s *tcpSocket) getRoundTrip() time.Duration {
	if s.buffers.roundTrip == 0 {
		if info, err := s.loop.poller.readTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			s.buffers.roundTrip = time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond
		}
	}
	return s.buffers.roundTrip
}

func (s *tcpSocket) recordWrite(isShort bool) {
	buffers, limit := &s.buffers, s.buffers.unsentLimit
	switch delay := s.loop.now.Sub(buffers.writeBlockedAt); {
	case buffers.writeBlockedAt == 0:
	case delay > slowWriteDelay:
		limit = max(limit/2, minUnsentBytes)
	case delay < fastWriteDelay:
		limit = min(limit*2, maxUnsentBytes)
	}
	if buffers.writeBlockedAt = 0; isShort {
		buffers.writeBlockedAt = s.loop.now
	}
	s.limitUnsentBytes(limit)
}

func (s *tcpSocket) limitUnsentBytes(limit int32) {
	if limit != s.buffers.unsentLimit {
		s.buffers.unsentLimit = limit
		_ = setOption(s.fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limit)
	}
}

// windowBudget bounds the sum of a loop's read windows beyond minReceiveBuffer each.
type windowBudget struct{ totalBytes, freeBytes int64 }

func (b *windowBudget) isHalfUsed() bool { return b.freeBytes < b.totalBytes/2 }

// getFirstWindow leaves half of the budget to the sockets that have shown their rate.
func (b *windowBudget) getFirstWindow() int {
	if b.isHalfUsed() {
		return minReceiveBuffer
	}
	return initialReadWindow
}

// resizeWindow returns the size up to requested that a window of the current size gets. No window
// gets more than remains afterwards, so every socket finds a part of the budget.
func (b *windowBudget) resizeWindow(current, requested int) int {
	b.freeBytes += int64(max(current-minReceiveBuffer, 0))
	granted := int(min(int64(requested), max(int64(current), minReceiveBuffer+max(b.freeBytes, 0)/2)))
	b.freeBytes -= int64(max(granted-minReceiveBuffer, 0))
	return granted
}
