package gateway

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

// A sender opens flows at a draining gateway until its next one delivers. That takes minMoveDuration
// plus moveRoundTripCount round trips: the redirect, a lookup, an attach and a handshake.
const (
	minMoveDuration    = 3 * time.Second
	moveRoundTripCount = 10
)

// drainState holds the last observation of a flow during a drain.
type drainState struct {
	flowSeenAt      machine.Time
	openedFlowCount uint64
}

// StartDrain refuses new sessions and asks senders to open new flows elsewhere.
func (g *Gateway) StartDrain(now machine.Time) {
	g.isDraining.Store(true)
	g.drain = drainState{now, g.GetStatus().Transport.OpenedFlows}
	g.registry.StartDrain(now)
}

// IsDrained reports whether no flow is open, and the remaining senders have had time to move. Poll it after StartDrain.
func (g *Gateway) IsDrained(now machine.Time) bool {
	status := g.GetStatus()
	if status.FlowCount > 0 || status.Transport.OpenedFlows != g.drain.openedFlowCount {
		g.drain = drainState{now, status.Transport.OpenedFlows}
		return false
	}
	return status.SessionCount == 0 || now.Sub(g.drain.flowSeenAt) >= minMoveDuration+moveRoundTripCount*status.maxRTT
}
