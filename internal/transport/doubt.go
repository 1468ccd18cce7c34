package transport

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// A relay that drops a third of the packets renews its lease with the others, and a user with little traffic sends too
// few for a verdict. Each end therefore keeps a congestion.Doubt of the losses in both directions, which ranks the path
// behind the others and fails none. A long transfer still uses it when the others are full, and so reaches a verdict.

// doubtProbeInterval keeps a small probe and its echo at about half of allowanceRate.
const doubtProbeInterval = 4 * time.Second

func (p *Path) isInDoubt() bool { return p.window.Doubt.Level > 0 }

// raiseDoubt counts one run of lost packets on path, of this end if isOwn is set. If most paths are in doubt, their loss is shared, and all lose a level.
func (s *Session) raiseDoubt(now machine.Time, path *Path, isOwn bool) {
	if !path.rtt.Measured || s.monitor.outageSince != 0 || s.monitor.isRecovering(now) {
		return // The packets may have preceded the attachment, or met the outage.
	}
	if path.window.Doubt.RecordLoss(isOwn); 2*s.countPaths((*Path).isInDoubt) > len(s.paths) {
		for _, other := range s.paths {
			other.window.Doubt.ExcuseLoss()
		}
	}
}

// recordPeerOutcome counts the arrival of the peer's packet number with tag, and a gap before it as a loss.
func (s *Session) recordPeerOutcome(now machine.Time, path *Path, number wire.PacketNumber, tag wire.PacketTag) {
	received := &path.received
	switch highest := received.ranges[0].Last; {
	case number <= highest:
		return
	case number == highest+1 || number == highest+2 && received.maySkipNext:
		path.window.Doubt.RecordDeliveries(1, false)
	default:
		s.raiseDoubt(now, path, false)
	}
	received.maySkipNext = tag%skipInterval == 0
}

// RecordEviction starts the relay's next path in doubt, unless the relay was only absent and had lost nothing before.
func (b *RelayBudget) RecordEviction(wasAbsent bool) {
	if !wasAbsent || b.doubt.Level > 0 {
		b.doubt.RecordEviction()
	}
}

// withholdsLargeProbes reports whether path keeps losing packets, and the session can do without it. Large probes would
// exceed allowanceRate, so its lease expires after one recheck, and is renewed once small probes have ended the doubt.
func (t *pathTable) withholdsLargeProbes(path *Path) bool {
	return path.window.Doubt.Level > 1 && 2*t.countPaths(func(other *Path) bool { return other.IsHealthy() && !other.isInDoubt() }) >= len(t.paths)
}

func (t *pathTable) countPaths(matches func(*Path) bool) (count int) {
	for _, path := range t.paths {
		if matches(path) {
			count++
		}
	}
	return count
}
