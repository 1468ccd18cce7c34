package egress

import (
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/wire"
)

// attemptDelay is the time after which the next address is tried in parallel.
const attemptDelay = 250 * time.Millisecond

// connectRace tries the addresses of one target and keeps the first connection.
type connectRace struct {
	dialer       *Dialer
	done         doneFunc
	addresses    []netip.AddrPort
	pendingCount int
	reason       wire.Reason
	// cancels holds the cancel functions of the deadline and of all attempts.
	cancels     []func()
	cancelDelay func()
}

func (d *Dialer) startConnectRace(addresses []netip.AddrPort, deadline machine.Time, done doneFunc) {
	race := &connectRace{dialer: d, done: done, addresses: addresses, cancelDelay: func() {}}
	race.cancels = append(race.cancels, d.loop.Schedule(deadline.Sub(netio.Now()), func(now machine.Time) {
		race.finish(now, nil, selectReason(race.reason, wire.ReasonConnectTimeout))
	}))
	race.startAttempt()
}

func (r *connectRace) startAttempt() {
	r.cancelDelay()
	r.pendingCount++
	r.cancels = append(r.cancels, r.dialer.connect(r.addresses[0], r.dialer.config.Source, 0, r.handleResult))
	if r.addresses = r.addresses[1:]; len(r.addresses) > 0 {
		r.cancelDelay = r.dialer.loop.Schedule(attemptDelay, func(machine.Time) { r.startAttempt() })
	}
}

func (r *connectRace) handleResult(now machine.Time, socket machine.Socket, err error) {
	if err == nil {
		r.finish(now, socket, wire.ReasonNone)
		return
	}
	r.pendingCount--
	r.reason = selectReason(r.reason, classifySocketError(err))
	if len(r.addresses) > 0 {
		r.startAttempt()
	} else if r.pendingCount == 0 {
		r.finish(now, nil, r.reason)
	}
}

func (r *connectRace) finish(now machine.Time, socket machine.Socket, reason wire.Reason) {
	r.cancelDelay()
	for _, cancel := range r.cancels {
		cancel()
	}
	r.done(now, socket, reason)
}
