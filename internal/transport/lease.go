package transport

import (
	"cmp"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

// This file bounds the traffic into a relay that drops packets, whether or not it is ever evicted.
// A packet is unvalidated until it, or a later one of at least its size on the same path, is confirmed.
// The relay cannot have begun to drop before the oldest unvalidated packet of either end, and the path's
// lease runs from that packet's send time. Nothing but a confirmation moves it. See docs/guarantees.md.
const (
	// evictionBound is the time from a relay's first drop after which it may get only allowanceRate.
	evictionBound           = 15 * time.Second
	allowanceRate wire.Rate = 150
	// maxDelayVariation is the assumed difference between the delays of two packets on their way to a relay.
	maxDelayVariation = 3 * time.Second
	// leaseDuration lets the last packet reach the relay within evictionBound.
	leaseDuration = evictionBound - maxDelayVariation
	// baseDataAge is the age of a lease up to which a fast path carries data. It exceeds listedAge by two poll intervals.
	baseDataAge = listedAge + 2*maxPollInterval
	// maxReorderDelay is the longest time by which a packet is assumed to overtake another on its path.
	maxReorderDelay = 5 * time.Second
	// listedAge is the age from which a path report lists a path, so that it does not shorten the other paths' leases.
	listedAge = leaseDuration / 4
)

// pathLease holds the unvalidated packets of a path, other than those in flight.
type pathLease struct {
	// peerSince is the send time of the peer's oldest unvalidated packet, or earlier.
	peerSince machine.Time
	loss      unresolvedLoss
	// lastLargeAt is the send time of the last packet above smallPacketSize, plus its possible delay beyond maxDelayVariation.
	lastLargeAt machine.Time
}

// recordLargePacket counts a packet that leaves at a round trip of rtt. If that delay ends, the next one arrives up to rtt sooner.
func (l *pathLease) recordLargePacket(now machine.Time, rtt time.Duration) {
	l.lastLargeAt = max(l.lastLargeAt, now.Add(min(max(rtt-maxDelayVariation, 0), maxDelayVariation)))
}

// getBudget returns nil at a gateway.
func (p *Path) getBudget() *RelayBudget {
	if p.unpooled == nil {
		return nil
	}
	return p.unpooled.budget
}

// getInherited returns the unvalidated packets that precede a sender's path.
func (p *Path) getInherited() unresolvedLoss {
	if budget := p.getBudget(); budget != nil {
		return budget.inherited
	}
	return unresolvedLoss{}
}

// unresolvedLoss summarizes lost packets. A later confirmed packet may have overtaken them, and passed
// before the relay began to drop. Only one that was sent maxReorderDelay after the newest rules that out.
type unresolvedLoss struct {
	// since is the earliest time at which the relay may have begun to drop, and newestAt the send time of the newest lost packet.
	since, newestAt machine.Time
	// size is that of the largest lost packet, or zero if there is none.
	size int32
	// needsProbe is set from the loss of a large packet to the confirmation of another.
	needsProbe bool
	// isRechecked is set once a large probe has been sent to rule out reordering.
	isRechecked bool
}

// add records lost packets of up to size bytes that were sent from oldestAt to newestAt.
func (l *unresolvedLoss) add(oldestAt, newestAt machine.Time, size int32) {
	l.since, l.newestAt, l.size = min(cmp.Or(l.since, oldestAt), oldestAt), max(l.newestAt, newestAt), max(l.size, size)
}

func (l *unresolvedLoss) recordLost(packet *sentPacket) {
	l.add(packet.sendTime, packet.sendTime, packet.size)
	l.needsProbe = l.needsProbe || packet.size > smallPacketSize
}

func (l *unresolvedLoss) recordConfirmed(sendTime machine.Time, size int32) {
	switch {
	case l.size == 0 || size < l.size:
	case sendTime.Sub(l.newestAt) >= maxReorderDelay:
		*l = unresolvedLoss{}
	default:
		l.since, l.needsProbe = max(l.since, sendTime), false
	}
}

// getUnvalidatedSince returns the send time of this end's oldest unvalidated packet, or now.
func (p *Path) getUnvalidatedSince(now machine.Time) machine.Time {
	return min(cmp.Or(p.trackedSince, now), cmp.Or(p.untrackedSince, now), cmp.Or(p.lease.loss.since, now), cmp.Or(p.getInherited().since, now))
}

// getUnconfirmedSize returns the size of this end's largest packet that is neither confirmed nor known to be lost, or zero.
func (p *Path) getUnconfirmedSize() (size int32) {
	if p.untrackedSince != 0 {
		size = max(size, p.untracked.maxSize)
	}
	for packet := p.getOldest(); packet != nil && size < congestion.PacketSize; packet = packet.next {
		size = max(size, packet.size)
	}
	return size
}

// getLargeUnvalidatedTime returns the latest possible send time of an unvalidated packet above smallPacketSize, or zero.
func (p *Path) getLargeUnvalidatedTime() machine.Time {
	if max(p.getUnconfirmedSize(), p.lease.loss.size) <= smallPacketSize {
		return 0
	}
	return max(p.lease.lastLargeAt, 1)
}

// getLeaseStart returns a time before which the relay has dropped no packet of either end.
func (s *Session) getLeaseStart(now machine.Time, path *Path) machine.Time {
	peerSince := path.lease.peerSince
	if !path.isListedByPeer {
		peerSince = max(peerSince, s.peer.unlistedSince)
	}
	return min(path.getUnvalidatedSince(now), peerSince)
}

// getArrivalAge returns the age of path's lease by which a packet that leaves now has reached the relay.
func (s *Session) getArrivalAge(now machine.Time, path *Path) time.Duration {
	return s.getLeaseAge(now, path) + max(s.rate.commonRTT.latest, maxDelayVariation)
}

// canArriveWithinBound reports whether path has a lease, and a packet that leaves now reaches the relay within
// evictionBound. The second condition is the stricter one only at a round trip above maxDelayVariation.
func (s *Session) canArriveWithinBound(now machine.Time, path *Path) bool {
	return s.hasLease(now, path) && (s.getArrivalAge(now, path) < evictionBound || s.isLeaseFresh(now, path))
}

// closingPath is a path that ended with an unvalidated packet, and whose end the peer has not confirmed.
type closingPath struct {
	id               wire.PathID
	unvalidatedSince machine.Time
	record           *PathRecord
}

// buildPathReport returns the report for an acknowledgment that is sent now. It is valid until the next call.
func (s *Session) buildPathReport(now machine.Time) *wire.PathReport {
	report, unlistedSince := &s.Resources.pathReport, now
	report.Listed = report.Listed[:0]
	s.prefetchLeases()
	addPath := func(id wire.PathID, since machine.Time) {
		if now.Sub(since) < listedAge {
			unlistedSince = min(unlistedSince, since)
		} else {
			report.Listed = append(report.Listed, wire.PathAge{Path: wire.ShortPathID(id), Age: wire.NewAge(now.Sub(since))})
		}
	}
	for path := range s.iteratePaths(s.busyPaths) {
		addPath(path.ID, path.getUnvalidatedSince(now))
	}
	for _, path := range s.closingPaths {
		addPath(path.id, path.unvalidatedSince)
	}
	report.UnlistedAge = wire.NewAge(now.Sub(unlistedSince))
	return report
}

// applyPathReport applies the report of the peer's newest acknowledgment.
func (s *Session) applyPathReport(now machine.Time, report *wire.PathReport) {
	peer := &s.peer
	peer.unlistedSince = peer.ackSentAt.Add(-report.UnlistedAge.GetDuration())
	if len(report.Listed) == 0 && !peer.needsPathScan {
		return
	}
	peer.needsPathScan = len(report.Listed) > 0
	for _, entry := range report.Listed {
		s.markBusy(entry.Path)
	}
	for path := range s.iteratePaths(s.getExpirablePaths(now)) {
		s.applyPathAge(now, path, report)
		s.unmarkIfIdle(path)
	}
	s.resumeTransmission(now)
}

func (s *Session) applyPathAge(now machine.Time, path *Path, report *wire.PathReport) {
	index := slices.IndexFunc(report.Listed, func(entry wire.PathAge) bool { return entry.Path == path.getShortID() })
	if path.isListedByPeer = index >= 0; index >= 0 {
		path.lease.peerSince, s.peer.needsPathScan = max(path.lease.peerSince, s.peer.ackSentAt.Add(-report.Listed[index].Age.GetDuration())), true
		// The packet may have arrived, and only its acknowledgment was lost.
		path.received.requestReport()
		s.markBusy(path.getShortID())
	}
	s.checkLease(now, path)
}

// addClosingPath keeps path in the path reports until the peer confirms its end.
func (s *Session) addClosingPath(now machine.Time, path *Path, record *PathRecord) {
	since := path.getUnvalidatedSince(now)
	if since >= now || s.unconfirmedMessageCount >= maxMessageCount || len(s.closingPaths) >= MaxPathCount || s.closeReason != wire.ReasonNone {
		s.releaseRecord(record)
		return
	}
	if s.closingPaths = append(s.closingPaths, closingPath{path.ID, since, record}); record != nil {
		record.isClosing = true
	}
}

func (s *Session) removeClosingPath(id wire.PathID) {
	s.closingPaths = slices.DeleteFunc(s.closingPaths, func(path closingPath) bool {
		if path.id == id {
			s.releaseRecord(path.record)
		}
		return path.id == id
	})
}
