package transport

import (
	"cmp"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// This file is a sender's end of a gateway's restart (docs/gateway-restarts.md), and holder.go the gateway's.
// To the session a restart is a change of keys, and the loss of all packets in flight. Paths and leases continue.

// restartGrace is the silence that a restart explains, in addition to two congested round trips.
// All the cell's users wait at once, so a search for other relays or gateways would only delay them.
const restartGrace = 3500 * time.Millisecond

// ExpectRestart follows a wire.MessageRestart.
func (s *SenderSession) ExpectRestart(now machine.Time) {
	s.monitor.restartUntil = now.Add(restartGrace + 2*s.GetCongestedRTT(now))
}

// AwaitsRestart reports whether a restart of the gateway explains the lack of answers.
func (s *Session) AwaitsRestart(now machine.Time) bool { return now < s.monitor.restartUntil }

// postponesOutage is AwaitsRestart while the flows would still survive an outage of the sender's own link, whose detection takes seconds.
func (s *Session) postponesOutage(now machine.Time) bool {
	return s.AwaitsRestart(now) && (s.flows.Len() == 0 || now.Sub(s.role.getWaitStart(now)) < watermarkRefreshAge-outageTimeout || !s.role.(*SenderSession).canTestLink())
}

func (s flowSession) GetRecoveryEnd(now machine.Time) machine.Time {
	l := &s.role.(*SenderSession).liveness
	if l.state == sessionLinkDown {
		return now.Add(linkReturnDelay)
	}
	return min(max(l.linkReturnAt, l.resumedAt).Add(recoveryDelay), l.getTimerStart().Add(flows.WatermarkTimeout))
}

// HandleRestart continues the session with the gateway's next process. The keys must never have been used.
func (s *SenderSession) HandleRestart(now machine.Time, sendKey, receiveKey Secret) {
	if s.applyLastPause(now); s.closeReason != wire.ReasonNone {
		return
	}
	s.eraseKeys()
	s.SendKey, s.ReceiveKey = sendKey, receiveKey
	// The process has its own clock, and has requested nothing.
	s.createdAt, s.peer.ackSentAt, s.acks, s.progress.reports = now, 0, ackSchedule{dueAt: machine.Never}, nil
	s.ExpectRestart(now)
	s.recordConfirmation(now)
	s.monitor.outageEndedAt = now
	s.rate.sampler.Restart()
	for _, path := range s.paths {
		s.restartPath(now, path)
	}
	for _, path := range s.paths {
		if path.state == pathRestricted && s.HasHealthyPath() {
			s.restartProbes(path.probes.nextAt, path) // A probe and an echo per restart could exceed the relay's allowance.
		} else {
			s.restartProbes(now, path)
		}
	}
	s.advanceRole(now) // The flows' deadlines must exclude an outage of the sender's link, which has just ended.
	s.flows.ResumeFlows(now)
	s.requestPoll(now)
}

// restartPath begins the path's packet numbers again. Its unconfirmed packets stay unvalidated, but count against no relay.
func (s *SenderSession) restartPath(now machine.Time, path *Path) {
	loss := path.lease.loss
	isOnlyInterrupted := path.state == pathSuspect && !loss.needsProbe && path.trackedSince >= s.monitor.confirmedSendTime
	if size := path.getUnconfirmedSize(); size > 0 {
		loss.add(min(cmp.Or(path.trackedSince, now), cmp.Or(path.untrackedSince, now)), 0, size)
	}
	for packet := path.getOldest(); packet != nil; packet = packet.next {
		s.loop.credit.add(now, 1)
	}
	s.discardOlderThan(now, path, machine.Never)
	path.lease.loss, path.untrackedSince, path.hasLatePacket = loss, 0, false
	path.nextNumber, path.skippedNumber, path.received = 1, 0, receivedPackets{highestAt: path.received.highestAt}
	if isOnlyInterrupted {
		s.applyPathEvent(now, path, eventConfirmed)
	}
}

// AnnounceRestart tells a gateway's sender to expect a pause.
func (s *Session) AnnounceRestart(now machine.Time) {
	for _, option := range s.rankPaths(now, restartCopyCount) {
		packet := wire.Message{Kind: wire.MessageRestart}.Append(s.beginPacket(option.path))
		s.sendUntracked(now, option.path, s.flows.AppendLastRequests(now, packet, getFrameRoom(congestion.PacketSize)))
	}
}
