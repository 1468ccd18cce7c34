package transport

import "lirra.example/lirra/internal/machine"

// isProbeQueued reports whether path's last probe is likely to be in a queue that older packets are still leaving.
// It needs only one late round trip, because the probes of all paths would be repeated before a second one arrives.
func (s *Session) isProbeQueued(now machine.Time, path *Path) bool {
	common, monitor := &s.rate.commonRTT, &s.monitor
	return path.hasProbeInFlight() && monitor.confirmedSendTime < path.probes.lastAt && common.latest > common.base.Get()+minCommonQueue &&
		now.Sub(monitor.confirmedAt) < min(outageTimeout+2*common.latest, maxResendBackoff)
}
