package egress

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/gateway/flowlog"
	"lirra.example/lirra/internal/gateway/hold"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// The delays are those of RFC 8305.
const (
	// attemptDelay is the time after which the next address is tried in parallel.
	attemptDelay = 250 * time.Millisecond
	// resolutionDelay is the wait for the preferred family once the other has resolved.
	resolutionDelay = 50 * time.Millisecond
	maxAttemptCount = hold.MaxAttemptCount
)

// connectRace tries the addresses of one target as they resolve, and keeps the first connection.
type connectRace struct {
	dialer *Dialer
	user   wire.UserID
	host   string
	port   uint16
	// done is nil once it has been called.
	done       doneFunc
	addresses  []netip.Addr
	lastFamily wire.Family
	// record is nil unless the flow outlives the process. A previous one has started the attempts to inheritedAddresses.
	record             *hold.Flow
	inheritedAddresses []netip.Addr
	// resolutionReason is reported only if no attempt has started.
	resolutionReason, connectReason wire.Reason
	isNameError                     bool

	resolvedCount, startedCount, failedCount int
	// cancels holds the cancel functions of the deadline and of all attempts.
	cancels []func()
	// cancelDelay is not nil while the next attempt must wait.
	cancelDelay func()
}

func (d *Dialer) startConnectRace(user wire.UserID, target wire.Target, done doneFunc) *connectRace {
	race := &connectRace{dialer: d, user: user, host: target.Host, port: target.Port, done: done, lastFamily: families[1]}
	race.cancels = append(race.cancels, d.loop.Schedule(d.config.Timeout, race.handleTimeout))
	d.resolveHost(user, target, func(result resolution) {
		d.loop.Post(func(now machine.Time) { race.handleResolution(now, result) })
	})
	return race
}

func (r *connectRace) handleResolution(now machine.Time, result resolution) {
	if r.done == nil {
		return
	}
	allowed := result.selectAddresses(func(address netip.Addr) bool { return r.dialer.policy.isAllowed(netip.AddrPortFrom(address, r.port)) })
	if len(allowed) == 0 {
		r.resolutionReason = selectReason(r.resolutionReason, cmp.Or(result.reason, wire.ReasonEgressDenied))
	}
	r.addresses = append(r.addresses, slices.DeleteFunc(allowed, func(address netip.Addr) bool { return slices.Contains(r.inheritedAddresses, address.Unmap()) })...)
	r.isNameError = r.isNameError || result.isNameError
	r.resolvedCount++
	if r.startedCount == 0 {
		r.stopDelay()
	}
	if r.startedCount == 0 && r.resolvedCount == 1 && result.family != families[0] {
		r.startDelay(resolutionDelay)
	}
	r.advance(now)
}

func (r *connectRace) advance(now machine.Time) {
	switch hasAddress := len(r.addresses) > 0 && r.startedCount < maxAttemptCount; {
	case hasAddress && r.cancelDelay == nil:
		r.startAttempt()
	case !hasAddress && r.resolvedCount == len(families) && r.failedCount == r.startedCount:
		r.finish(now, nil, cmp.Or(r.connectReason, r.resolutionReason))
	}
}

// startAttempt alternates the families, so that an unreachable one costs one attempt.
func (r *connectRace) startAttempt() {
	index := max(slices.IndexFunc(r.addresses, func(address netip.Addr) bool { return wire.GetFamily(address) != r.lastFamily }), 0)
	address := r.addresses[index].Unmap()
	r.addresses, r.lastFamily = slices.Delete(r.addresses, index, index+1), wire.GetFamily(address)
	source, _ := r.dialer.config.Sources.selectSource(r.user, r.lastFamily)
	destination := netip.AddrPortFrom(address, r.port)
	r.dialer.config.FlowLog.Add(flowlog.Record{User: r.user, Network: "tcp", Destination: destination, Source: source})
	if r.record != nil {
		r.addAttempt(r.connectHeld(destination, source))
		return
	}
	r.addAttempt(r.dialer.connect(destination, source, 0, func(now machine.Time, socket machine.Socket, err error) {
		r.handleAttempt(now, socket, destination, err)
	}))
}

func (r *connectRace) addAttempt(cancel func()) {
	r.startedCount++
	r.cancels = append(r.cancels, cancel)
	r.startDelay(attemptDelay)
}

func (r *connectRace) handleAttempt(now machine.Time, socket machine.Socket, destination netip.AddrPort, err error) {
	if err != nil {
		r.handleFailure(now, err)
	} else {
		r.handleConnection(now, socket, destination)
	}
}

func (r *connectRace) startDelay(delay time.Duration) {
	r.cancelDelay = r.dialer.loop.Schedule(delay, func(now machine.Time) {
		r.stopDelay()
		r.advance(now)
	})
}

func (r *connectRace) stopDelay() {
	if r.cancelDelay != nil {
		r.cancelDelay()
		r.cancelDelay = nil
	}
}

func (r *connectRace) handleConnection(now machine.Time, socket machine.Socket, destination netip.AddrPort) {
	// The deny list may have changed during the handshake.
	if r.dialer.policy.isListed(r.host, destination) {
		socket.Reset()
		r.finish(now, nil, wire.ReasonEgressDenied)
	} else {
		r.finish(now, r.dialer.trackSocket(socket, r.host, destination), wire.ReasonNone)
	}
}

func (r *connectRace) handleFailure(now machine.Time, err error) {
	r.failedCount++
	r.connectReason = selectReason(r.connectReason, wire.ClassifySocketError(err))
	r.stopDelay()
	r.advance(now)
}

func (r *connectRace) handleTimeout(now machine.Time) {
	if r.startedCount == 0 {
		r.finish(now, nil, selectReason(r.resolutionReason, wire.ReasonResolverFailed))
	} else {
		r.finish(now, nil, selectReason(r.connectReason, wire.ReasonConnectTimeout))
	}
}

func (r *connectRace) finish(now machine.Time, socket machine.Socket, reason wire.Reason) {
	r.stopDelay()
	for _, cancel := range r.cancels {
		cancel()
	}
	if reason == wire.ReasonResolverFailed && r.isNameError {
		reason = wire.ReasonNameNotResolved
	}
	done := r.done
	r.done = nil
	done(now, socket, reason)
}
