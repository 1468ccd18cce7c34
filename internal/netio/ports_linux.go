//go:build !portable

package netio

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
)

// The kernel's search for a source port is linear, and takes 17 ms once a destination has used
// all of them. Each attempt therefore searches only portsPerAttempt unreserved ports, at a random position.
const (
	portsPerAttempt  = 128
	portAttemptCount = 3
	// After a failed attempt, the reserved ports are read again if their list is older than portListLifetime.
	portListLifetime = time.Second
)

// getPortRange returns the kernel's range of ephemeral ports, or the zero value if a search cannot be limited.
var getPortRange = sync.OnceValue(func() portRange {
	fd, _, err := openSocket(netip.IPv6Unspecified(), unix.SOCK_STREAM)
	if err != nil {
		return portRange{}
	}
	defer unix.Close(fd)
	if ports, found := readEphemeralPorts(); found && ports.limitSearch(fd, false) == nil {
		return ports
	}
	return portRange{}
})

// portList holds the unreserved ports of a range.
type portList struct {
	portRange
	unreserved []uint16
	readAt     machine.Time
}

var cachedPortList atomic.Pointer[portList]

// limitSearch restricts fd to a random part of the range. It needs Linux 6.3.
func (r portRange) limitSearch(fd int, isRetry bool) error {
	list := cachedPortList.Load()
	if list == nil || list.portRange != r || isRetry && Now().Sub(list.readAt) > portListLifetime {
		list = &portList{r, r.listUnreserved(readReservedPorts()), Now()}
		cachedPortList.Store(list)
	}
	ports := list.unreserved
	if len(ports) == 0 {
		return unix.EADDRNOTAVAIL
	}
	index := rand.IntN(len(ports)) / portsPerAttempt * portsPerAttempt
	first, last := ports[index], ports[min(index+portsPerAttempt, len(ports))-1]
	return setOption(fd, unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, int32(last)<<16|int32(first))
}

// connectSocket starts the handshake of fd. Unless r is zero, it takes a bounded time. EADDRNOTAVAIL means that it found no free port.
func (r portRange) connectSocket(fd, family int, address netip.AddrPort) error {
	for attemptCount := 1; ; attemptCount++ {
		isLimited := r != portRange{} && r.limitSearch(fd, attemptCount > 1) == nil
		switch errno := callWithAddress(unix.SYS_CONNECT, fd, family, address); {
		case errno == unix.EINPROGRESS:
			return nil
		case errno == unix.EADDRNOTAVAIL && isLimited && attemptCount < portAttemptCount:
		case errno == unix.EADDRNOTAVAIL && lacksSourceAddress(family, address):
			return convertErrno("connect", unix.ENETUNREACH)
		default:
			return convertErrno("connect", errno)
		}
	}
}

// lacksSourceAddress tells the two causes of EADDRNOTAVAIL apart. For a UDP socket, a lack of ports is EAGAIN instead. It sends nothing.
func lacksSourceAddress(family int, address netip.AddrPort) bool {
	fd, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	return errors.Is(callWithAddress(unix.SYS_CONNECT, fd, family, address), unix.EADDRNOTAVAIL)
}
