package transport

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// This file bounds the traffic into a relay that drops packets, whether or not a verdict on it
// is reached or delivered. A packet is unproven until a later one of at least its size is
// confirmed on the same path. docs/guarantees.md derives the bound from these constants.
const (
	// unprovenNoticeAge is the age of an unproven packet from which acknowledgments tell the peer to avoid its path.
	unprovenNoticeAge = 3 * time.Second
	// maxUnprovenAge is the age from which both ends restrict the path to its ProbeBudget.
	maxUnprovenAge = 6 * time.Second
	// dataLease is the age of the peer's newest acknowledgment up to which data may be sent.
	dataLease = 5 * time.Second

	// A restricted path gets large probes only while it confirms small ones,
	// so a relay drops one kind or the other. Each kind stays below 150 bytes/s,
	// and large probes do so even if one is delayed by dataLease and the next is not.
	largeProbeInterval           = refillDuration + dataLease
	smallPacketRate    wire.Rate = 100
	smallPacketBurst             = 2 * time.Second
	// silentProbeInterval separates a gateway's probes on a restricted path on which
	// nothing arrives, because the relay may be dropping the sender's small packets too.
	silentProbeInterval = 4 * time.Second

	// Between these ages of a doubt, a large probe could arrive after the promised
	// 15 s and before the allowance has refilled from the peer's last data.
	minRefillAge = 12 * time.Second
	maxRefillAge = maxUnprovenAge + largeProbeInterval
	// allowanceRate is the traffic that a dropping relay may get after those 15 s.
	allowanceRate wire.Rate = 150
	// refillDuration is the time in which allowanceRate pays for a large probe.
	refillDuration = 8500 * time.Millisecond
	// maxDelayVariation is the assumed difference between the delays of two packets on their way to a relay.
	maxDelayVariation = 3 * time.Second
)

// pathBudget limits the traffic of restricted paths through one relay.
type pathBudget struct {
	largeProbeAt machine.Time
	// smallPaidAt is when smallPacketRate has paid for all small packets so far.
	smallPaidAt machine.Time
	// lostSince is the send time of the oldest unproven packet with which a path ended, or zero.
	// refilledAt is when the allowance has refilled from that path's data and later handshakes.
	lostSince, refilledAt machine.Time
	pathCount             int
}

// ProbeBudget is a sender's pathBudget, which also covers handshakes. The zero value is that of an unused relay.
type ProbeBudget struct {
	pathBudget
	// handshakeSentAt is the send time of the oldest handshake that no path has taken over, or zero.
	handshakeSentAt machine.Time
	// handshakePaidAt is when smallPacketRate has paid for the last handshake.
	handshakePaidAt machine.Time
	handshakeSize   int32
	isUsed          bool
}

// NewExpiredProbeBudget returns a budget that is at least as restrictive as an expired one with the given result of IsUnproven.
func NewExpiredProbeBudget(now machine.Time, isUnproven bool) *ProbeBudget {
	if isUnproven {
		return &ProbeBudget{isUsed: true, pathBudget: pathBudget{lostSince: now.Add(-maxRefillAge)}}
	}
	return &ProbeBudget{isUsed: true}
}

// IsExpired reports whether the budget has no path, and none of its times can delay a packet.
func (b *ProbeBudget) IsExpired(now machine.Time) bool {
	return b.pathCount == 0 && now.Sub(max(b.largeProbeAt, b.smallPaidAt, b.lostSince, b.refilledAt, b.handshakeSentAt, b.handshakePaidAt)) >= maxRefillAge
}

// IsUnproven reports whether an ended path or a handshake left an unproven packet.
func (b *ProbeBudget) IsUnproven() bool { return b.lostSince != 0 || b.handshakeSentAt != 0 }

// TakeHandshake reports whether the relay may get a handshake request now. No
// acknowledgment covers the request, so it becomes an unproven packet of the relay's next path.
func (b *ProbeBudget) TakeHandshake(now machine.Time, datagramSize int) bool {
	size := datagramSize + wire.IPOverhead
	if b.lostSince != 0 {
		if now < b.handshakePaidAt && now.Sub(b.lostSince) >= minRefillAge {
			return false
		}
		b.handshakePaidAt, b.refilledAt = now.Add(smallPacketRate.GetDuration(size)), b.refilledAt.Add(allowanceRate.GetDuration(size))
	}
	b.handshakeSentAt, b.handshakeSize = cmp.Or(b.handshakeSentAt, now), int32(size)
	return true
}

