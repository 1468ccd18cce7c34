package egress

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/gateway/flowlog"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// An attempt is abandoned after attemptTimeout if another address is available. The second gets twice that,
	// because the origin may merely be slow. After at most shortAttemptsDuration, one gets longAttemptTimeout.
	attemptTimeout         = 500 * time.Millisecond
	repeatedAttemptTimeout = 1250 * time.Millisecond
	longAttemptTimeout     = 3 * time.Second
	shortAttemptsDuration  = defaultTimeout - longAttemptTimeout
	// resolutionDelay is the wait for the preferred family once the other has resolved (RFC 8305).
	resolutionDelay = 50 * time.Millisecond
	maxAttemptCount = 8
)

// triedAddress is an address with the sum of the timeouts of its attempts.
type triedAddress struct {
	netip.Addr
	duration time.Duration
}

// connectRace tries the addresses of one target as they resolve, until one connects.
// Its attempts never overlap, because the origin would accept each one that completes.
type connectRace struct {
	dialer *Dialer
	user   wire.UserID
	host   string
	port   uint16
	// done is nil once it has been called.
	done      doneFunc
	addresses []netip.Addr
	// abandonedAddresses are tried again after addresses, the one with the least duration first.
	abandonedAddresses []triedAddress
	lastAddress        triedAddress
	// abandonedDuration is the sum of the timeouts of the abandoned attempts, and lastTimeout that of the latest attempt.
	abandonedDuration, lastTimeout time.Duration
	lastFamily                     wire.Family
	// resolutionReason is reported only if no attempt has started.
	resolutionReason, connectReason wire.Reason

	isNameError bool

	resolvedCount, startedCount int
	cancelDeadline              func()
	// cancelAttempt is not nil while an attempt is pending. It may report the attempt's result instead.
	cancelAttempt func()
	// cancelDelay is not nil while the next attempt must wait.
	cancelDelay func()
}

func (d *Dialer) startConnectRace(user wire.UserID, target wire.Target, done doneFunc) {
	race := &connectRace{dialer: d, user: user, host: target.Host, port: target.Port, done: done, lastFamily: families[1]}
	race.cancelDeadline = d.loop.Schedule(d.config.Timeout, race.handleTimeout)
	d.resolveHost(user, target, func(result resolution) {
		d.loop.Post(func(now machine.Time) { race.handleResolution(now, result) })
	})
}

func (r *connectRace) handleResolution(now machine.Time, result resolution) {
	if r.done == nil {
		return
	}
	allowed := result.selectAddresses(func(address netip.Addr) bool { return r.dialer.policy.isAllowed(netip.AddrPortFrom(address, r.port)) })
	if len(allowed) == 0 {
		r.resolutionReason = selectReason(r.resolutionReason, cmp.Or(result.reason, wire.ReasonEgressDenied))
	}
	r.addresses = append(r.addresses, allowed...)
	r.isNameError = r.isNameError || result.isNameError
	r.resolvedCount++
	if r.startedCount == 0 {
		r.stopDelay()
	}
	if r.resolvedCount == 1 && result.family != families[0] {
		r.startDelay(resolutionDelay)
	}
	r.advance(now)
}

func (r *connectRace) hasNewAddress() bool {
	return len(r.addresses) > 0 && r.startedCount < maxAttemptCount
}

func (r *connectRace) advance(now machine.Time) {
	switch hasAddress := r.hasNewAddress() || len(r.abandonedAddresses) > 0; {
	case hasAddress && r.cancelDelay == nil:
		if r.abandonAttempt(); r.done != nil {
			r.startAttempt()
		}
	case !hasAddress && r.resolvedCount == len(families) && r.cancelAttempt == nil:
		r.finish(now, nil, cmp.Or(r.connectReason, r.resolutionReason))
	}
}

// abandonAttempt finishes the race if the pending attempt has already connected.
func (r *connectRace) abandonAttempt() {
	if cancel := r.cancelAttempt; cancel != nil {
		r.cancelAttempt, r.abandonedAddresses = nil, append(r.abandonedAddresses, r.lastAddress)
		slices.SortStableFunc(r.abandonedAddresses, func(a, b triedAddress) int { return cmp.Compare(a.duration, b.duration) })
		r.abandonedDuration += r.lastTimeout
		cancel()
	}
}

// takeAddress alternates the families, so that an unreachable one costs one attempt.
func (r *connectRace) takeAddress() (next triedAddress, timeout time.Duration) {
	if r.hasNewAddress() {
		index := max(slices.IndexFunc(r.addresses, func(address netip.Addr) bool { return wire.GetFamily(address) != r.lastFamily }), 0)
		next.Addr, timeout = r.addresses[index].Unmap(), attemptTimeout
		r.addresses = slices.Delete(r.addresses, index, index+1)
	} else {
		next, r.abandonedAddresses, timeout = r.abandonedAddresses[0], r.abandonedAddresses[1:], repeatedAttemptTimeout
	}
	if r.startedCount == 1 {
		timeout *= 2
	} else if r.abandonedDuration+timeout > shortAttemptsDuration {
		timeout = longAttemptTimeout
	}
	next.duration += timeout
	return next, timeout
}

func (r *connectRace) startAttempt() {
	r.lastAddress, r.lastTimeout = r.takeAddress()
	address := r.lastAddress.Addr
	r.lastFamily = wire.GetFamily(address)
	r.startedCount++
	source, _ := r.dialer.config.Sources.selectSource(r.user, r.lastFamily)
	destination := netip.AddrPortFrom(address, r.port)
	r.dialer.config.FlowLog.Add(flowlog.Record{User: r.user, Network: "tcp", Destination: destination, Source: source})
	r.cancelAttempt = r.dialer.connect(destination, source, 0, func(now machine.Time, socket machine.Socket, err error) {
		if err != nil {
			r.handleFailure(now, err)
		} else {
			r.handleConnection(now, socket, destination)
		}
	})
	r.startDelay(r.lastTimeout)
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
	r.connectReason = selectReason(r.connectReason, classifySocketError(err))
	if r.cancelAttempt != nil {
		r.cancelAttempt = nil
		r.stopDelay()
		r.advance(now)
	}
}

func (r *connectRace) handleTimeout(now machine.Time) {
	switch r.abandonAttempt(); {
	case r.done == nil:
	case r.startedCount == 0:
		r.finish(now, nil, selectReason(r.resolutionReason, wire.ReasonResolverFailed))
	default:
		r.finish(now, nil, r.connectReason)
	}
}

func (r *connectRace) finish(now machine.Time, socket machine.Socket, reason wire.Reason) {
	r.stopDelay()
	r.cancelDeadline()
	if socket == nil && len(r.abandonedAddresses) > 0 {
		reason = selectReason(reason, wire.ReasonConnectTimeout)
	} else if reason == wire.ReasonResolverFailed && r.isNameError {
		reason = wire.ReasonNameNotResolved
	}
	done := r.done
	r.done = nil
	done(now, socket, reason)
}
