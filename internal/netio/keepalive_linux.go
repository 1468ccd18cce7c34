//go:build !portable

package netio

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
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

// disablePeerTimeout undoes enableKeepalive for the socket's descriptor fd, and makes watchPeer a no-op.
func (s *tcpSocket) disablePeerTimeout(fd int) {
	_ = setOption(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, int32(0))
	s.isPeerWatched = true
}

// watchPeer follows a write or a FIN, because the kernel sends no keepalive probes until they are acknowledged.
func (s *tcpSocket) watchPeer() {
	if !s.isPeerWatched {
		if s.isPeerWatched = true; s.peerTimer.Owner == nil {
			s.peerTimer.Owner = s.checkPeerTimeout // This allocates.
		}
		s.loop.timers.Schedule(&s.peerTimer, s.loop.now.Add(keepaliveInterval))
	}
}

// readTCPInfo is unix.GetsockoptTCPInfo without its allocation. The result is valid until the next call.
func (p *poller) readTCPInfo(fd, level, option int) (*unix.TCPInfo, error) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), uintptr(level), uintptr(option), uintptr(unsafe.Pointer(&p.tcpInfo)), uintptr(unsafe.Pointer(&size)), 0)
	return &p.tcpInfo, convertErrno("getsockopt", errno)
}

// checkPeerTimeout applies peerTimeout. TCP_USER_TIMEOUT would also end the connection of a live peer that does not read.
func (s *tcpSocket) checkPeerTimeout(now machine.Time) {
	info, err := s.loop.poller.getTCPInfo(s.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	switch {
	case err != nil || s.err != nil || info.Unacked == 0 && info.Notsent_bytes == 0:
		s.isPeerWatched = false
	case isPeerSilent(info):
		s.setError(unix.ETIMEDOUT)
		s.deliverEvents(machine.Failed)
	default:
		// Before Linux 6.15, window probes back off to 120 s.
		_ = setOption(s.fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int32(keepaliveIdle.Milliseconds()))
		remaining := peerTimeout - time.Duration(info.Last_ack_recv)*time.Millisecond
		s.loop.timers.Schedule(&s.peerTimer, now.Add(max(remaining, time.Second)))
	}
}

func isPeerSilent(info *unix.TCPInfo) bool {
	return time.Duration(info.Last_ack_recv)*time.Millisecond >= peerTimeout && max(info.Retransmits, info.Probes) >= minUnansweredCount
}
