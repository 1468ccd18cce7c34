package netio

import "golang.org/x/sys/unix"

// maxSegmentSize exceeds that of any internet path. Linux sizes a peer's send buffer in segments,
// so the 64 KiB segments of loopback would give a local writer 2.5 MB at any rate.
const maxSegmentSize = 3400

// receiveBufferFactor is what the kernel multiplies SO_RCVBUF by.
const receiveBufferFactor = 2

// prepareHandshake limits the segment size and the first window that fd advertises.
func prepareHandshake(fd uintptr, windowSize int) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, maxSegmentSize)
	// A locked buffer size would also limit the window scale, and only Linux 5.14 can unlock it.
	if unlockBuffers(int(fd)) == nil {
		setReceiveBuffer(int(fd), windowSize)
	}
}

// setReceiveBuffer removes the lock that SO_RCVBUF sets.
func setReceiveBuffer(fd, size int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, size/receiveBufferFactor)
	_ = unlockBuffers(fd)
}

func unlockBuffers(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0) }

// limitSegmentSize keeps the packets of both directions within 1,000 bytes in IPv4. Without
// ICMP or MSS clamping, a path with a smaller MTU than either end's would drop them for ever.
func limitSegmentSize(fd uintptr) {
	const segmentSize = 960
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentSize)
}
