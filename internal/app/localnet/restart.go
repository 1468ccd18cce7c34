package localnet

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/app/supervisor"
)

// GetServingPID returns the ID of the process that does the node's work, or 0 if the node is not running. For a gateway that is a child of GetPID.
func (n *Node) GetServingPID() int {
	pid := n.GetPID()
	if info, err := lifecycle.ReadProcessInfo(n.StateDirectory); err == nil && info.PID == pid {
		return cmp.Or(info.ServingPID, pid)
	}
	return pid
}

// Crash kills a gateway's serving process, and waits until the next one has bound its ports.
func (n *Node) Crash(ctx context.Context) error {
	pid := n.GetServingPID()
	if pid == n.GetPID() {
		return fmt.Errorf("%s has no serving process", n.Name)
	}
	n.current.Load().injectedCrashCount.Add(1)
	process, err := os.FindProcess(pid)
	if err == nil {
		err = process.Kill()
	}
	if err != nil {
		return fmt.Errorf("kill the serving process of %s: %w", n.Name, err)
	}
	return n.waitForAdminPort(ctx, n.current.Load(), pid)
}

// HasCrashed reports whether a running gateway has replaced its serving process without a call of Crash or Upgrade.
func (n *Node) HasCrashed() bool {
	current := n.current.Load()
	info, err := lifecycle.ReadProcessInfo(n.StateDirectory)
	return err == nil && current.isRunning() && info.PID == current.command.Process.Pid && int64(info.CrashCount) > current.injectedCrashCount.Load()
}

// Upgrade does what `lirra gateway upgrade` does.
func (n *Node) Upgrade(ctx context.Context) error {
	info, err := lifecycle.ReadProcessInfo(n.StateDirectory)
	if err == nil {
		err = supervisor.RequestUpgrade(ctx, info.UpgradeAddress)
	}
	if err != nil {
		return fmt.Errorf("upgrade %s: %w", n.Name, err)
	}
	return n.waitForAdminPort(ctx, n.current.Load(), info.ServingPID)
}
