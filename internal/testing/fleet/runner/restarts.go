package runner

import (
	"context"

	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// applyRestart crashes or upgrades a gateway, unless another event has killed or paused it.
func (n *operatorNode) applyRestart(ctx context.Context, action string) error {
	switch {
	case n.killCount > 0 || n.pauseCount > 0:
		return nil
	case action == scenario.ActionCrashGateways:
		return n.Crash(ctx)
	default:
		return n.Upgrade(ctx)
	}
}
