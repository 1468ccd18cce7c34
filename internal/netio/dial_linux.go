//go:build !portable

package netio

import (
	"net/netip"
	"os"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
)

// maxQueuedConnectCount bounds the attempts that wait for the connect call of one destination.
const maxQueuedConnectCount = 1024

// connectAttempt is one outgoing connection before its handshake has completed.
type connectAttempt struct {
	loop       *Loop
	address    netip.AddrPort
	source     netip.Addr
	record     RecordSocketFunc
	finish     func(machine.Socket, error)
	windowSize int
	// socket is nil until the connect call has returned.
	socket    *tcpSocket
	isAborted bool
}

// startConnect calls finish on the loop when the connection is established or has failed.
func (l *Loop) startConnect(address netip.AddrPort, source netip.Addr, record RecordSocketFunc, finish func(machine.Socket, error)) (abort func(), err error) {
	attempt := &connectAttempt{loop: l, address: address, source: source, record: record, finish: finish, windowSize: l.poller.windowBudget.getFirstWindow()}
	if l.poller.ports == (portRange{}) {
		return attempt.abort, attempt.enqueue()
	}
	return attempt.abort, attempt.register(attempt.openConnectingSocket())
}

// openConnectingSocket is safe for use outside the loop.
func (a *connectAttempt) openConnectingSocket() (int, error) {
	fd, family, err := a.loop.openProtectedSocket(a.address.Addr(), unix.SOCK_STREAM)
	if err != nil {
		return 0, err
	}
	prepareHandshake(uintptr(fd), a.windowSize)
	if err = configureTCP(fd); err == nil && a.source.IsValid() {
		// Selecting the port at connect lets connections to different destinations share it.
		_ = setOption(fd, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, int32(1))
		err = convertErrno("bind", callWithAddress(unix.SYS_BIND, fd, family, netip.AddrPortFrom(a.source, 0)))
	}
	if err == nil {
		err = makeInheritable(fd, a.record)
	}
	if err == nil {
		err = a.loop.poller.ports.connectSocket(fd, family, a.address)
	}
	if err != nil {
		_ = unix.Close(fd)
	}
	return fd, err
}

// register takes the results of openConnectingSocket.
func (a *connectAttempt) register(fd int, err error) error {
	if err != nil {
		return err
	}
	socket, err := a.loop.registerTCP(fd)
	if err != nil {
		return err
	}
	a.socket = socket
	socket.finishDial = func(err error) {
		if socket.finishDial = nil; err != nil {
			a.finish(nil, err)
			return
		}
		socket.initializeBuffers(a.windowSize)
		a.finish(socket, nil)
	}
	return nil
}

func (a *connectAttempt) abort() {
	if a.isAborted = true; a.socket != nil {
		a.socket.Reset()
	}
}

// enqueue makes the connect call outside the loop, because its duration has no bound. Each
// destination has its own queue, so one without free source ports delays no other.
func (a *connectAttempt) enqueue() error {
	queues := a.loop.poller.connectQueues
	if len(queues[a.address]) == maxQueuedConnectCount {
		return os.NewSyscallError("connect", unix.EADDRNOTAVAIL)
	}
	if queues[a.address] = append(queues[a.address], a); len(queues[a.address]) == 1 {
		go a.connectOffLoop()
	}
	return nil
}

func (a *connectAttempt) connectOffLoop() {
	fd, err := a.openConnectingSocket()
	isPosted := a.loop.Post(func(machine.Time) {
		if err := a.register(fd, err); a.isAborted {
			a.abort()
		} else if err != nil {
			a.finish(nil, err)
		}
		a.startSuccessor()
	})
	if !isPosted && err == nil {
		_ = unix.Close(fd)
	}
}

func (a *connectAttempt) startSuccessor() {
	queues := a.loop.poller.connectQueues
	for index, next := range queues[a.address] {
		if next != a && !next.isAborted {
			queues[a.address] = queues[a.address][index:]
			go next.connectOffLoop()
			return
		}
	}
	delete(queues, a.address)
}
