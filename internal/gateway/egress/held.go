package egress

import (
	"net/netip"
	"sync/atomic"

	"lirra.example/lirra/internal/gateway/hold"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/wire"
)

// This file implements gateway.HoldingDialer. Every hold.Socket that it receives is a *netio.InheritedTCP.

// DialHeld is Dial for a TCP flow whose sockets outlive the process.
func (d *Dialer) DialHeld(user wire.UserID, target wire.Target, record *hold.Flow, done doneFunc) {
	race := d.startConnectRace(user, target, done)
	race.record = record
	for _, socket := range record.TakeAttempts() {
		race.continueAttempt(socket.(*netio.InheritedTCP))
	}
}

// continueAttempt takes over a connect of the previous process. The race makes no second one to its address.
func (r *connectRace) continueAttempt(socket *netio.InheritedTCP) {
	state, err := socket.Inspect(0)
	if err != nil || state.IsUnconnected {
		r.record.RemoveAttempt(socket.GetCookie())
		socket.Reset()
		return
	}
	destination, cookie := socket.GetDestination(), new(atomic.Uint64)
	cookie.Store(socket.GetCookie())
	r.inheritedAddresses, r.lastFamily = append(r.inheritedAddresses, destination.Addr()), wire.GetFamily(destination.Addr())
	r.stopDelay()
	r.addAttempt(r.dialer.loop.ContinueDial(socket, state, r.buildHeldCallback(destination, cookie)))
}

// connectHeld starts an attempt that the record lists from before its connect call.
func (r *connectRace) connectHeld(destination netip.AddrPort, source netip.Addr) (cancel func()) {
	cookie := new(atomic.Uint64)
	return r.dialer.loop.DialInheritableTCP(destination, source, func(created hold.Cookie) bool {
		cookie.Store(created)
		return r.record.AddAttempt(created)
	}, r.buildHeldCallback(destination, cookie))
}

func (r *connectRace) buildHeldCallback(destination netip.AddrPort, cookie *atomic.Uint64) netio.DialFunc {
	return func(now machine.Time, socket machine.Socket, err error) {
		if err == nil {
			r.record.MarkConnected(cookie.Load(), r.host, destination)
		} else {
			r.record.RemoveAttempt(cookie.Load())
		}
		r.handleAttempt(now, socket, destination, err)
	}
}

// AdoptConnection moves an inherited connection to the loop, unless the deny list now covers it.
func (d *Dialer) AdoptConnection(connection hold.Connection) (machine.Socket, wire.Reason) {
	if d.policy.isListed(connection.Host, connection.Destination) {
		connection.Socket.Reset()
		return nil, wire.ReasonEgressDenied
	}
	socket, err := d.loop.AdoptInheritedTCP(connection.Socket.(*netio.InheritedTCP), connection.State)
	if err != nil {
		return nil, wire.ClassifySocketError(err)
	}
	return d.trackSocket(socket, connection.Host, connection.Destination), wire.ReasonNone
}
