package sender

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

// Flow is an application's handle of a flow. The embedded flow is replaced if the open is retried at another gateway.
type Flow struct {
	*transport.Flow
	sender   *Sender
	region   *region
	observer transport.FlowObserver
	target   wire.Target
	openedAt machine.Time
	// gateway received the open, or is zero while the open is pending.
	gateway       wire.GatewayID
	isLastAttempt bool
}

// Open starts a flow to target. The observer learns its outcome.
func (s *Sender) Open(now machine.Time, target wire.Target, observer transport.FlowObserver) *Flow {
	flow := &Flow{sender: s, region: s.findRegion(target.Host), observer: observer, target: target, openedAt: now}
	flow.startAttempt(&flow.region.pending)
	return flow
}

func (f *Flow) startAttempt(queue *[]*Flow) {
	f.Flow, f.gateway = transport.NewFlow(f.openedAt, f.target, attemptObserver{f}, &f.sender.counters.Transport), 0
	*queue = append(*queue, f)
	f.sender.host.Wake()
}

// Abort resets the flow on behalf of the application. A refusal that has already arrived is not retried.
func (f *Flow) Abort(now machine.Time) {
	f.isLastAttempt = true
	f.Flow.Abort(now)
}

func (f *Flow) getPendingDeadline() machine.Time { return f.openedAt.Add(pendingTimeout) }

// canRetry reports whether an overloaded gateway refused the open and new flows are
// moving away from it. The application has sent no byte, so none can reach the origin twice.
func (f *Flow) canRetry(result transport.FlowResult) bool {
	return !result.Opened && result.Reason == wire.ReasonOverloaded && f.gateway != 0 && !f.isLastAttempt && !f.sender.isClosed &&
		(f.region.isMoving || f.region.active.gateway.ID != f.gateway)
}

// attemptObserver passes the outcome of a flow's last attempt to the application.
type attemptObserver struct{ flow *Flow }

func (o attemptObserver) HandleFlowOpened(now machine.Time, opened *transport.Flow) {
	o.flow.observer.HandleFlowOpened(now, opened)
}

func (o attemptObserver) HandleFlowClosed(now machine.Time, result transport.FlowResult) {
	f := o.flow
	if f.canRetry(result) {
		f.isLastAttempt = true
		f.startAttempt(&f.region.refused)
		return
	}
	if result.Opened && result.Reason != wire.ReasonNone {
		f.sender.recordBrokenFlow(now, result)
	}
	f.observer.HandleFlowClosed(now, result)
}
