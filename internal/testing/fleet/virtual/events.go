package virtual

import (
	"cmp"
	"context"
	"slices"

	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/transport"
)

type action struct {
	seconds float64
	run     func()
}

func (f *fleet) addAction(seconds float64, run func()) {
	if seconds <= f.Scenario.Run.DrainEndS {
		f.actions = append(f.actions, action{seconds, run})
	}
}

// runActions advances the worlds from one action to the next, up to drain_end_s.
func (f *fleet) runActions(ctx context.Context) error {
	for seconds := 0.0; seconds < f.Scenario.Run.DrainEndS; seconds++ {
		f.addAction(seconds, func() { f.reportProgress(seconds) })
	}
	f.addAction(f.Scenario.Run.DrainEndS, func() {})
	f.addEvents()
	slices.SortStableFunc(f.actions, func(a, b action) int { return cmp.Compare(a.seconds, b.seconds) })
	for _, next := range f.actions {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		if remaining := f.startTime.Add(scenario.ConvertSeconds(next.seconds)).Sub(f.group.Worlds[0].Now()); remaining > 0 {
			f.group.RunFor(remaining, f.ThreadCount)
		}
		next.run()
	}
	return nil
}

func (f *fleet) reportProgress(seconds float64) {
	if f.Progress == nil {
		return
	}
	var total checker.Progress
	for _, w := range f.workers {
		total.Add(w.recorder.GetProgress())
	}
	f.Progress(seconds, total)
}

// fault identifies one action on one gateway or directory.
type fault struct {
	action string
	index  int
}

// addEvents adds the events that the populations do not run by themselves.
func (f *fleet) addEvents() {
	// Overlapping events share one fault, which ends with the last of them.
	activeCounts := map[fault]int{}
	updateFaults := func(event *scenario.Event, indexes []int, change int) {
		for _, index := range indexes {
			key := fault{event.Action, index}
			if activeCounts[key] += change; change > 0 || activeCounts[key] == 0 {
				f.setFault(event, index, change > 0)
			}
		}
	}
	for eventIndex := range f.Scenario.Events {
		switch event := &f.Scenario.Events[eventIndex]; {
		case population.IsOperatorAction(event.Action):
			var indexes []int
			f.addAction(event.AtS, func() {
				indexes = population.SelectOperatorNodes(f.Scenario, eventIndex, f.Regions, f.getGatewayCounters)
				updateFaults(event, indexes, 1)
			})
			if !population.IsPermanent(event) {
				f.addAction(event.AtS+event.DurationS, func() { updateFaults(event, indexes, -1) })
			}
		case population.NeedsRanking(event):
			f.addAction(event.AtS, func() { f.applyRankedEvent(eventIndex) })
		}
	}
}

func (f *fleet) applyRankedEvent(eventIndex int) {
	var targets []population.Traffic
	for _, w := range f.workers {
		targets = append(targets, w.population.ListTraffic(eventIndex)...)
	}
	indexes := population.SelectTop(targets, population.GetSelectedCount(&f.Scenario.Events[eventIndex], len(targets)))
	for _, w := range f.workers {
		w.population.ApplyEvent(w.process.Now(), eventIndex, indexes)
	}
}

func (f *fleet) getGatewayCounters(index int) *transport.Counters {
	g := f.deployment.Gateways[index]
	if g.Process.IsKilled() {
		return nil
	}
	return new(g.Machine.GetStatus().Transport)
}

// setFault starts or ends an event for the gateway or directory at index.
func (f *fleet) setFault(event *scenario.Event, index int, isActive bool) {
	gateways, directories := f.deployment.Gateways, f.deployment.Directories
	switch {
	case event.Action == scenario.ActionKillDirectories && isActive:
		directories[index].Process.Kill()
	case event.Action == scenario.ActionKillDirectories:
		directories[index].Start()
	case event.Action == scenario.ActionKillGateways && isActive:
		f.recordGateway(gateways[index])
		gateways[index].Process.Kill()
	case event.Action == scenario.ActionKillGateways:
		gateways[index].Start()
	case event.Action == scenario.ActionCrashGateways && isActive:
		f.recordGateway(gateways[index])
		gateways[index].Crash(deployment.RestartDelay)
	case event.Action == scenario.ActionUpgradeGateways && isActive:
		f.recordGateway(gateways[index])
		gateways[index].Upgrade(deployment.RestartDelay)
	case event.Action == scenario.ActionPauseGateways && isActive:
		gateways[index].Process.Pause(scenario.ConvertSeconds(event.DurationS))
	case event.Action == scenario.ActionPartitionGateways:
		gateways[index].IsPartitioned = isActive
	}
}

// recordGateway adds the counters of a running gateway to the diagnostics.
func (f *fleet) recordGateway(g *deployment.Gateway) {
	if !g.Process.IsKilled() {
		population.VisitCounters("gateway", g.Machine.GetStatus(), f.workers[0].recorder.AddDiagnostic)
	}
}
