package client

import (
	"net"
	"net/netip"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// Reservation is a flow that is opened before its application's socket exists.
type Reservation struct {
	opener       *Opener
	handleOpened func()
	handleClosed func(error)
	// flow is accessed only on the loop.
	flow flowHandle
}

// ReserveFlow opens a flow to target. It calls handleOpened if the origin accepts, and then handleClosed
// with nil or a *FlowError. Neither may block. After handleOpened, the caller must call Attach or Abort.
func (o *Opener) ReserveFlow(target wire.Target, handleOpened func(), handleClosed func(error)) *Reservation {
	r := &Reservation{opener: o, handleOpened: handleOpened, handleClosed: handleClosed}
	if !o.loop.Post(func(now machine.Time) { r.flow = o.openFlow(now, "", target, r) }) {
		handleClosed(&FlowError{Reason: wire.ReasonShutdown})
	}
	return r
}

// HandleFlowOpened implements flows.Observer.
func (r *Reservation) HandleFlowOpened(machine.Time, *flows.Flow) { r.handleOpened() }

// HandleFlowClosed implements flows.Observer.
func (r *Reservation) HandleFlowClosed(_ machine.Time, result flows.Result) {
	r.opener.logResult(result)
	r.handleClosed(convertResult(result))
}

// Attach makes conn the flow's local end, and takes ownership of it. The application has connected from source to destination.
func (r *Reservation) Attach(conn *net.TCPConn, source, destination netip.AddrPort) {
	r.opener.adoptConn(conn, func(now machine.Time, socket machine.Socket) {
		r.flow.Attach(now, netio.WrapTranslatedSocket(socket, source, destination))
	}, r.Abort)
}

// Abort resets the flow.
func (r *Reservation) Abort() { r.opener.loop.Post(func(now machine.Time) { r.flow.Abort(now) }) }
