//go:build !linux

package netio

// limitSegmentSize does nothing on systems that do not size send buffers in segments.
func limitSegmentSize(uintptr) {}
