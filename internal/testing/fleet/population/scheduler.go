package population

import (
	"net/netip"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/link"
)

// scheduler runs callbacks at given times on the event loop.
type scheduler struct {
	endpoint link.Endpoint
	timers   machine.TimerQueue[func(now machine.Time)]
}

func newScheduler(network link.Network) *scheduler {
	s := &scheduler{endpoint: network.NewEndpoint()}
	s.endpoint.Start(s)
	return s
}

func (s *scheduler) scheduleCallback(deadline machine.Time, callback func(now machine.Time)) {
	s.timers.Schedule(&machine.Timer[func(machine.Time)]{Owner: callback}, deadline)
	s.endpoint.Wake()
}

func (s *scheduler) HandleDatagram(machine.Time, netip.AddrPort, []byte) {}

func (s *scheduler) Advance(now machine.Time) machine.Time {
	for callback, found := s.timers.PopExpired(now); found; callback, found = s.timers.PopExpired(now) {
		callback(now)
	}
	return s.timers.GetNextDeadline()
}
