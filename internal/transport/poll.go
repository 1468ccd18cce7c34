package transport

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// A poll is a control packet that the peer answers at once, on the same path. That exchange confirms the path,
// refreshes its NAT mappings, brings the sender a watermark, and restarts the stall timers of the flows that it names.
const (
	minPollInterval = 100 * time.Millisecond
	maxPollInterval = 2 * time.Second
	// pollRotation is the time in which a sender's polls and refreshes use every path.
	// It is just below the shortest supported NAT timeout of 20 s, because polls are most of an idle user's traffic.
	pollRotation = 19500 * time.Millisecond
)

// requestPoll asks for a poll by deadline.
func (s *Session) requestPoll(deadline machine.Time) { s.loop.pollAt = min(s.loop.pollAt, deadline) }

// transmitPoll sends a poll if one is due and the credit allows it.
func (s *Session) transmitPoll(now machine.Time) {
	if now < max(min(s.loop.pollAt, s.progress.dueAt), s.loop.credit.getTime(1)) {
		return
	}
	if now >= s.progress.dueAt {
		s.progress.dueAt = s.flows.GetProgressDueTime(now)
	}
	hasWaitingFlow := now >= s.progress.dueAt
	if !hasWaitingFlow && now < s.loop.pollAt {
		return
	}
	switch path := s.selectPollPath(now, hasWaitingFlow); {
	case path == nil:
		s.progress.dueAt = max(s.progress.dueAt, now.Add(pathRetryInterval))
	case !s.sendDueProbe(now, path):
		s.sendControl(now, controlPacket{path: path, request: wire.FrameProbe})
	}
	s.loop.polledAt, s.loop.pollAt = now, s.role.schedulePoll(now)
}

// selectPollPath rotates over the paths. It prefers the active ones, and for a waiting flow the fast ones. It may return nil.
func (s *Session) selectPollPath(now machine.Time, hasWaitingFlow bool) (best *Path) {
	// With spare credit, a path that is not active gets its own probes.
	usesAnyPath := hasWaitingFlow || s.monitor.outageSince != 0 || now < s.loop.credit.getSpareTime()
	var bestCost time.Duration
	for _, path := range s.paths {
		if path.IsRetiring(now) || path.state != pathActive && !usesAnyPath || !s.canPoll(now, path) {
			continue
		}
		if cost := s.getPollCost(now, path, hasWaitingFlow); best == nil || cost < bestCost {
			best, bestCost = path, cost
		}
	}
	return best
}

// getPollCost falls with the time since path's last poll. Among ten paths, one that is a poll interval slower misses every other turn.
func (s *Session) getPollCost(now machine.Time, path *Path, hasWaitingFlow bool) time.Duration {
	cost := -min(now.Sub(path.getVisitTime()), 2*pollRotation)
	if hasWaitingFlow || path.state != pathActive {
		cost += 10 * s.estimatePollDelay(now, path)
	}
	return cost
}

// canPoll reports whether a small packet on path keeps the eviction bound.
func (s *Session) canPoll(now machine.Time, path *Path) bool {
	switch path.state {
	case pathFailed:
		return false
	case pathRestricted:
		return now >= s.role.getRevalidationTime(now, path)
	default:
		return s.canArriveWithinBound(now, path) || s.hasLease(now, path) && now >= s.getProbeTime(now, path, smallPacketSize)
	}
}

// estimatePollDelay is estimateArrival plus penalties for the signs of a failure. It omits the cost of losses: after an overflow
// of the user's link, only a dead relay's path has none on record, and it would get every poll.
func (s *Session) estimatePollDelay(now machine.Time, path *Path) time.Duration {
	switch {
	case s.canSendData(now, path) || s.canSendAsLastResort(now, path):
	case path.probes.lastAt <= path.received.highestAt && path.state != pathRestricted:
		return 4*unavailablePenalty + min(now.Sub(path.received.highestAt), unavailablePenalty)
	default:
		return 6 * unavailablePenalty
	}
	delay := path.forwardDelay + path.getPacer().GetBacklog(now)
	if !s.canSendData(now, path) || !path.isRelayAvailable(now) {
		delay += unavailablePenalty
	}
	// A dead relay's path stays active for two round trips, but later packets of other paths overtake its own after one.
	if path.trackedSince != 0 && s.monitor.confirmedSendTime.Sub(path.trackedSince) > outageTimeout {
		delay += 2 * unavailablePenalty
	}
	return delay
}

// schedulePoll implements role.
func (s *SenderSession) schedulePoll(now machine.Time) machine.Time {
	interval := min(pollRotation/time.Duration(min(max(len(s.paths), 1), polledPathCount)), maxPollInterval)
	if s.flows.Len() > 0 {
		// At a long round trip, an outage still starts about outageTimeout after watermarkRefreshAge. The flows need the rest of flows.WatermarkTimeout.
		interval = min(interval, max(watermarkRefreshAge-s.getConfirmationDelay(now), probeInterval))
	}
	if len(s.paths) <= polledPathCount {
		s.refresh.dueAt = machine.Never
		return s.getNextVisitTime(now, interval)
	}
	s.scheduleRefresh(now)
	return now.Add(interval)
}

// sendReply answers a poll of pollSize bytes on its own path. Unless the path may carry data, the reply needs a
// confirmation, which activates the path, or brings the path report and clock sample that renew its lease.
func (s *Session) sendReply(now machine.Time, path *Path, pollSize int32) {
	switch size := min(pollSize, smallPacketSize); {
	case path.state == pathActive && s.isLeaseFresh(now, path):
		s.sendControl(now, controlPacket{path: path, isReply: true})
	case path.state == pathRestricted:
		s.sendEcho(now, path, size)
	case now < s.loop.credit.getSpareTime() && s.sendDueProbe(now, path):
	case s.canArriveWithinBound(now, path) || path.hasAllowanceForEcho(now):
		if path.probes.lastAt == 0 {
			s.countProbe(now, path)
		}
		s.sendControl(now, controlPacket{path: path, request: wire.FramePing, size: size, isReply: true})
	}
}
