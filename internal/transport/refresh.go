package transport

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

// Every path needs an exchange once per pollRotation to keep its NAT mappings, but a session needs only about
// polledPathCount polls in that time. Its other paths get a refresh, which the relay answers and the gateway never sees.
const (
	polledPathCount = 10
	// A refresh costs one credit and earns none. Below minRefreshCredit a poll replaces it, so refreshes never lower the credit much.
	minRefreshCredit = maxCredit - 3
)

type refreshSchedule struct {
	// evenAt is the time of the next visit at an even rate. A poll that comes earlier postpones it.
	evenAt, dueAt machine.Time
}

// getVisitTime returns the time of the path's last poll, probe or refresh.
func (p *Path) getVisitTime() machine.Time {
	if p.isPooled() {
		return p.probes.lastAt
	}
	return max(p.probes.lastAt, p.unpooled.refreshedAt)
}

// findLeastRecentlyVisited returns an active path, or nil.
func (s *SenderSession) findLeastRecentlyVisited(now machine.Time) (oldest *Path) {
	for _, path := range s.paths {
		if path.state == pathActive && !path.IsRetiring(now) && (oldest == nil || path.getVisitTime() < oldest.getVisitTime()) {
			oldest = path
		}
	}
	return oldest
}

// getNextVisitTime returns the end of interval, or an earlier time if a change of the path count would stretch a rotation.
func (s *SenderSession) getNextVisitTime(now machine.Time, interval time.Duration) machine.Time {
	if path := s.findLeastRecentlyVisited(now); path != nil {
		return min(now.Add(interval), max(path.getVisitTime().Add(pollRotation), now.Add(minPollInterval)))
	}
	return now.Add(interval)
}

// scheduleRefresh follows each poll and refresh of a large window. Together they visit its paths at an even rate.
func (s *SenderSession) scheduleRefresh(now machine.Time) {
	spacing := pollRotation / time.Duration(len(s.paths))
	s.refresh.evenAt = min(max(s.refresh.evenAt, now), now.Add(spacing)).Add(spacing)
	s.refresh.dueAt = s.getNextVisitTime(now, s.refresh.evenAt.Sub(now))
}

// advanceRefresh sends a refresh if one is due, and returns the time of the next.
func (s *SenderSession) advanceRefresh(now machine.Time) machine.Time {
	if now < s.refresh.dueAt {
		return s.refresh.dueAt
	}
	s.refresh.dueAt = machine.Never
	path := s.findLeastRecentlyVisited(now)
	if path == nil || s.attacher == nil || s.HasBottleneck() || s.loop.credit.get(now) < minRefreshCredit {
		s.requestPoll(now)
		return s.refresh.dueAt
	}
	s.loop.credit.add(now, -1)
	path.unpooled.refreshedAt = now
	s.attacher.RequestReceipt(path)
	s.scheduleRefresh(now)
	return s.refresh.dueAt
}
