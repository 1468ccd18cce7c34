package transport

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// FlowHolder is an Acceptor that has the flows of a previous process.
type FlowHolder interface {
	// TakeHeldFlow is that of flows.Session.
	TakeHeldFlow(now machine.Time, flow *flows.Flow, request wire.Resume) flows.HeldFlow
}

func (s flowSession) TakeHeldFlow(now machine.Time, flow *flows.Flow, request wire.Resume) flows.HeldFlow {
	if holder, isHolder := s.Acceptor.(FlowHolder); isHolder {
		return holder.TakeHeldFlow(now, flow, request)
	}
	return flows.LostFlow
}
