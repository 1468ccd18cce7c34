package gateway

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/relaystate"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

// loadLevel says whose new flows a cell refuses.
type loadLevel int32

const (
	loadNormal loadLevel = iota
	// loadSaturated refuses the users who already wait for capacity.
	loadSaturated
	// loadCritical refuses every user.
	loadCritical
)

const (
	// backlogDelay is how long a session's data must wait for the session to count as backlogged.
	backlogDelay = 500 * time.Millisecond
	// The load levels start at these numbers of backlogged sessions per relay.
	saturatedSessionsPerRelay = 0.6
	criticalSessionsPerRelay  = 0.8
	minSaturatedSessionCount  = 16
	// ampleSessionRate is the share at which a backlogged session is served well, however many there are.
	ampleSessionRate = 4 * wire.Mbit
)

func (g *Gateway) getLoadLevel() loadLevel { return loadLevel(g.loadLevel.Load()) }

func (g *Gateway) updateLoadLevel(totals relaystate.Totals) {
	backloggedCount, level := g.GetStatus().backloggedCount, loadNormal
	switch sessionsPerRelay := float64(backloggedCount-minSaturatedSessionCount) / float64(max(totals.RelayCount, 1)); {
	case totals.Load < totals.Capacity/2 || totals.Load > ampleSessionRate*wire.Rate(backloggedCount):
	case sessionsPerRelay > criticalSessionsPerRelay:
		level = loadCritical
	case sessionsPerRelay > saturatedSessionsPerRelay:
		level = loadSaturated
	}
	g.loadLevel.Store(int32(level))
}

func (s *session) isBacklogged(now machine.Time) bool {
	return s.GetBacklogDuration(now) > backlogDelay && s.GetOutageStart() == 0
}

// checkAdmission returns the reason for which a new flow is refused, or ReasonNone.
func (s *session) checkAdmission(now machine.Time) wire.Reason {
	gateway := s.shard.gateway
	limits, level := gateway.config.Limits, gateway.getLoadLevel()
	switch {
	case s.user.flowCount.Load() >= int64(limits.MaxUserFlowCount) || !s.opens.Take(now, openLimit, 1):
		return wire.ReasonUserLimit
	case gateway.flowCount.Load() >= int64(limits.MaxFlowCount) || s.IsOverloaded(now),
		level == loadCritical, level == loadSaturated && s.isBacklogged(now):
		return wire.ReasonOverloaded
	default:
		return wire.ReasonNone
	}
}

// HandleOpen implements transport.Acceptor.
func (s *session) HandleOpen(now machine.Time, flow *transport.Flow, target wire.Target) {
	if reason := s.checkAdmission(now); reason != wire.ReasonNone {
		flow.Fail(now, reason)
		return
	}
	// The flow counts toward the limits until both it and its connect have ended,
	// so that a user cannot accumulate connects by resetting their flows.
	s.countFlows(1)
	s.shard.dialer.Dial(now, target, func(now machine.Time, socket machine.Socket, reason wire.Reason) {
		if !flow.SetObserver(s) {
			s.countFlows(-1)
		}
		switch {
		case reason != wire.ReasonNone:
			flow.Fail(now, reason)
		case s.user.pacer.GetRate() > 0:
			flow.Accept(now, newLimitedSocket(socket, s.shard, &s.user.pacer))
		default:
			flow.Accept(now, socket)
		}
	})
}

func (s *session) countFlows(change int64) {
	s.user.flowCount.Add(change)
	s.shard.gateway.flowCount.Add(change)
}

// HandleFlowOpened implements transport.FlowObserver.
func (s *session) HandleFlowOpened(machine.Time, *transport.Flow) {}

// HandleFlowClosed implements transport.FlowObserver.
func (s *session) HandleFlowClosed(machine.Time, transport.FlowResult) { s.countFlows(-1) }
