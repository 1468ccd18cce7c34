package deployment

import (
	"errors"
	"io"
	"maps"
	"net/netip"
	"slices"

	"lirra.example/lirra/internal/gateway/hold"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

type dialCallback = func(machine.Time, machine.Socket, wire.Reason)

// kernel holds the sockets of a gateway's machine to its origins.
type kernel struct {
	sockets    map[hold.Cookie]*kernelSocket
	lastCookie hold.Cookie
}

func (k *kernel) listSockets() (sockets []*kernelSocket) {
	for _, cookie := range slices.Sorted(maps.Keys(k.sockets)) {
		sockets = append(sockets, k.sockets[cookie])
	}
	return sockets
}

func (k *kernel) closeUninheritable() {
	for _, socket := range k.listSockets() {
		if socket.handler, socket.finishDial = nil, nil; !socket.isInheritable {
			socket.Reset()
		}
	}
}

func (k *kernel) listInheritedSockets() (sockets []hold.Socket) {
	for _, socket := range k.listSockets() {
		sockets = append(sockets, socket)
	}
	return sockets
}

// kernelSocket counts what a real kernel does. It implements hold.Socket.
type kernelSocket struct {
	kernel        *kernel
	cookie        hold.Cookie
	isInheritable bool
	// connection or failure is the result of the connect, for which finishDial, unless nil, waits.
	connection machine.Socket
	failure    wire.Reason
	finishDial dialCallback
	handler    machine.SocketHandler
	state      machine.SocketState
}

func (s *kernelSocket) GetCookie() hold.Cookie { return s.cookie }

// Inspect reports a FIN only once it has been read. The next process finds a later one by reading.
func (s *kernelSocket) Inspect(finalMark uint64) (machine.SocketState, error) {
	if s.state.HasWrittenFIN && finalMark != s.state.WrittenBytes+1 {
		panic("the FIN to an origin preceded its record")
	}
	return s.state, nil
}

func (s *kernelSocket) Close() {
	delete(s.kernel.sockets, s.cookie)
	s.connection.Close()
}

func (s *kernelSocket) Reset() {
	if delete(s.kernel.sockets, s.cookie); s.connection != nil {
		s.connection.Reset()
	}
}

func (s *kernelSocket) HandleSocketEvents(now machine.Time, events machine.SocketEvents) {
	if s.handler != nil {
		s.handler.HandleSocketEvents(now, events)
	}
}

func (s *kernelSocket) handleConnect(now machine.Time, connection machine.Socket, reason wire.Reason) {
	s.connection, s.failure = connection, reason
	if s.kernel.sockets[s.cookie] == nil {
		s.Reset()
	} else if s.finishDial != nil {
		s.finishDial(now, connection, reason)
	}
}

// servingProcess is one of the processes that run on a gateway's machine in turn. It implements gateway.HoldingDialer.
type servingProcess struct {
	gateway   *Gateway
	endpoints []*simulation.Endpoint
	hasEnded  bool
}

// passStep is called before and after each system call, and reports whether the process still runs.
func (p *servingProcess) passStep(name string) bool {
	if !p.hasEnded && p.gateway.OnSystemCall != nil {
		p.gateway.OnSystemCall(name)
	}
	return !p.hasEnded
}

func (p *servingProcess) Dial(user wire.UserID, target wire.Target, done dialCallback) {
	p.DialHeld(user, target, nil, done)
}

// DialHeld also accepts a nil record.
func (p *servingProcess) DialHeld(_ wire.UserID, target wire.Target, record *hold.Flow, done dialCallback) {
	if record != nil {
		for _, attempt := range record.TakeAttempts() {
			if socket := attempt.(*kernelSocket); !socket.state.IsUnconnected {
				p.awaitConnect(socket, target, record, done)
				return
			}
			record.RemoveAttempt(attempt.GetCookie())
			attempt.Reset()
		}
	}
	if !p.passStep("before socket") {
		return
	}
	k := p.gateway.kernel
	k.lastCookie++
	socket := &kernelSocket{kernel: k, cookie: k.lastCookie, isInheritable: record != nil, state: machine.SocketState{IsUnconnected: true}}
	k.sockets[socket.cookie] = socket
	if !p.passStep("after socket") || record != nil && !record.AddAttempt(socket.cookie) || !p.passStep("before connect") {
		return
	}
	socket.state.IsUnconnected = false
	p.awaitConnect(socket, target, record, done)
	p.gateway.deployment.config.Dial(p.gateway, target, socket.handleConnect)
	p.passStep("after connect")
}

func (p *servingProcess) awaitConnect(socket *kernelSocket, target wire.Target, record *hold.Flow, done dialCallback) {
	socket.finishDial = func(now machine.Time, connection machine.Socket, reason wire.Reason) {
		switch {
		case !p.passStep("after the handshake"):
		case connection == nil:
			if socket.Reset(); record != nil {
				record.RemoveAttempt(socket.cookie)
			}
			done(now, nil, reason)
		default:
			if record != nil {
				record.MarkConnected(socket.cookie, target.Host, netip.AddrPort{})
			}
			done(now, descriptor{p, socket}, wire.ReasonNone)
		}
	}
	if socket.connection != nil || socket.failure != wire.ReasonNone {
		p.gateway.Post(func(now machine.Time) { socket.finishDial(now, socket.connection, socket.failure) })
	}
}

func (p *servingProcess) AdoptConnection(connection hold.Connection) (machine.Socket, wire.Reason) {
	p.passStep("before the adoption")
	return descriptor{p, connection.Socket.(*kernelSocket)}, wire.ReasonNone
}

// descriptor is a process's access to a connected socket. It has no effect once the process has ended.
type descriptor struct {
	process *servingProcess
	socket  *kernelSocket
}

func (d descriptor) SetHandler(handler machine.SocketHandler) {
	if !d.process.hasEnded {
		d.socket.handler = handler
		d.socket.connection.SetHandler(d.socket)
	}
}

func (d descriptor) Read(buffers [][]byte) (int, error) {
	if !d.process.passStep("before read") {
		return 0, machine.ErrWouldBlock
	}
	count, err := d.socket.connection.Read(buffers)
	state := &d.socket.state
	state.ReadBytes += uint64(count)
	state.HasReceivedFIN = state.HasReceivedFIN || err != nil && (errors.Is(err, io.EOF) || errors.Is(err, machine.ErrFailedAfterEOF))
	d.process.passStep("after read")
	return count, err
}

func (d descriptor) Write(buffers [][]byte) (int, error) {
	if !d.process.passStep("before write") {
		return 0, machine.ErrWouldBlock
	}
	count, err := d.socket.connection.Write(buffers)
	d.socket.state.WrittenBytes += uint64(count)
	d.process.passStep("after write")
	return count, err
}

func (d descriptor) CloseWrite() error {
	if !d.process.passStep("before shutdown") {
		return nil
	}
	err := d.socket.connection.CloseWrite()
	d.socket.state.HasWrittenFIN = d.socket.state.HasWrittenFIN || err == nil
	d.process.passStep("after shutdown")
	return err
}

func (d descriptor) GetUnacknowledgedBytes() (int, error) {
	if !d.process.passStep("before ioctl") {
		return machine.UnknownByteCount, nil
	}
	return d.socket.connection.GetUnacknowledgedBytes()
}

func (d descriptor) Close() {
	if d.process.passStep("before close") {
		d.socket.Close()
		d.process.passStep("after close")
	}
}

func (d descriptor) Reset() {
	if d.process.passStep("before reset") {
		d.socket.Reset()
		d.process.passStep("after reset")
	}
}
