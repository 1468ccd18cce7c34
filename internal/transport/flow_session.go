package transport

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// flowSession is a Session as its flows see it.
type flowSession struct{ *Session }

func (s flowSession) Wake() { s.Owner.Wake() }

func (s flowSession) AcceptOpen(now machine.Time, flow *flows.Flow, target wire.Target) {
	s.Acceptor.HandleOpen(now, flow, target)
}

func (s flowSession) QueueData(now machine.Time, flow *flows.Flow) { s.queueData(now, flow) }
func (s flowSession) CountQueuedFlows() int                        { return s.scheduler.getWaitingCount() }
func (s flowSession) ScheduleControl(deadline machine.Time)        { s.controlAt = min(s.controlAt, deadline) }

func (s flowSession) ScheduleProgressRound(deadline machine.Time) {
	s.progress.dueAt = min(s.progress.dueAt, deadline)
}

func (s flowSession) RecordEvent(now machine.Time) machine.Time {
	s.ScheduleProgressRound(now.Add(flows.ProgressInterval))
	return s.role.recordEvent(now)
}

func (s flowSession) GetWaitStart(now machine.Time) machine.Time { return s.role.getWaitStart(now) }

func (s flowSession) GetMaxRTT() (maxRTT time.Duration) {
	for _, path := range s.paths {
		if path.state == pathActive {
			maxRTT = max(maxRTT, path.rtt.Smoothed)
		}
	}
	return maxRTT
}

// GetFlows returns the session's flows.
func (s *Session) GetFlows() *flows.Table { return &s.flows }

// GetFlowCount returns the number of flows, including those whose end is unconfirmed.
func (s *Session) GetFlowCount() int { return s.flows.Len() }

// GetDataExpectedTime returns the arrival of the last stream frame if it announced more data, or zero.
func (s *Session) GetDataExpectedTime() machine.Time { return s.flows.GetDataExpectedTime() }
