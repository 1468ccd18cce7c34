package netio

import (
	"net/netip"

	"lirra.example/lirra/internal/machine"
)

// RecordSocketFunc receives the cookie of a socket before its connect call, possibly outside the loop. If it returns false, the dial fails.
type RecordSocketFunc func(cookie uint64) bool

// DialInheritableTCP is DialTCP without a timeout, for a socket that stays open across exec.
func (l *Loop) DialInheritableTCP(address netip.AddrPort, source netip.Addr, record RecordSocketFunc, done DialFunc) (cancel func()) {
	return l.dialTCP(address, source, 0, record, done)
}

// ContinueDial finishes the DialInheritableTCP of another process, whether or not its handshake has completed. state is the result of Inspect.
func (l *Loop) ContinueDial(inherited *InheritedTCP, state machine.SocketState, done DialFunc) (cancel func()) {
	dial := &tcpDial{loop: l, done: done}
	var err error
	if dial.abort, err = l.continueConnect(inherited, state, dial.finish); err != nil {
		l.Post(func(machine.Time) { dial.finish(nil, err) })
	}
	return dial.cancel
}
