package transport

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

// maxReorderDelay is the longest time by which a packet is assumed to overtake another on its path.
const maxReorderDelay = 5 * time.Second

// recentLosses outlives a doubt. The packet that resolved the doubt may have overtaken a lost one, and passed
// before the relay began to drop. Only a packet that was sent maxReorderDelay after the lost one rules that out.
type recentLosses struct {
	// since is the earliest time at which the relay may have begun to drop.
	since machine.Time
	// newestSentAt is the send time of the newest lost packet.
	newestSentAt machine.Time
	// size is that of the largest lost packet, or zero if there is none.
	size int32
}

// recordLoss accounts for packet, which may stand for several packets that were sent up to newestSentAt.
func (s *Session) recordLoss(path *Path, packet *sentPacket, newestSentAt machine.Time) {
	losses := &path.losses
	if losses.size == 0 {
		losses.since = packet.sendTime
	}
	losses.size, losses.newestSentAt = max(losses.size, packet.size), max(losses.newestSentAt, newestSentAt)
	s.lossRecheckAt = min(s.lossRecheckAt, losses.since.Add(maxReorderDelay))
}

func (s *Session) resolveLosses(path *Path, confirmed *sentPacket) {
	switch losses := &path.losses; {
	case losses.size == 0 || confirmed.size < losses.size:
	case confirmed.sendTime.Sub(losses.newestSentAt) >= maxReorderDelay:
		losses.size = 0
	default:
		losses.since = max(losses.since, confirmed.sendTime)
		s.lossRecheckAt = min(s.lossRecheckAt, losses.since.Add(maxReorderDelay))
	}
}

// recheckLosses probes each path whose other packets have not resolved its recentLosses.
func (s *Session) recheckLosses(now machine.Time) {
	s.lossRecheckAt = machine.Never
	for _, path := range s.paths {
		losses := &path.losses
		switch probeAt, deadline := losses.since.Add(maxReorderDelay), losses.since.Add(maxUnprovenAge); {
		case losses.size == 0 || path.preference.IsTrusted():
			losses.size = 0
		case now < probeAt:
			s.lossRecheckAt = min(s.lossRecheckAt, probeAt)
		case now < deadline:
			s.lossRecheckAt = min(s.lossRecheckAt, deadline)
			if path.state == pathHealthy && path.doubt.lastProbeAt < probeAt && s.isClearedByPeer(now, path) {
				s.sendProbe(now, path, s.buildProbe(now, path, losses.size))
			}
		default:
			path.doubt.add(&sentPacket{transmission: transmission{sendTime: losses.since}, size: losses.size})
			if path.state == pathHealthy {
				s.suspectPath(now, path)
			}
		}
	}
}
