//go:build linux

package lab

import (
	"context"
	"errors"
	"sync"
	"time"

	"lirra.example/lirra/internal/audit"
)

const (
	// longFault outlasts the promised stall, and shortFault the eviction of a relay.
	longFault     = 12 * time.Second
	shortFault    = 4 * time.Second
	harmlessPause = 5 * time.Second
	recoveryDelay = 2 * time.Second
)

// PhaseNames lists all phases in their default order.
var PhaseNames = []string{"directory", "relay", "gateway", "sender", "rollback", "overload"}

var phases = map[string]func(*lab) step{
	"directory": (*lab).planDirectoryPhase,
	"relay":     (*lab).planRelayPhase,
	"gateway":   (*lab).planGatewayPhase,
	"sender":    (*lab).planSenderPhase,
	"rollback":  (*lab).planRollbackPhase,
	"overload":  (*lab).planOverloadPhase,
}

// step is a part of the schedule.
type step func(context.Context) error

func planDelay(duration time.Duration) step {
	return func(ctx context.Context) error { return sleepFor(ctx, duration) }
}

// combineSerial runs steps in order, each after delay.
func combineSerial(delay time.Duration, steps ...step) step {
	return func(ctx context.Context) error {
		for _, next := range steps {
			if err := sleepFor(ctx, delay); err != nil {
				return err
			}
			if err := next(ctx); err != nil {
				return err
			}
		}
		return nil
	}
}

func combineParallel(steps ...step) step {
	return func(ctx context.Context) error {
		var group sync.WaitGroup
		errs := make([]error, len(steps))
		for index, next := range steps {
			group.Go(func() { errs[index] = next(ctx) })
		}
		group.Wait()
		return errors.Join(errs...)
	}
}

// planDirectoryPhase also runs the blackhole, whose eviction must not need a directory.
func (l *lab) planDirectoryPhase() step {
	var steps []step
	for _, action := range []audit.Action{audit.ActionPause, audit.ActionPartition, audit.ActionDropInbound, audit.ActionDropOutbound, audit.ActionRestartEmpty} {
		steps = append(steps, l.planFault(action, shortFault, l.listNodes(audit.RoleDirectory)...))
	}
	blackhole := l.planFault(audit.ActionBlackhole, 20*time.Second, l.listNodes(audit.RoleRelay)[:3]...)
	return combineSerial(recoveryDelay, combineParallel(combineSerial(0, steps...), blackhole))
}

// planRelayPhase applies each fault to the next third of the relays.
func (l *lab) planRelayPhase() step {
	const groupSize = relayCount / 3
	var steps []step
	for index, action := range []audit.Action{
		audit.ActionRestartEmpty, audit.ActionPause, audit.ActionPartition, audit.ActionDropInbound, audit.ActionDropOutbound, audit.ActionRestartOld,
	} {
		duration := shortFault
		if action == audit.ActionDropInbound {
			// By now every other relay has failed once, and flows survive only if those are used again.
			duration = longFault
		}
		steps = append(steps, l.planFault(action, duration, l.listNodes(audit.RoleRelay)[index%3*groupSize:][:groupSize]...))
	}
	return combineSerial(recoveryDelay/2, steps...)
}

func (l *lab) planGatewayPhase() step {
	steps := []step{l.planActiveGatewayFault(audit.ActionPause, harmlessPause)}
	for _, action := range []audit.Action{audit.ActionRestartEmpty, audit.ActionPartition, audit.ActionDropInbound, audit.ActionDropOutbound} {
		steps = append(steps, l.planActiveGatewayFault(action, longFault))
	}
	return combineSerial(recoveryDelay, steps...)
}

func (l *lab) planSenderPhase() step {
	senders := l.listNodes(audit.RoleSender)
	return combineSerial(0, combineParallel(
		combineSerial(shortFault, l.planFault(audit.ActionPause, harmlessPause, senders[0]), l.planFault(audit.ActionPartition, longFault, senders[0])),
		combineSerial(shortFault, l.planFault(audit.ActionRestartEmpty, time.Second, senders[1]), l.planFault(audit.ActionDropInbound, longFault, senders[1])),
		combineSerial(shortFault, l.planFault(audit.ActionRestartOld, time.Second, senders[2]), l.planFault(audit.ActionDropOutbound, longFault, senders[2])),
	), planDelay(shortFault))
}

// planRollbackPhase restores state from before a revocation: on the gateways
// while no directory can correct them, and then on the directories.
func (l *lab) planRollbackPhase() step {
	directories, gateways := l.listNodes(audit.RoleDirectory), l.listNodes(audit.RoleGateway)
	return combineSerial(recoveryDelay, l.revokeUser,
		combineParallel(
			l.planFault(audit.ActionKill, longFault, directories...),
			combineSerial(shortFault, l.planFault(audit.ActionRestartOld, 0, gateways...))),
		l.planFault(audit.ActionRestartOld, 0, directories...))
}

func (l *lab) planOverloadPhase() step {
	return combineSerial(recoveryDelay, l.planFault(audit.ActionOverload, shortFault, l.listNodes(audit.RoleSender)...))
}
