package gateway

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

const (
	// drainIdleDuration is how long a gateway whose users have no other cell must have had no flow before it exits.
	drainIdleDuration = 3 * time.Second
	// maxMoveSilence exceeds activeTimeout, which a sender without flows can reach at a round trip of 3 s.
	maxMoveSilence = 2 * activeTimeout
)

// drainState holds the last observation of a flow during a drain.
type drainState struct {
	flowSeenAt      machine.Time
	openedFlowCount uint64
}

// StartDrain refuses new sessions, and asks senders to open new flows elsewhere.
func (g *Gateway) StartDrain(now machine.Time) {
	g.isDraining.Store(true)
	g.drain = drainState{now, g.GetStatus().Transport.OpenedFlows}
	g.registry.StartDrain(now)
}

// StopDrain reverses StartDrain. Senders that know of the drain still prefer another gateway until their session ends.
func (g *Gateway) StopDrain() {
	g.isDraining.Store(false)
	g.registry.StopDrain()
}

// IsDrained reports whether no flow is open or inherited, and every user who can move has done so. Poll it after StartDrain.
// A sender opens flows here until its next gateway delivers, which takes about ten round trips.
func (g *Gateway) IsDrained(now machine.Time) bool {
	hasInheritedFlows, status := g.countInheritedFlows() > 0, g.GetStatus()
	if hasInheritedFlows || status.FlowCount > 0 || status.Transport.OpenedFlows != g.drain.openedFlowCount {
		g.drain = drainState{now, status.Transport.OpenedFlows}
		return false
	}
	return status.SessionCount == 0 || !status.hasMovingUser && now.Sub(g.drain.flowSeenAt) >= drainIdleDuration
}

// isMoving reports whether the sender has yet to leave this draining gateway for another one.
func (s *session) isMoving(silence time.Duration) bool {
	return s.knowsOfDrain && silence < maxMoveSilence && s.placement.isPrimary && s.shard.gateway.registry.Redirector.HasOtherCell(&s.placement.user)
}
