package daemon

import (
	"context"
	"time"

	"lirra.example/lirra/internal/machine"
)

const drainPollInterval = 100 * time.Millisecond

// drainFlows redirects the senders and waits for their flows to end, for at most DrainTimeout.
func (s *gatewayService) drainFlows(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, s.config.DrainTimeout)
	defer cancel()
	s.loops[0].Call(s.gateway.StartDrain)
	s.logger.Info("drain started; a second signal exits at once", "flows", s.gateway.GetStatus().FlowCount, "timeout", s.config.DrainTimeout)
	for isDrained := false; s.loops[0].Call(func(now machine.Time) { isDrained = s.gateway.IsDrained(now) }) && !isDrained; {
		select {
		case <-ctx.Done():
			s.logger.Warn("drain timed out; resetting the remaining flows", "flows", s.gateway.GetStatus().FlowCount)
			return
		case <-time.After(drainPollInterval):
		}
	}
}
