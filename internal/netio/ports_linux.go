//go:build !portable

package netio

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// The kernel's search for a source port is linear, and takes 17 ms once a destination has used
// all of them. Each attempt therefore searches only portsPerAttempt ports, at a random position.
const (
	portsPerAttempt  = 128
	portAttemptCount = 3
)

// portRange is the kernel's range of ephemeral ports. The zero value means that a search cannot be limited.
type portRange struct{ first, last int }

var getPortRange = sync.OnceValue(func() (ports portRange) {
	fd, _, err := openSocket(netip.IPv6Unspecified(), unix.SOCK_STREAM)
	if err != nil {
		return ports
	}
	defer unix.Close(fd)
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &ports.first, &ports.last); err != nil || ports.limitSearch(fd) != nil {
		return portRange{}
	}
	return ports
})

// limitSearch restricts fd to a random part of the range. It needs Linux 6.3.
func (r portRange) limitSearch(fd int) error {
	first := r.first + portsPerAttempt*rand.IntN((r.last-r.first)/portsPerAttempt+1)
	last := min(first+portsPerAttempt-1, r.last)
	return setOption(fd, unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, int32(last)<<16|int32(first))
}

// connectSocket starts the handshake of fd. Unless r is zero, it takes a bounded time.
func (r portRange) connectSocket(fd, family int, address netip.AddrPort) error {
	for attemptCount := 1; ; attemptCount++ {
		isLimited := r != portRange{} && r.limitSearch(fd) == nil
		switch errno := callWithAddress(unix.SYS_CONNECT, fd, family, address); {
		case errno == unix.EINPROGRESS:
			return nil
		case errno != unix.EADDRNOTAVAIL || !isLimited || attemptCount == portAttemptCount:
			return convertErrno("connect", errno)
		}
	}
}
