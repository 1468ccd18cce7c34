//go:build !linux || portable

package netio

import (
	"net/netip"
	"time"
)

const (
	// drainInterval without a datagram shows an empty queue even if the marker is lost.
	drainInterval = 5 * time.Millisecond
	maxDrainCount = 20
	drainMarker   = "drain marker"
)

// drain delivers the datagrams that the kernel holds now. It sends a marker, which the reader receives after them.
func (s *udpSocket) drain() {
	select {
	case <-s.markers:
	default:
	}
	address := s.endpoint.localAddress
	if address.Addr().IsUnspecified() {
		address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), address.Port())
	}
	_, _ = s.conn.WriteToUDPAddrPort([]byte(drainMarker), address)
	for count, hasMarker := 0, false; count < maxDrainCount && !hasMarker; count++ {
		select {
		case <-s.markers:
			hasMarker = true
		case <-time.After(drainInterval):
		}
		if s.endpoint.drainInbox() == 0 {
			break
		}
	}
	// The time spent here is not another pause.
	s.endpoint.loop.now = Now()
}

// reportMarker wakes every shard that waits, and leaves a value for one that is about to.
func (s *udpSocket) reportMarker() {
	for {
		select {
		case s.markers <- struct{}{}:
		default:
			return
		}
	}
}
