package netio

import "golang.org/x/sys/unix"

// maxSegmentSize exceeds that of any internet path. Linux sizes a peer's send buffer in segments,
// so the 64 KiB segments of loopback would give a local writer 2.5 MB at any rate.
const maxSegmentSize = 3400

// limitSegmentSize must precede the handshake.
func limitSegmentSize(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, maxSegmentSize)
}