// recordEnd passes the doubts of a removed path, at either end, to the relay's later paths.
func (p *Path) recordEnd() {
	budget, largeSince := p.budget, machine.Never
	budget.pathCount--
	if p.doubt.size > smallPacketSize && !p.isOnProbation {
		largeSince = p.doubt.since
	}
	if p.doubt.isLargeAtPeer {
		largeSince = min(largeSince, p.doubt.peerSince)
	}
	if largeSince != machine.Never {
		budget.refilledAt = max(budget.refilledAt, largeSince.Add(maxRefillAge))
	}
	if since := min(largeSince, p.getUnprovenSince()); since != machine.Never {
		budget.lostSince = cmp.Or(budget.lostSince, since)
	}
}

// closingPath is a path that ended with an unproven packet, and whose end the peer has not confirmed.
type closingPath struct {
	id            wire.PathID
	unprovenSince machine.Time
}

// getUnprovenSince returns the send time of the oldest unproven packet, or machine.Never.
func (p *Path) getUnprovenSince() machine.Time {
	switch {
	case p.state == pathHealthy:
		return cmp.Or(p.untrackedSince, machine.Never)
	default:
		return min(cmp.Or(p.untrackedSince, machine.Never), p.getPendingSince())
	}
}

// getPendingSince is getUnprovenSince for the packets that make a healthy path suspect by the age of maxUnprovenAge.
func (p *Path) getPendingSince() machine.Time {
	since := machine.Never
	if !p.outstanding.IsEmpty() {
		since = p.getOldest().sendTime
	}
	if p.doubt.size > 0 {
		since = min(since, p.doubt.since)
	}
	if p.losses.size > 0 {
		since = min(since, p.losses.since)
	}
	return since
}

func (p *Path) isRestricted(now machine.Time) bool {
	limit := now.Add(-maxUnprovenAge)
	return p.getUnprovenSince() <= limit || p.isUnprovenAtPeer && p.doubt.peerSince <= limit
}

// isLimitedToSmall reports whether large probes, of either end, may use all of the relay's allowance.
// That begins earlier in an outage, because any larger packet would postpone the probe that follows it.
func (s *Session) isLimitedToSmall(now machine.Time, path *Path) bool {
	return (path.doubt.size > smallPacketSize || path.doubt.isLargeAtPeer) && (s.outageSince != 0 || path.isRestricted(now))
}

// getSmallPacketTime returns when a small probe or an acknowledgment may next use the path.
func (p *Path) getSmallPacketTime(now machine.Time) machine.Time {
	if !p.isRestricted(now) {
		return now
	}
	return p.budget.smallPaidAt.Add(-smallPacketBurst)
}

// getRefillTime returns from when the relay's allowance covers a large probe. That depends on the
// last large packets of both ends, which are known once the peer can no longer be sending data.
func (s *Session) getRefillTime(path *Path) machine.Time {
	latest := path.doubt.since.Add(maxRefillAge)
	if s.getPeerReportTime(path).Sub(path.doubt.since) < maxUnprovenAge+dataLease {
		return latest
	}
	if path.doubt.isLargeAtPeer {
		return min(max(path.refilledAt, path.doubt.peerRefilledAt), latest)
	}
	return min(path.refilledAt, latest)
}

// getPeerReportTime returns the send time of the peer's newest acknowledgment that could have had a notice on path.
func (s *Session) getPeerReportTime(path *Path) machine.Time {
	return max(s.peer.ackSentAt, path.doubt.partialAckSentAt)
}

// isSilentAtGateway reports whether path is restricted and none of the sender's recent packets arrived on it.
func (s *Session) isSilentAtGateway(now machine.Time, path *Path) bool {
	return s.isGateway() && path.isRestricted(now) && now.Sub(path.received.highestAt) >= unprovenNoticeAge
}

func (p *Path) chargeSmallPacket(now machine.Time, packet []byte) {
	if p.isRestricted(now) {
		p.budget.smallPaidAt = max(p.budget.smallPaidAt, now).Add(smallPacketRate.GetDuration(int(getLinkSize(packet))))
	}
}

// refundLargeProbe applies once both directions have confirmed their probes, which the relay therefore did not drop.
func (p *Path) refundLargeProbe() {
	if p.state == pathHealthy && !p.isUnprovenAtPeer {
		p.budget.largeProbeAt, p.budget.lostSince, p.budget.refilledAt = 0, 0, 0
	}
}

// isClearedByPeer reports whether the peer has recently sent an acknowledgment without a notice on path.
func (s *Session) isClearedByPeer(now machine.Time, path *Path) bool {
	return !path.isUnprovenAtPeer && s.hasDataLease(now)
}

