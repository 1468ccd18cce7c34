package daemon

import (
	"lirra.example/lirra/internal/gateway/hold"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
)

// openTable takes over the flows of the previous serving process. It returns nil without a supervisor.
func (s *gatewaySupervisor) openTable() *hold.Table {
	inheritance := s.config.Inheritance
	if inheritance == nil {
		return nil
	}
	table, err := hold.Open(netio.Now(), inheritance.Memory, inheritance.Sockets)
	if err != nil {
		s.logger.Error("reset the flows of the previous process", "sockets", len(inheritance.Sockets), "error", err)
	} else if flowCount := table.CountInheritedFlows(); flowCount > 0 {
		s.logger.Info("inherited the flows of the previous process", "flows", flowCount)
	}
	inheritance.Sockets = nil
	return table
}

// announceRestart returns once the senders have been told. The loops keep running, because their end would reset the sockets.
func (s *gatewayService) announceRestart() {
	s.loops[0].Call(s.gateway.AnnounceRestart)
	// A loop sends its datagrams between two rounds of callbacks.
	for range 2 {
		for _, loop := range s.loops {
			loop.Call(func(machine.Time) {})
		}
	}
}
