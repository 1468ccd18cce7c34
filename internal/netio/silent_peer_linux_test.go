//go:build !portable

package netio

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
)

// silencePeer makes the peer's kernel ignore every segment.
func (p socketPair) silencePeer() {
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	requireValue(0, requireValue(p.peer.(tcpPeer).SyscallConn()).Control(func(fd uintptr) {
		requireValue(0, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
	}))
}

// Nothing polls the socket, and the kernel sends no keepalive probe in these states.
func TestSilentPeerFailsASocketWithUnacknowledgedOutput(t *testing.T) {
	for name, send := range map[string]func(machine.Socket){
		"byte": func(socket machine.Socket) { requireValue(socket.Write([][]byte{{1}})) },
		"FIN":  func(socket machine.Socket) { requireValue(0, socket.CloseWrite()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pair := openSocketPair(t, "dialed")
			pair.silencePeer()
			callOnLoop(t, pair.loop, func() {
				pair.loop.poller.getTCPInfo = func(fd, level, option int) (*unix.TCPInfo, error) {
					info, err := unix.GetsockoptTCPInfo(fd, level, option)
					info.Last_ack_recv += uint32(peerTimeout.Milliseconds())
					return info, err
				}
				send(pair.socket)
			})
			pair.waitForEvents(t, machine.Failed)
			if _, err := pair.readUntilError(t); !errors.Is(err, unix.ETIMEDOUT) {
				t.Errorf("read returned %v, expected a timeout", err)
			}
		})
	}
}

func TestThreeWindowProbesFitThePeerTimeout(t *testing.T) {
	pair := openSocketPair(t, "dialed")
	pair.silencePeer()
	pair.fillSocket(t)
	var intervalMilliseconds int
	var err error
	callOnLoop(t, pair.loop, func() {
		socket := pair.socket.(*tcpSocket)
		socket.checkPeerTimeout(pair.loop.now)
		intervalMilliseconds, err = unix.GetsockoptInt(socket.fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
	})
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("the kernel has no TCP_RTO_MAX_MS")
	}
	if interval := time.Duration(intervalMilliseconds) * time.Millisecond; err != nil || minUnansweredCount*interval >= peerTimeout {
		t.Errorf("the probe interval is %v with error %v, expected less than a third of %v", interval, err, peerTimeout)
	}
}

func TestSmallSegmentsDoNotGrowAnUnreadBufferBeyondTheBudget(t *testing.T) {
	const budgetBytes, segmentSize = 256 << 10, 100
	pair := openSocketPair(t, "dialed")
	socket, budget := pair.socket.(*tcpSocket), &pair.loop.poller.windowBudget
	callOnLoop(t, pair.loop, func() { *budget = windowBudget{budgetBytes, budgetBytes - (budget.totalBytes - budget.freeBytes)} })
	rawPeer := requireValue(pair.peer.(tcpPeer).SyscallConn())
	for range 3 * budgetBytes / segmentSize {
		requireValue(0, rawPeer.Control(func(fd uintptr) { _, _ = unix.Write(int(fd), make([]byte, segmentSize)) }))
		// A slow writer's segments are acknowledged one by one, and each is an event.
		callOnLoop(t, pair.loop, func() {
			requireValue(0, unix.SetsockoptInt(socket.fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1))
			socket.handleEvents(unix.EPOLLIN)
		})
	}
	callOnLoop(t, pair.loop, func() {
		size := requireValue(unix.GetsockoptInt(socket.fd, unix.SOL_SOCKET, unix.SO_RCVBUF))
		if socket.Reset(); size > budgetBytes || budget.freeBytes != budgetBytes {
			t.Errorf("SO_RCVBUF was %d, and %d bytes of the budget of %d are free after Reset", size, budget.freeBytes, budgetBytes)
		}
	})
}
