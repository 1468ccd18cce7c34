package gateway

import (
	"slices"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

const (
	// An open waits up to maxOpenWait at the flow limit, while flows end fast enough to make room in time.
	maxOpenWait = 5 * time.Second
	// The flows of a burst, which starts minBurstRate per second, get burstOpenWait to show how fast they end.
	minBurstRate  = 16
	burstOpenWait = 400 * time.Millisecond
)

type waitingOpen struct {
	session   *session
	flow      *flows.Flow
	target    wire.Target
	arrivedAt machine.Time
}

// openQueue holds the admitted opens of one shard that wait for the gateway's flow count to fall.
type openQueue struct {
	opens        []waitingOpen
	starts, ends eventRate
}

// eventRate estimates events per second. It rises at once, and falls within seconds.
type eventRate struct {
	perSecond float64
	count     int
}

func (r *eventRate) get() float64 {
	return max(r.perSecond, float64(r.count)/relaystate.UpdateInterval.Seconds())
}

func (r *eventRate) finishInterval() { r.perSecond, r.count = r.get()*7/8, 0 }

// expectsRoom reports whether the open at index, which has waited for wait, should wait longer.
func (q *openQueue) expectsRoom(index int, wait time.Duration) bool {
	return wait < burstOpenWait && q.starts.get() >= minBurstRate || float64(index+1) <= q.ends.get()*(maxOpenWait-wait).Seconds()
}

// connectWaitingOpens starts as many opens as the flow limit allows, the oldest first.
func (s *shard) connectWaitingOpens() {
	for queue := &s.openQueue; len(queue.opens) > 0 && s.gateway.getFreeFlowCount() > 0; {
		open := queue.opens[0]
		queue.opens[0], queue.opens = waitingOpen{}, queue.opens[1:]
		open.session.connectFlow(open.flow, open.target)
	}
}

// refuseLateOpens runs once per relaystate.UpdateInterval, and refuses the opens for which no room is expected in time.
func (q *openQueue) refuseLateOpens(now machine.Time) {
	q.starts.finishInterval()
	q.ends.finishInterval()
	keptCount := 0
	q.opens = slices.DeleteFunc(q.opens, func(open waitingOpen) bool {
		if q.expectsRoom(keptCount, now.Sub(open.arrivedAt)) {
			keptCount++
			return false
		}
		open.session.countUserFlows(-1)
		open.session.refuseFlow(now, open.flow, wire.ReasonOverloaded)
		return true
	})
}
