package gateway

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/wire"
)

// userPlacement is a session's state for redirects.
type userPlacement struct {
	user placement.User
	// isPrimary means that the sender opens its new flows in this session, as of the MessagePrimary with serial.
	isPrimary bool
	serial    uint64
	// refusedAt is the time of the last refusal, and redirectAt the earliest time of the next redirect.
	refusedAt, redirectAt machine.Time
	// redirectCount doubles the interval between redirects after which the sender stayed.
	redirectCount int
}

const (
	maxRedirectDoublings = 7
	// maxSheddingPressure is the pressure from which refusals do not wait for redirects to relieve the cell.
	maxSheddingPressure = 1.6
)

// getLimitShare returns the highest used fraction of the limits on flows and sessions.
func (g *Gateway) getLimitShare() float64 {
	limits := &g.config.Limits
	return max(float64(g.flowCount.Load())/float64(limits.MaxFlowCount), float64(g.sessionCount.Load())/float64(limits.MaxSessionCount))
}

func (g *Gateway) updateHeadroom(now machine.Time, status Status) {
	limitShare := max(g.getLimitShare(), status.memoryUsage)
	g.registry.SetUsage(now, status.activeSessionCount, placement.Usage{Pressure: g.overload.getPressure(), LimitShare: limitShare, IsImpaired: status.Impaired})
}

func (s *session) handlePrimary(message wire.Message) {
	if p := &s.placement; message.Value > p.serial {
		p.serial, p.isPrimary, p.redirectCount = message.Value, len(message.Payload) > 0, 0
		p.user = placement.User{ID: s.userID, Preference: placement.ParsePreference(message.Payload)}
	}
}

// redirectUser asks the sender to get a new assignment, if the redirector selects it.
func (s *session) redirectUser(now machine.Time) {
	p, activity := &s.placement, placement.ActivityIdle
	if !p.isPrimary || now < p.redirectAt {
		return
	}
	if p.wasRefused(now) {
		activity = placement.ActivityRefused
	} else if s.IsBusy() && now.Sub(s.openedAt) < statusInterval {
		activity = placement.ActivityBusy
	}
	if cause, isRedirected := s.shard.gateway.registry.Redirector.CheckUser(now, &p.user, activity, s.Random); isRedirected {
		p.redirectAt = now.Add(statusInterval << min(p.redirectCount, maxRedirectDoublings))
		p.redirectCount++
		s.SendMessage(now, wire.Message{Kind: wire.MessageRedirect, Value: uint64(cause)})
	}
}

func (p *userPlacement) wasRefused(now machine.Time) bool {
	return now.Sub(p.refusedAt) < statusInterval
}
