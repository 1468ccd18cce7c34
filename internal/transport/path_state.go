package transport

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
)

// pathState says what may leave on a path.
type pathState uint8

const (
	// pathValidating has confirmed no packet yet, and gets probes.
	pathValidating pathState = iota
	// pathActive carries everything.
	pathActive
	// pathSuspect has an overdue confirmation, and gets probes instead of data.
	pathSuspect
	// pathRestricted has no lease. It carries only the sender's revalidation probes and their echoes.
	pathRestricted
	// pathFailed waits for the session's owner to close it.
	pathFailed
	pathClosed
	pathStateCount
)

// pathEvent is an input of the path state machine.
type pathEvent uint8

const (
	// eventConfirmed is a confirmation that leaves no large lost packet unexplained.
	eventConfirmed pathEvent = iota
	eventOverdue
	eventLeaseExpired
	eventLeaseRenewed
	// eventFailed is the loss of maxProbeCount probes, or persistent loss of data, while other paths deliver.
	eventFailed
	eventClosed
	pathEventCount
)

var pathTransitions = [pathStateCount][pathEventCount]pathState{
	// Confirmed, overdue, lease expired, lease renewed, failed, closed.
	pathValidating: {pathActive, pathValidating, pathRestricted, pathValidating, pathFailed, pathClosed},
	pathActive:     {pathActive, pathSuspect, pathRestricted, pathActive, pathFailed, pathClosed},
	pathSuspect:    {pathActive, pathSuspect, pathRestricted, pathSuspect, pathFailed, pathClosed},
	pathRestricted: {pathRestricted, pathRestricted, pathRestricted, pathSuspect, pathFailed, pathClosed},
	pathFailed:     {pathFailed, pathFailed, pathFailed, pathFailed, pathFailed, pathClosed},
	pathClosed:     {pathClosed, pathClosed, pathClosed, pathClosed, pathClosed, pathClosed},
}

// applyPathEvent makes the transition for event, and runs the actions of the states that path leaves and enters.
func (s *Session) applyPathEvent(now machine.Time, path *Path, event pathEvent) {
	previous := path.state
	if path.state = pathTransitions[previous][event]; path.state == previous || path.state == pathClosed {
		return
	}
	if previous == pathActive {
		s.markBusy(path.getShortID())
		s.abandonOutstanding(now, path)
	}
	if path.state == pathActive {
		path.history.streak.recordRecovery()
		path.probes = probeSchedule{lastAt: path.probes.lastAt}
		s.resumeTransmission(now)
	}
	path.updateRecord(now)
	s.scheduleProbe(path, now)
}

// admitPacket is the one check that every packet passes before it leaves. size is its size on the link.
func (s *Session) admitPacket(now machine.Time, path *Path, size int32) bool {
	grantedSize := int32(path.grantedSize)
	path.grantedSize = 0
	return path.state != pathClosed && (size <= grantedSize || s.hasLease(now, path))
}

// getLeaseAge returns the age of path's lease. It may return too much, unless that is baseDataAge or more.
func (s *Session) getLeaseAge(now machine.Time, path *Path) time.Duration {
	if now.Sub(path.leaseStart) >= baseDataAge && !path.getInherited().needsProbe {
		path.leaseStart = s.getLeaseStart(now, path)
	}
	return now.Sub(path.leaseStart)
}

// hasLease reports whether path's lease is valid. It leaves the transition after an expiry to the next Advance.
func (s *Session) hasLease(now machine.Time, path *Path) bool {
	isValid := s.getLeaseAge(now, path) < leaseDuration
	if !isValid && path.state == pathActive {
		s.monitor.timerAt, s.peer.needsPathScan = now, true
	}
	return isValid
}

// checkLease applies the expiry or renewal of path's lease, and reports whether it is valid.
func (s *Session) checkLease(now machine.Time, path *Path) bool {
	if !s.hasLease(now, path) {
		s.peer.needsPathScan = true
		s.applyPathEvent(now, path, eventLeaseExpired)
		return false
	}
	if path.state == pathRestricted {
		s.applyPathEvent(now, path, eventLeaseRenewed)
		s.applyAckResult(now, path, path.rtt.Measured && path.outstanding.IsEmpty())
	}
	return true
}

// canSendData reports whether the scheduler may choose path.
func (s *Session) canSendData(now machine.Time, path *Path) bool {
	return path.state == pathActive && s.isLeaseFresh(now, path) && !path.IsRetiring(now)
}

// isLeaseFresh reports whether path's lease allows more than probes and small acknowledgments. Other packets
// stop as early as the round trip permits, so that the relay's allowance refills before the lease ends.
func (s *Session) isLeaseFresh(now machine.Time, path *Path) bool {
	age := s.getLeaseAge(now, path)
	if age < baseDataAge {
		return true
	}
	rtt := s.GetCongestedRTT(now)
	if monitor := &s.monitor; now.Sub(s.peer.unlistedSince) >= baseDataAge+rtt && monitor.outageAt == machine.Never && monitor.outageSince == 0 {
		// The reply brings a new path report, and a new clock sample in case the peer's clock has stopped.
		s.requestPoll(s.loop.polledAt.Add(probeInterval))
	}
	s.peer.needsPathScan = true
	return s.hasLease(now, path) && age < min(baseDataAge+rtt, evictionBound-rtt*3/2)
}

// canSendAsLastResort reports whether a path that carries no data may carry control frames, because the peer's packets arrive on it.
func (s *Session) canSendAsLastResort(now machine.Time, path *Path) bool {
	// The path may not have survived the last outage.
	return s.monitor.outageSince == 0 && path.received.highestAt >= max(now.Add(-time.Second), s.monitor.outageEndedAt) && s.isLeaseFresh(now, path)
}

// applyAckResult updates path's state after an acknowledgment has resolved some of its packets.
func (s *Session) applyAckResult(now machine.Time, path *Path, hasConfirmation bool) {
	switch needsProbe := path.lease.loss.needsProbe; {
	case s.hasPersistentLoss(path):
		s.applyPathEvent(now, path, eventFailed)
	case needsProbe && path.outstanding.IsEmpty():
		s.applyPathEvent(now, path, eventOverdue)
	case !needsProbe && hasConfirmation:
		s.applyPathEvent(now, path, eventConfirmed)
	}
}

// resumeTransmission retries the data and control frames that found no usable path.
func (s *Session) resumeTransmission(now machine.Time) {
	s.transmitAt = now
	if s.hasPendingControl() {
		s.controlAt = now
	}
}

// ResetPath forgets the losses of path and activates it, without a confirmation from the peer. That voids
// the eviction bound, so only a window.Policy that serves as a baseline for measurements may call it.
func (s *Session) ResetPath(now machine.Time, path *Path) {
	if path.leaseStart = now; !path.IsHealthy() {
		s.discardOlderThan(now, path, machine.Never)
		if budget := path.getBudget(); budget != nil {
			budget.inherited = unresolvedLoss{}
		}
		path.state, path.window, path.lease, path.untrackedSince = pathValidating, congestion.NewWindow(), pathLease{peerSince: now}, 0
		s.applyPathEvent(now, path, eventConfirmed)
	}
}
