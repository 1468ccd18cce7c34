package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/transport"
)

const statusTimeout = time.Second

func isPartition(event scenario.Event) bool { return event.Action == scenario.ActionPartitionGateways }

// scheduleActions schedules the events, profiles and final counters of gateways and directories.
func (o *operatorNodes) scheduleActions() {
	r := o.run
	o.schedulePauses()
	for eventIndex := range r.scenario.Events {
		if population.IsOperatorAction(r.scenario.Events[eventIndex].Action) {
			o.scheduleEvent(eventIndex)
		}
	}
	for _, node := range o.nodes {
		if r.WritesProfiles {
			r.scheduleAt(r.scenario.Run.MeasureStartS, func(ctx context.Context) error {
				o.profiling.Go(func() {
					if err := o.downloadProfile(ctx, node); err != nil {
						r.printMessage("warning: no CPU profile of %s: %v", node.Name, err)
					}
				})
				return nil
			})
		}
		r.scheduleAt(r.scenario.Run.DrainEndS, func(ctx context.Context) error {
			if status := node.fetchGatewayStatus(ctx); status != nil {
				population.VisitCounters("gateway", status.Status, r.recorder.AddDiagnostic)
				for _, counters := range status.Loops {
					population.VisitCounters("gateway.loop", counters, r.recorder.AddDiagnostic)
				}
			}
			return nil
		})
	}
}

func (o *operatorNodes) scheduleEvent(eventIndex int) {
	event := &o.run.scenario.Events[eventIndex]
	var selected []*operatorNode
	o.run.scheduleAt(event.AtS, func(ctx context.Context) error {
		selected = o.selectNodes(ctx, eventIndex)
		return changeEventCounts(ctx, selected, event.Action, 1)
	})
	if !population.IsPermanent(event) {
		o.run.scheduleAt(event.AtS+event.DurationS, func(ctx context.Context) error {
			return changeEventCounts(ctx, selected, event.Action, -1)
		})
	}
}

// selectNodes returns this machine's targets of an event. It can rank gateways by traffic only if it runs all of them.
func (o *operatorNodes) selectNodes(ctx context.Context, eventIndex int) []*operatorNode {
	s, layout, role := o.run.scenario, o.run.layout, localnet.RoleDirectory
	if scenario.IsGatewayAction(s.Events[eventIndex].Action) {
		role = localnet.RoleGateway
	}
	nodes := slices.DeleteFunc(slices.Clone(o.nodes), func(node *operatorNode) bool { return node.Role != role })
	var getCounters func(int) *transport.Counters
	if len(nodes) == len(layout.gateways) {
		getCounters = func(index int) *transport.Counters {
			if status := nodes[index].fetchGatewayStatus(ctx); status != nil {
				return &status.Transport
			}
			return nil
		}
	}
	indexes := population.SelectOperatorNodes(s, eventIndex, layout.regions, getCounters)
	return slices.DeleteFunc(nodes, func(node *operatorNode) bool { return !slices.Contains(indexes, node.index) })
}

// changeEventCounts starts (delta 1) or ends (delta -1) an event on all nodes at once.
func changeEventCounts(ctx context.Context, nodes []*operatorNode, action string, delta int) error {
	var group errgroup.Group
	for _, node := range nodes {
		switch action {
		case scenario.ActionPartitionGateways:
			node.gate.partitionCount.Add(int32(delta))
		case scenario.ActionPauseGateways:
			node.pauseCount += delta
			node.applyPause()
		case scenario.ActionCrashGateways, scenario.ActionUpgradeGateways:
			if delta > 0 {
				group.Go(func() error { return node.applyRestart(ctx, action) })
			}
		default:
			node.killCount += delta
			group.Go(func() error { return node.applyKill(ctx) })
		}
	}
	return group.Wait()
}

func (n *operatorNode) applyKill(ctx context.Context) error {
	if n.killCount > 0 {
		n.Kill()
		return nil
	}
	defer n.applyPause()
	return n.Start(ctx)
}

// applyPause ignores the error that a node which is not running returns.
func (n *operatorNode) applyPause() {
	if n.pauseCount > 0 {
		_ = n.Pause()
	} else {
		_ = n.Resume()
	}
}

// fetchGatewayStatus returns nil unless the node is a gateway that answers.
func (n *operatorNode) fetchGatewayStatus(ctx context.Context) *daemon.GatewayStatus {
	if n.pauseCount > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := n.GetStatus(ctx)
	if err != nil {
		return nil
	}
	return status.Gateway
}

func (o *operatorNodes) downloadProfile(ctx context.Context, node *operatorNode) error {
	// The profile must be complete before the node is killed at the end of the run.
	run := &o.run.scenario.Run
	seconds := max(int(min(run.MeasureEndS, run.DrainEndS-1)-run.MeasureStartS), 1)
	url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", node.GetAdminAddress(), seconds)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	profile, err := io.ReadAll(response.Body)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", response.Status, profile)
	}
	return os.WriteFile(o.run.getLogPath(node.Name+".pprof"), profile, 0o644)
}