func (s *Session) hasDataLease(now machine.Time) bool {
	return now.Sub(max(s.peer.ackSentAt, s.createdAt)) < dataLease
}

func (p *Path) appendNotice(now machine.Time, notices []wire.Notice) []wire.Notice {
	since := p.getUnprovenSince()
	if pendingSince := p.getPendingSince(); pendingSince <= now.Add(-maxUnprovenAge) {
		// After a pause, echoes precede the overdue timer that makes the path suspect.
		since = min(since, pendingSince)
	}
	if since > now.Add(-unprovenNoticeAge) {
		return notices
	}
	notice := wire.Notice{Kind: wire.NoticePathUnproven, Age: now.Sub(since), Subject: uint64(p.ID)}
	if p.doubt.size > smallPacketSize {
		notice.Value = 1 + uint64(max(p.refilledAt.Sub(now)+wire.RefillDelayUnit-1, 0)/wire.RefillDelayUnit)
	}
	return append(notices, notice)
}

func (s *Session) appendPathNotices(now machine.Time, notices []wire.Notice) []wire.Notice {
	limit, isTimerDue := now.Add(-unprovenNoticeAge), now >= min(s.pathTimerAt, s.lossRecheckAt)
	for _, path := range s.paths {
		if isTimerDue || path.state != pathHealthy || path.untrackedSince != 0 {
			notices = path.appendNotice(now, notices)
		}
	}
	for _, path := range s.closingPaths {
		if path.unprovenSince <= limit {
			notices = append(notices, wire.Notice{Kind: wire.NoticePathUnproven, Age: now.Sub(path.unprovenSince), Subject: uint64(path.id)})
		}
	}
	return notices
}

// applyPathNotices replaces the set of paths that are unproven at the peer by those in its newest acknowledgment.
func (s *Session) applyPathNotices(now machine.Time, notices []wire.Notice) {
	if len(notices) == 0 && !s.peer.hasUnprovenPath {
		return
	}
	s.peer.hasUnprovenPath = false
	for _, path := range s.paths {
		s.applyPathNotice(now, s.peer.ackSentAt, path, notices)
	}
}

// applyPathNotice applies the notice on path, or its absence, in an acknowledgment sent at sentAt.
func (s *Session) applyPathNotice(now, sentAt machine.Time, path *Path, notices []wire.Notice) {
	index := slices.IndexFunc(notices, func(notice wire.Notice) bool {
		return notice.Kind == wire.NoticePathUnproven && notice.Subject == uint64(path.ID)
	})
	switch {
	case index >= 0:
		s.markUnprovenAtPeer(now, sentAt, path, notices[index])
	case path.isUnprovenAtPeer:
		path.isUnprovenAtPeer, path.doubt.isLargeAtPeer = false, false
		path.refundLargeProbe()
		s.resumeTransmission(now)
		if path.doubt.isSmallConfirmed && path.doubt.probeCount == 0 {
			s.scheduleProbe(path, now)
		}
	}
}

func (s *Session) markUnprovenAtPeer(now, sentAt machine.Time, path *Path, notice wire.Notice) {
	if received := &path.received; received.rangeCount > 0 && (!path.isUnprovenAtPeer || notice.Value != 0) {
		// The packet may have arrived, and only its report was lost.
		received.reportCount = max(received.reportCount, 1)
	}
	s.peer.hasUnprovenPath, path.isUnprovenAtPeer = true, true
	path.doubt.peerSince, path.doubt.isLargeAtPeer = sentAt.Add(-notice.Age), notice.Value != 0
	path.doubt.peerRefilledAt = now.Add(time.Duration(min(notice.Value-1, math.MaxUint8)) * wire.RefillDelayUnit)
	if !s.isGateway() && notice.Value != 0 && notice.Age >= maxUnprovenAge && path.getUnprovenSince() > now.Add(-unprovenNoticeAge) {
		// The gateway may be sending a large probe now, and only the sender's budget outlives the path.
		path.budget.largeProbeAt = now.Add(largeProbeInterval)
	}
}

// addClosingPath keeps the notice on path until the peer confirms the path's end.
func (s *Session) addClosingPath(path *Path) {
	if since := path.getUnprovenSince(); since != machine.Never && s.unconfirmedMessageCount < maxMessageCount && len(s.closingPaths) < MaxPathCount {
		s.closingPaths = append(s.closingPaths, closingPath{path.ID, since})
	}
}

func (s *Session) removeClosingPath(id wire.PathID) {
	s.closingPaths = slices.DeleteFunc(s.closingPaths, func(path closingPath) bool { return path.id == id })
}
