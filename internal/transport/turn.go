package transport

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

// Under a gateway's wire.RateLimit, each end of a session sends in turns. All that is pending leaves together, so the packets
// are few and full, and one acknowledgment answers them. See docs/gateway-rate.md.
const (
	// minTurnShare is the part of the limit's interval that even a turn of one packet costs.
	minTurnShare = 1.0 / 3
	// An end that has sent little may take savedTurnCount turns at savedTurnSpeedup times the limit, so that short messages pass bulk data.
	savedTurnCount, savedTurnSpeedup = 3, 8
	// revalidationCost is the number of packets of the limit between two revalidations. They take several packets each and carry no data.
	revalidationCost = 64
	// Above maxDominantRate packets per second, most users' own links may be causing the delay that keeps the limit in force.
	maxDominantRate = 50
	// A session's delay and loss are its own beyond twice those of the limit plus ownDelayMargin and ownLossMargin.
	ownDelayMargin, ownLossMargin = minCommonQueue / 3, 0.2
)

// turnState times one end's turns.
type turnState struct {
	// limit applies now. peerLimit is that of the peer's last acknowledgment: the gateway's newest, or the one that the sender knows.
	limit, peerLimit wire.RateLimit
	// The next turn starts at nextAt. The turns so far have used the limit until paidUntil.
	nextAt, paidUntil, revalidateAt machine.Time
	// room is the number of packets that the current turn may still send.
	room int
	// hasProbed is set if the current turn has sent a probe without data.
	hasProbed bool
	// isAnnounced is set once a gateway has scheduled an acknowledgment for the start of the limit.
	isAnnounced bool
	vote        congestion.Vote
}

// HasBottleneck reports whether the gateway limits the session for a queue that all its paths share. Other relays would not avoid it.
func (s *Session) HasBottleneck() bool { return s.rate.turn.limit.PacketCount > 0 }

// updateLimit runs before anything reads the limit.
func (s *Session) updateLimit(now machine.Time) {
	if turn := &s.rate.turn; s.traits.measuresLoop {
		turn.limit = s.Resources.Bottleneck.GetLimit(now, &turn.vote)
	} else {
		turn.limit = turn.peerLimit
	}
}

// isCongestionShared reports whether the gateway's bottleneck, and not the user's link, explains a common delay and an overflow.
func (s *Session) isCongestionShared(delay time.Duration, loss float64) bool {
	limit := s.rate.turn.limit
	isDominant := limit.Interval*maxDominantRate > time.Duration(limit.PacketCount)*time.Second || limit.Delay > minCommonQueue
	if lateness := s.Resources.Bottleneck.GetLateness(); s.HasBottleneck() && lateness > congestion.ExcessThreshold {
		isDominant, limit.Delay = true, max(limit.Delay, lateness)
	}
	// Loss without a shared queue may be that of the turns themselves, in a short queue of the user's link.
	return isDominant && limit.Delay >= congestion.ExcessThreshold && delay <= 2*limit.Delay+ownDelayMargin && loss <= 2*limit.Loss+ownLossMargin
}

// getTurnDelay returns the time by which the limit and its bottleneck may delay a confirmation.
func (s *Session) getTurnDelay() time.Duration {
	return s.rate.turn.peerLimit.Interval + s.rate.turn.limit.Delay
}

// getTurnAckDelay lets an acknowledgment cover the peer's whole turn, once the peer expects that.
func (s *Session) getTurnAckDelay() time.Duration {
	return min(s.rate.turn.limit.Interval, s.rate.turn.peerLimit.Interval) / 2
}

// getTransmitDeadline returns when transmit has work.
func (s *Session) getTransmitDeadline() machine.Time {
	if s.rate.turn.room > 0 {
		return min(s.getTurnDeadline(), s.transmitAt)
	}
	return s.getTurnDeadline()
}

func (s *Session) getTurnDeadline() machine.Time {
	return max(min(s.getControlDeadline(), s.transmitAt), s.rate.turn.nextAt)
}

