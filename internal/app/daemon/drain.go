package daemon

import (
	"context"
	"time"

	"lirra.example/lirra/internal/machine"
)

const (
	drainPollInterval = 100 * time.Millisecond
	// policyTimeout is how long a gateway waits for the policy of a change that removes or alters its entry.
	policyTimeout = 3 * time.Second
)

// drainFlows redirects the senders and waits for their flows to end, for at most DrainTimeout.
// A removed gateway stops earlier if it cannot get the policy, which may revoke its users.
// If isReverted reports true first, the gateway serves again and the result is false.
func (s *gatewayService) drainFlows(ctx context.Context, isReverted func() bool) (hasEnded bool) {
	ctx, cancel := context.WithTimeout(ctx, s.config.DrainTimeout)
	defer cancel()
	s.loops[0].Call(s.gateway.StartDrain)
	s.logger.Info("drain started; a second signal exits at once", "flows", s.gateway.GetStatus().FlowCount, "timeout", s.config.DrainTimeout)
	policyTime := time.Now()
	for isDrained := false; s.loops[0].Call(func(now machine.Time) { isDrained = s.gateway.IsDrained(now) }) && !isDrained; {
		if isReverted() {
			s.loops[0].Call(func(machine.Time) { s.gateway.StopDrain() })
			s.logger.Info("drain canceled: the manifest has the gateway's entry again")
			return false
		}
		if !s.replicator.IsPolicyWithheld() {
			policyTime = time.Now()
		} else if time.Since(policyTime) > policyTimeout {
			s.logger.Warn("the directories no longer send the policy; resetting the remaining flows", "flows", s.gateway.GetStatus().FlowCount)
			return true
		}
		select {
		case <-ctx.Done():
			s.logger.Warn("drain timed out; resetting the remaining flows", "flows", s.gateway.GetStatus().FlowCount)
			return true
		case <-time.After(drainPollInterval):
		}
	}
	return true
}
