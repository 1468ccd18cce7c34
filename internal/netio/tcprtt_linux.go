//go:build !portable

package netio

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// GetMinRTT returns the lowest round-trip time that the kernel has recently measured, or zero.
func (s *tcpSocket) GetMinRTT() time.Duration {
	if s.closed {
		return 0
	}
	info, err := s.loop.poller.readTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Min_rtt == math.MaxUint32 {
		return 0
	}
	return time.Duration(info.Min_rtt) * time.Microsecond
}
