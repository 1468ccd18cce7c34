//go:build !linux

package netio

// receiveBufferFactor is what the kernel multiplies SO_RCVBUF by.
const receiveBufferFactor = 1

// prepareHandshake does nothing on systems that do not size send buffers in segments.
func prepareHandshake(uintptr, int) {}

func limitSegmentSize(uintptr) {}
