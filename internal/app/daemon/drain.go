package daemon

import (
	"context"
	"time"
)

const (
	drainPollInterval = 100 * time.Millisecond
	// drainIdleDuration is how long a gateway with sessions must have had no flow
	// before it exits. A sender opens flows here until its next gateway delivers.
	drainIdleDuration = 3 * time.Second
)

// drainFlows redirects the senders and waits for their flows to end, for at most DrainTimeout.
func (s *gatewayService) drainFlows(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, s.config.DrainTimeout)
	defer cancel()
	s.loops[0].Call(s.gateway.StartDrain)
	status, lastFlowTime := s.gateway.GetStatus(), time.Now()
	s.logger.Info("drain started; a second signal exits at once", "flows", status.FlowCount, "timeout", s.config.DrainTimeout)
	for status.FlowCount > 0 || status.SessionCount > 0 && time.Since(lastFlowTime) < drainIdleDuration {
		select {
		case <-ctx.Done():
			s.logger.Warn("drain timed out; resetting the remaining flows", "flows", status.FlowCount)
			return
		case <-time.After(drainPollInterval):
		}
		openedCount := status.Transport.OpenedFlows
		if status = s.gateway.GetStatus(); status.FlowCount > 0 || status.Transport.OpenedFlows != openedCount {
			lastFlowTime = time.Now()
		}
	}
}
