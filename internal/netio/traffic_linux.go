//go:build !portable

package netio

import (
	"cmp"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
)

// MeasureTraffic implements machine.TrafficMeter. Of a received duplicate, the kernel's counters show only the headers.
func (s *tcpSocket) MeasureTraffic(ipHeaderSize uint64) machine.TrafficCounts {
	info, err := unix.GetsockoptTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return machine.TrafficCounts{}
	}
	// A TCP header has timestamps, and may have SACK blocks once the opposite direction has lost a segment.
	computeHeaderBytes := func(segmentCount, lossCount uint32) uint64 {
		const timestampHeaderSize, maxHeaderSize = 32, 60
		if lossCount > 0 {
			return uint64(segmentCount) * (ipHeaderSize + maxHeaderSize)
		}
		return uint64(segmentCount) * (ipHeaderSize + timestampHeaderSize)
	}
	// Kernels before 4.19 lack Bytes_sent.
	sentBytes := cmp.Or(info.Bytes_sent, info.Bytes_acked+uint64(info.Total_retrans)*uint64(info.Snd_mss))
	return machine.TrafficCounts{
		SentBytes:     sentBytes + computeHeaderBytes(info.Segs_out, info.Rcv_ooopack),
		ReceivedBytes: info.Bytes_received + computeHeaderBytes(info.Segs_in, info.Total_retrans),
	}
}