// transmit sends all packets but replies.
func (s *Session) transmit(now machine.Time) {
	switch turn := &s.rate.turn; {
	case !s.HasBottleneck():
		turn.nextAt, turn.paidUntil, turn.room, turn.hasProbed, turn.isAnnounced = 0, now, maxAdvancePackets, false, false
		s.transmitPoll(now) // The data may fill the link's queue, and other control frames can share its packets.
		s.transmitRest(now)
	case turn.peerLimit.PacketCount == 0 && !turn.isAnnounced && s.acks.dueAt == machine.Never && s.acks.lastReceivePath != nil:
		// Behind a growing queue, the answer to an idle sender's next poll would come long after that has begun to search for relays.
		turn.isAnnounced, s.acks.dueAt = true, now.Add(s.drawJitter(minPollInterval))
	case now >= s.getTurnDeadline():
		s.takeTurn(now)
	case now >= s.getTransmitDeadline():
		s.transmitData(now)
	}
}

func (s *Session) transmitRest(now machine.Time) {
	if now >= s.transmitAt {
		s.transmitData(now)
	}
	s.transmitControl(now)
}

// takeTurn starts with a control packet, which data fills. A gateway sends only that until its sender knows of the limit.
func (s *Session) takeTurn(now machine.Time) {
	turn := &s.rate.turn
	limit, room := turn.limit, turn.limit.PacketCount
	if turn.peerLimit.PacketCount == 0 {
		room, limit.Interval = 1, max(limit.Interval, minPollInterval)
	}
	if s.acks.lastReceivePath != nil && (s.acks.dueAt != machine.Never || s.traits.measuresLoop && (turn.peerLimit.PacketCount == 0 || s.scheduler.backloggedSince != 0)) {
		s.acks.dueAt = now
	}
	if turn.room, turn.hasProbed = room, false; s.loop.pollAt < now.Add(limit.Interval/2) {
		s.requestPoll(now)
	}
	s.transmitPoll(now)
	s.transmitControl(now)
	if s.transmitRest(now); turn.room == room {
		return
	}
	// The jitter separates the sessions that a sudden bottleneck has synchronized.
	s.updateLimit(now)
	cost := time.Duration(min(max(float64(room-turn.room)/float64(limit.PacketCount), minTurnShare), 1) * (0.75 + s.Random.Float64()/2) * float64(max(turn.limit.Interval, limit.Interval)))
	turn.paidUntil = max(turn.paidUntil, now.Add(-min(savedTurnCount, time.Duration(limit.PacketCount/2))*limit.Interval)).Add(cost)
	turn.nextAt = max(turn.paidUntil, now.Add(cost/savedTurnSpeedup+wire.TickDuration))
	// The pacers admit only short bursts, so data may use the rest of minTurnShare before the next turn.
	turn.room += int(minTurnShare*float64(room)) - room
}

// chargeTurn counts a packet that leaves now.
func (s *Session) chargeTurn(now machine.Time) {
	s.rate.turn.room--
	s.Resources.Bottleneck.Charge(now)
}

// postponesRevalidation reports whether the limit leaves path restricted for now.
func (s *Session) postponesRevalidation(now machine.Time, path *Path) bool {
	return path.state == pathRestricted && s.HasBottleneck() && now < s.rate.turn.revalidateAt && s.HasHealthyPath()
}

func (t *turnState) chargeRevalidation(now machine.Time) {
	t.revalidateAt = now.Add(t.limit.Interval * revalidationCost / time.Duration(max(t.limit.PacketCount, 1)))
}

// getVote returns the session's vote of the current round. A sender's is never counted.
func (s *Session) getVote() *congestion.Vote {
	vote, bottleneck := &s.rate.turn.vote, &s.Resources.Bottleneck
	if s.traits.measuresLoop && !bottleneck.IsOpen(vote) {
		bottleneck.OpenVote(vote, s.Acceptor.GetUserID())
	}
	return vote
}

// voteOutcome follows the acknowledgment that resolves packet. The loss of an outage, or of the probes of a path that has failed, starts no rate.
func (s *Session) voteOutcome(path *Path, packet *sentPacket, isConfirmed bool) {
	vote, monitor := s.getVote(), &s.monitor
	if vote.AddOutcome(isConfirmed, packet.flow != nil && !packet.isPoll); isConfirmed || (packet.isLate || path.state == pathActive) && monitor.outageSince == 0 && packet.sendTime > monitor.outageEndedAt {
		vote.AddResolvedPacket(isConfirmed, packet.isLate)
	}
}
