package transport

import (
	"time"

	"lirra.example/lirra/internal/congestion"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// smallPacketSize is the size up to which all packets count as equally likely to pass.
	smallPacketSize = 160
	// probeRoundCount rounds, probeInterval apart, precede a path's failure.
	probeRoundCount     = 4
	probeInterval       = 450 * time.Millisecond
	minVerdictDelay     = 800 * time.Millisecond
	outageProbeInterval = 700 * time.Millisecond
	maxProbationProbes  = 2
	// In an outage the probes of all paths together are about this far apart.
	minOutageProbeSpacing = 150 * time.Millisecond
	maxOutageProbeSpacing = time.Second
	// maxDoubtAge is the age beyond which a doubt, which an outage prolonged, gets large probes only within lateProbeLimit.
	maxDoubtAge = 12 * time.Second
	// probeRetention bounds how long an unconfirmed packet of a probed path is remembered.
	probeRetention = 8 * time.Second
)

var lateProbeLimit = machine.RateLimit{PerSecond: 0.05, Burst: 1}

func (s *Session) scheduleProbe(path *Path, deadline machine.Time) {
	if path.state == pathHealthy {
		return
	}
	path.doubt.probeAt = deadline
	s.pathTimerAt = min(s.pathTimerAt, deadline)
}

func (s *Session) restartProbes(now machine.Time, path *Path) {
	path.doubt.probeCount = 0
	s.scheduleProbe(path, now)
}

// ProbePath probes a doubtful path now, because the cause of its failure has passed.
func (s *Session) ProbePath(now machine.Time, path *Path) { s.restartProbes(now, path) }

func (s *Session) startProbation(now machine.Time, path *Path) {
	path.isOnProbation, path.doubt.size = true, congestion.PacketSize
	s.restartProbes(now, path)
}

// isRecovering reports whether a recent outage, and not a relay, may explain a failure.
func (s *Session) isRecovering(now machine.Time) bool {
	return now.Sub(s.outageEndedAt) < probeRetention
}

func (s *Session) needsLargeProbe(path *Path) bool {
	return path.doubt.size > smallPacketSize && s.outageSince == 0
}

// probePath sends the next round of probes, or reports the path's failure after the last one.
func (s *Session) probePath(now machine.Time, path *Path) {
	s.discardOlderThan(now, path, now.Add(-probeRetention))
	for packet := path.oldest; packet != nil && now >= path.getLateTime(packet); packet = packet.next {
		s.resendContent(now, packet)
	}
	round := path.doubt.probeCount
	switch {
	case round < probeRoundCount:
	case s.outageSince == 0:
		path.doubt.probeAt = machine.Never
		if !path.preference.IsTrusted() {
			s.Owner.HandlePathFailed(now, path)
		}
		return
	case s.isGateway() && path.received.highestAt <= path.doubt.lastProbeAt:
		// The sender keeps probing through an outage; its next packet on this path resumes ours.
		path.doubt.probeAt = machine.Never
		return
	}
	// Three large probes stay within 4 KiB, which is all that a blackhole gets to swallow.
	isLarge := s.needsLargeProbe(path) && round != 2
	if path.isOnProbation {
		isLarge = s.needsLargeProbe(path) && s.takeProbationProbe(path)
	} else if isLarge && now.Sub(path.doubt.since) >= maxDoubtAge {
		isLarge = path.doubt.lateProbes.Take(now, lateProbeLimit, 1)
	}
	if !isLarge || round > 0 {
		s.sendProbe(now, path, 0)
	}
	if isLarge {
		s.sendProbe(now, path, int(path.doubt.size))
	}
	s.countProbe(now, path)
}

// takeProbationProbe bounds the large probes that a probation sends into a
// blackhole from both ends together: the sender's follow an answered small probe,
// and the gateway's a large packet from the sender.
func (s *Session) takeProbationProbe(path *Path) bool {
	if path.probationProbeCount == maxProbationProbes || path.receivedBytes == 0 || s.isGateway() && path.receivedBytes < wire.MaxDatagramSize {
		return false
	}
	path.probationProbeCount++
	return true
}

func (s *Session) countProbe(now machine.Time, path *Path) {
	path.doubt.probeCount++
	path.doubt.lastProbeAt = now
	delay := probeInterval
	if s.outageSince != 0 {
		// A long outage may be an overloaded gateway, which more probes would keep overloaded.
		spacing := min(max(now.Sub(s.outageSince)/20, minOutageProbeSpacing), maxOutageProbeSpacing)
		delay = outageProbeInterval + time.Duration(s.Random.Int64N(2*int64(spacing)*int64(len(s.paths))))
	} else if path.doubt.probeCount >= probeRoundCount {
		delay = max(minVerdictDelay, min(path.rtt.Smoothed+2*path.rtt.Deviation, 4*minVerdictDelay))
	} else if s.isRecovering(now) {
		delay += time.Duration(s.Random.Int64N(int64(2 * probeInterval * time.Duration(path.doubt.probeCount))))
	}
	s.scheduleProbe(path, now.Add(delay))
}

// sendProbe sends a probe, padded to size bytes on the link.
func (s *Session) sendProbe(now machine.Time, path *Path, size int) {
	frameType := wire.FrameProbe
	if path.isOnProbation {
		frameType = wire.FrameProbation
	}
	packet := append(s.appendAck(now, s.beginPacket(path), maxUnsealedSize-1, false), byte(frameType))
	if paddedSize := size - wire.IPOverhead - wire.TagSize; paddedSize > len(packet) {
		clear(packet[len(packet):paddedSize])
		packet = packet[:paddedSize]
	}
	s.sendTracked(now, path, packet).isCounted = true
	path.doubt.lastProbeAt = now
}
