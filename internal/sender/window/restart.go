package window

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

// A restart notice shows that the sender's link, address and relays work. All the cell's users get one at once,
// so any search, and any signal that a member does not need, would only delay their handshakes and first probes.
const (
	// restartGrace is the time that a restarted gateway gets to deliver through the current members.
	restartGrace = 3500 * time.Millisecond
	// restoreDuration is the time within which all members have a path again, which keeps their NAT mappings.
	restoreDuration = 8 * time.Second
)

// ExpectRestart precedes SetSession(nil) for a session that ended with wire.ReasonRestarted.
func (w *Window) ExpectRestart(now machine.Time) {
	if !w.isReconnecting() {
		w.reconnect.since = now
	}
	w.reconnect.restartAt, w.reconnect.nextRoundAt, w.cache.lookupAt = now, now.Add(restartGrace), machine.Never
	for _, member := range w.members {
		member.keepaliveAt = member.getLastSendTime() // That time would be lost with the path.
	}
}

// AwaitsRestart reports whether a restart of the gateway explains that no relay delivers yet.
func (w *Window) AwaitsRestart(now machine.Time) bool {
	return w.isReconnecting() && w.followsRestart(now, restartGrace)
}

func (w *Window) followsRestart(now machine.Time, duration time.Duration) bool {
	return w.reconnect.restartAt != 0 && now.Sub(w.reconnect.restartAt) < duration
}

// restorePathsAfterRestart prefers the members that need no full-size probe.
func (w *Window) restorePathsAfterRestart(now machine.Time) {
	limit := restoredPathLimit
	limit.PerSecond = max(limit.PerSecond, float64(len(w.members))/restoreDuration.Seconds())
	for _, needsLargeProbe := range [...]bool{false, true} {
		for _, member := range w.members {
			if member.isAttached && member.path == nil && w.Relays.getRecord(now, member.candidate.ID).budget.NeedsLargeProbe() == needsLargeProbe &&
				(!w.cache.isSample || w.restoredPaths.Take(now, limit, 1)) {
				w.addPath(now, member)
			}
		}
	}
}
