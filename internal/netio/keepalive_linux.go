//go:build !portable

package netio

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// peerTimeout is the silence after which keepalive probes end an idle connection.
	peerTimeout = keepaliveIdle + keepaliveCount*keepaliveInterval
	// minUnansweredCount is the number of retransmissions or window probes that a live peer does not all miss.
	minUnansweredCount = 3
)

func enableKeepalive(fd int) {
	_ = setOption(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, int32(keepaliveIdle/time.Second))
	_ = setOption(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, int32(keepaliveInterval/time.Second))
	_ = setOption(fd, unix.IPPROTO_TCP, unix.TCP_KEEPCNT, int32(keepaliveCount))
	_ = setOption(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, int32(1))
}

// checkPeerTimeout applies peerTimeout to a connection with unacknowledged bytes, which gets no
// keepalive probes. TCP_USER_TIMEOUT would also end the connection of a live peer that does not read.
func checkPeerTimeout(fd int) error {
	if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && isPeerSilent(info) {
		return unix.ETIMEDOUT
	}
	return nil
}

func isPeerSilent(info *unix.TCPInfo) bool {
	return time.Duration(info.Last_ack_recv)*time.Millisecond >= peerTimeout && max(info.Retransmits, info.Probes) >= minUnansweredCount
}
