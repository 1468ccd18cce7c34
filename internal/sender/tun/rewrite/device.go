package rewrite

import (
	"os"
	"syscall"
)

// Framing is the header that precedes each packet of a device. Its value is the header's size.
type Framing int

// The framings.
const (
	// FramingNone is that of Android's VpnService.
	FramingNone Framing = 0
	// FramingFamily is the address family that Apple's utun prepends.
	FramingFamily Framing = 4
	// FramingVirtio is Linux's virtio_net_hdr, which describes segmentation and checksum offloads.
	FramingVirtio Framing = 10
)

// Device is an open TUN device.
type Device struct {
	File    *os.File
	Framing Framing
}

// WritePacket passes a complete IP packet to the kernel. Like a network, it drops the packet on any error.
func (d Device) WritePacket(data []byte) {
	if len(data) == 0 {
		return
	}
	frame := append(make([]byte, d.Framing, 2048), data...)
	if d.Framing == FramingFamily {
		if frame[FramingFamily-1] = syscall.AF_INET6; data[0]>>4 == 4 {
			frame[FramingFamily-1] = syscall.AF_INET
		}
	}
	_, _ = d.File.Write(frame)
}

func (d Device) hasPartialChecksum(frame []byte) bool {
	const needsChecksumFlag = 1
	return d.Framing == FramingVirtio && frame[0]&needsChecksumFlag != 0
}
