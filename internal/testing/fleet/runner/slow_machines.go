package runner

import (
	"context"
	"path/filepath"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// schedulePauses schedules the pauses of this machine's slow gateways.
func (o *operatorNodes) schedulePauses() {
	gateways := map[int][]*operatorNode{}
	for _, node := range o.nodes {
		if node.Role == localnet.RoleGateway {
			gateways[node.index] = []*operatorNode{node}
		}
	}
	for _, pause := range o.run.scenario.ListGatewayPauses(len(o.run.layout.gateways)) {
		if nodes, isLocal := gateways[pause.GatewayIndex]; isLocal {
			for edge, delta := range [...]int{1, -1} {
				o.run.scheduleAt(pause.Window[edge], func(ctx context.Context) error {
					return changeEventCounts(ctx, nodes, scenario.ActionPauseGateways, delta)
				})
			}
		}
	}
}

// getQueueStatePath returns the file through which the workers share the queues of slow gateways and shared links.
func (o *operatorNodes) getQueueStatePath() string { return filepath.Join(o.stateDirectory, "queues") }
