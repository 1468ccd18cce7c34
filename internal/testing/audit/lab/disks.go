//go:build linux

package lab

import (
	"context"
	"crypto/rand"
	"slices"

	"lirra.example/lirra/internal/testing/audit"
)

// These commands run lirra with a disk on which every write fails, its log included, or each fsync takes 3 s.
var (
	fullDiskWrapper = []string{"prlimit", "--fsize=0"}
	slowDiskWrapper = []string{
		"strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=3000000",
	}
)

// planDiskPhase restarts every node under wrapper, gives them a new policy to store, forces a failover, and restarts them without wrapper.
func (l *lab) planDiskPhase(wrapper []string) step {
	return combineSerial(recoveryDelay, l.planRollingRestart(wrapper), l.revokeOtherUser,
		l.planActiveGatewayFault(audit.ActionKill, longFault), l.planRollingRestart(nil), l.publishChanges)
}

func (l *lab) planRollingRestart(wrapper []string) step {
	steps := []step{func(context.Context) error {
		l.wrapper = wrapper
		return nil
	}}
	for _, role := range []audit.Role{audit.RoleDirectory, audit.RoleRelay, audit.RoleSender, audit.RoleGateway} {
		nodes := l.listNodes(role)
		if role == audit.RoleSender {
			nodes = nodes[:revokedSenderIndex]
		}
		for group := range slices.Chunk(nodes, (len(nodes)+2)/3) {
			steps = append(steps, l.planFault(audit.ActionKill, recoveryDelay, group...))
		}
	}
	return combineSerial(shortFault, steps...)
}

// revokeOtherUser tolerates a failure to publish, which needs directories that can store the policy.
func (l *lab) revokeOtherUser(ctx context.Context) error {
	name := "user-" + rand.Text()[:8]
	for _, command := range []string{"invite", "revoke"} {
		if _, err := l.runOperatorCommand(command, name); err != nil {
			return err
		}
	}
	_ = l.publishChanges(ctx)
	return nil
}

func (l *lab) publishChanges(context.Context) error {
	_, err := l.runOperatorCommand("publish")
	return err
}
