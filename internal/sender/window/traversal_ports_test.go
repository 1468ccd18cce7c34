package window

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

func TestOnlyTraversalsForSpeedWaitForEarlierPortsToExpire(t *testing.T) {
	const paidDuration = 2 * randomPortCount * portInterval
	for _, test := range []struct {
		name     string
		meanRate wire.Rate
		wait     time.Duration
		expected bool
	}{
		{"fast sender", 2 * minTraversalRate, paidDuration - time.Second, false},
		{"fast sender after the ports' time", 2 * minTraversalRate, paidDuration, true},
		{"starved sender", minTraversalRate / 2, 0, true},
	} {
		w := newTraversedWindow()
		w.reconnect.since = 0
		w.session.GetFlows().AddFlow(firstPollTime, flows.NewFlow(firstPollTime, wire.Target{}, nil, &flows.Counters{}))
		for range w.getSize().Min {
			w.members = append(w.members, &member{isAttached: true})
		}
		w.traversal.portCount, w.traversal.meanRate, w.traversal.busyShare = randomPortCount, test.meanRate, 1
		w.openPortBatch(firstPollTime)
		w.openPortBatch(firstPollTime)
		if isNeeded := w.needsTraversal(firstPollTime.Add(test.wait)); isNeeded != test.expected {
			t.Errorf("%s: needsTraversal = %t, expected %t", test.name, isNeeded, test.expected)
		}
	}
}
