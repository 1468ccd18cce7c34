//go:build linux

package lab

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lirra.example/lirra/internal/testing/audit"
)

const (
	// longFault outlasts the promised stall, and shortFault the eviction of a relay.
	longFault     = 12 * time.Second
	shortFault    = 4 * time.Second
	harmlessPause = 5 * time.Second
	recoveryDelay = 2 * time.Second
	// longOutage stays below the 60 s that idle flows survive, including the time to change the packet filter.
	longOutage = 59 * time.Second
)

// PhaseNames lists all phases in their default order.
var PhaseNames = []string{
	"directory", "relay", "gateway", "sender", "rollback", "overload",
	"restart", "drain", "address", "slow-reader", "closed-writer", "recovery", "outage", "no-gateway", "eviction", "window", "fallback", "fallback-outage",
	"fallback-address", "roaming", "rebinding", "drain-no-directory", "flapping", "nginx", "full-disk", "slow-disk", "power-loss",
}

var phases = map[string]func(*lab) step{
	"directory":          (*lab).planDirectoryPhase,
	"relay":              (*lab).planRelayPhase,
	"gateway":            (*lab).planGatewayPhase,
	"sender":             (*lab).planSenderPhase,
	"rollback":           (*lab).planRollbackPhase,
	"overload":           (*lab).planOverloadPhase,
	"restart":            (*lab).planRestartPhase,
	"drain":              (*lab).planDrainPhase,
	"address":            (*lab).planAddressPhase,
	"slow-reader":        (*lab).planSlowReaderPhase,
	"closed-writer":      (*lab).planClosedWriterPhase,
	"outage":             (*lab).planOutagePhase,
	"window":             (*lab).planWindowPhase,
	"recovery":           (*lab).planRecoveryPhase,
	"no-gateway":         (*lab).planNoGatewayPhase,
	"eviction":           (*lab).planEvictionPhase,
	"fallback":           (*lab).planFallbackPhase,
	"fallback-outage":    (*lab).planFallbackOutagePhase,
	"fallback-address":   (*lab).planFallbackAddressPhase,
	"flapping":           (*lab).planFlappingPhase,
	"roaming":            (*lab).planRoamingPhase,
	"rebinding":          (*lab).planRebindingPhase,
	"drain-no-directory": (*lab).planDrainNoDirectoryPhase,
	"nginx":              func(l *lab) step { return l.runNginxPhase },
	"full-disk":          func(l *lab) step { return l.planDiskPhase(fullDiskWrapper) },
	"slow-disk":          func(l *lab) step { return l.planDiskPhase(slowDiskWrapper) },
	"power-loss":         (*lab).planPowerLossPhase,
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

// planWithIdleFlows starts fault while two senders hold flows whose responses follow after idleTime.
// The first sender keeps its random load. The second has only the idle flows.
func (l *lab) planWithIdleFlows(idleTime time.Duration, fault step) step {
	const idleFlowCount = 8
	senders := l.listNodes(audit.RoleSender)
	plan := audit.Plan{UploadBytes: 100, DownloadBytes: 20_000, ResponseDelay: shortFault + idleTime}
	return combineSerial(0, senders[1].stopLoad,
		combineParallel(planFlows(senders[0], idleFlowCount, plan), planFlows(senders[1], idleFlowCount, plan), combineSerial(shortFault, fault)),
		func(context.Context) error { return senders[1].startLoad() })
}

// planUserFaults applies action to each sender that is never revoked.
func (l *lab) planUserFaults(action audit.Action, duration time.Duration) step {
	senders := l.listNodes(audit.RoleSender)
	return combineParallel(l.planFault(action, duration, senders[0]), l.planFault(action, duration, senders[1]))
}

// planRestartPhase restarts the gateways at once, so that only a stateless reset can end their flows before the stall timeout.
func (l *lab) planRestartPhase() step {
	restart := l.planFault(audit.ActionKill, 0, l.listNodes(audit.RoleGateway)...)
	return combineSerial(recoveryDelay, l.planWithIdleFlows(longFault, combineSerial(0, restart, planDelay(longFault))))
}

// planDrainPhase is a rolling restart of the gateways and of a third of the relays.
func (l *lab) planDrainPhase() step {
	drainGateway := l.planWithIdleFlows(longFault, l.planActiveGatewayFault(audit.ActionDrain, 0))
	return combineSerial(recoveryDelay, drainGateway, drainGateway, l.planFault(audit.ActionDrain, 0, l.listNodes(audit.RoleRelay)[:relayCount/3]...))
}

// planAddressPhase changes the addresses 1 s before the responses, which therefore start toward the old ones. It ends with the original addresses.
func (l *lab) planAddressPhase() step {
	change := l.planWithIdleFlows(time.Second, l.planUserFaults(audit.ActionChangeAddress, 0))
	return combineSerial(recoveryDelay, change, planDelay(shortFault), change, planDelay(0))
}

// planSlowReaderPhase blocks both readers for longer than a stall, with more bytes than the socket buffers and the initial credit hold.
func (l *lab) planSlowReaderPhase() step {
	plan := audit.Plan{UploadBytes: 6 << 20, DownloadBytes: 6 << 20, ReadDelay: longFault + shortFault}
	return combineSerial(recoveryDelay, planFlows(l.listNodes(audit.RoleSender)[0], 1, plan))
}

// planClosedWriterPhase shortens the life of closed sockets, so that the first keepalive probe
// after 15 s draws a reset. The bytes fit a flow's buffers, but not those of the reader's kernel.
func (l *lab) planClosedWriterPhase() step {
	const byteCount, readDelay = 450_000, 25 * time.Second
	sender := l.listNodes(audit.RoleSender)[0]
	planFINTimeout := func(seconds string) step {
		return func(context.Context) error {
			return applyToNodes(append(l.listNodes(audit.RoleOrigin), sender), func(n *node) error {
				_, err := runCommand("ip", "netns", "exec", n.getNamespace(), "sh", "-c", "echo $1 >/proc/sys/net/ipv4/tcp_fin_timeout", "sh", seconds)
				return err
			})
		}
	}
	return combineSerial(recoveryDelay, planFINTimeout("1"), combineParallel(
		planFlows(sender, 2, audit.Plan{UploadBytes: byteCount, ReadDelay: readDelay, IsOneWay: true}),
		planFlows(sender, 2, audit.Plan{DownloadBytes: byteCount, ReadDelay: readDelay, IsOneWay: true})), planFINTimeout("60"))
}

func (l *lab) planOutagePhase() step {
	return combineSerial(recoveryDelay, l.planWithIdleFlows(longOutage+shortFault, l.planUserFaults(audit.ActionPartition, longOutage)), planDelay(shortFault))
}

func (l *lab) planWindowPhase() step {
	sender := l.listNodes(audit.RoleSender)[0]
	return combineSerial(shortFault, l.startSpareRelays, l.planWindowFault(audit.ActionKill, sender), l.planWindowFault(audit.ActionPartition, sender))
}

// planLinkOutages partitions one user, and drops what another receives.
func (l *lab) planLinkOutages(duration time.Duration) step {
	senders := l.listNodes(audit.RoleSender)
	return combineParallel(l.planFault(audit.ActionPartition, duration, senders[0]), l.planFault(audit.ActionDropInbound, duration, senders[1]))
}

// planRecoveryPhase ends outages of the users' links at different points of the senders' timeouts and probe intervals.
func (l *lab) planRecoveryPhase() step {
	senders := l.listNodes(audit.RoleSender)
	var steps []step
	for _, duration := range []time.Duration{7 * time.Second, 16 * time.Second, 25 * time.Second} {
		steps = append(steps, l.planLinkOutages(duration), planDelay(shortFault))
	}
	// Without load, no waiting open makes the second sender probe during the outage.
	openAfterOutage := combineSerial(0, l.planFault(audit.ActionPartition, longFault, senders[1]), planFlows(senders[1], 1, audit.Plan{DownloadBytes: 20_000}))
	return combineSerial(recoveryDelay, append(steps, l.planWithIdleFlows(longFault+shortFault, openAfterOutage), planDelay(0))...)
}

// planNoGatewayPhase leaves opens unanswered for longer than the 19 s within which they must be refused.
func (l *lab) planNoGatewayPhase() step {
	return combineSerial(recoveryDelay, l.planFault(audit.ActionPartition, 2*longFault, l.listNodes(audit.RoleGateway)...), planDelay(longFault))
}

// planEvictionPhase outlasts a first quarantine of 30 s, after which senders probe the blackholes again.
func (l *lab) planEvictionPhase() step {
	return combineSerial(recoveryDelay, l.planFault(audit.ActionBlackhole, 45*time.Second, l.listNodes(audit.RoleRelay)[:3]...))
}

// planFallbackPhase first restarts the senders, so that no relay is attached over TCP already.
func (l *lab) planFallbackPhase() step {
	return combineSerial(shortFault, l.planUserFaults(audit.ActionKill, time.Second), l.planUserFaults(audit.ActionBlockUDP, longFault), planDelay(0))
}

// planFallbackOutagePhase interrupts the users' links while they depend on TCP, and again after UDP has returned.
// Each outage ends just after a retransmission, whose interval TCP has doubled from 0.2 s.
func (l *lab) planFallbackOutagePhase() step {
	const shortOutage = 7 * time.Second
	outages := combineSerial(2*shortFault, l.planLinkOutages(shortOutage), l.planLinkOutages(2*shortOutage))
	return combineSerial(shortFault, combineParallel(l.planUserFaults(audit.ActionBlockUDP, 45*time.Second), outages), l.planLinkOutages(shortOutage), planDelay(shortFault))
}

// planFallbackAddressPhase changes the users' addresses while they depend on TCP, and again as UDP returns.
func (l *lab) planFallbackAddressPhase() step {
	change := l.planUserFaults(audit.ActionChangeAddress, 0)
	return combineSerial(recoveryDelay,
		combineParallel(l.planUserFaults(audit.ActionBlockUDP, longFault+shortFault), l.planWithIdleFlows(time.Second, change)),
		l.planWithIdleFlows(longFault, combineSerial(0, l.planUserFaults(audit.ActionBlockUDP, 2*shortFault), change)), planDelay(0))
}

// planFlappingPhase blocks UDP for about the time that activates TCP, repeatedly, during a transfer.
func (l *lab) planFlappingPhase() step {
	var blocks []step
	for _, duration := range []time.Duration{5 * time.Second, 2 * time.Second, 3 * time.Second} {
		blocks = append(blocks, l.planUserFaults(audit.ActionBlockUDP, duration))
	}
	transfer := planFlows(l.listNodes(audit.RoleSender)[0], 1, audit.Plan{UploadBytes: 6 << 20, DownloadBytes: 6 << 20})
	return combineSerial(recoveryDelay, combineParallel(transfer, combineSerial(recoveryDelay, blocks...)), planDelay(0))
}

// planRoamingPhase changes the users' addresses during a pause of their senders, an outage of their links, one of the directories, and a failover.
func (l *lab) planRoamingPhase() step {
	// An address change has no duration, so the random load alone might not meet it.
	senders, plan := l.listNodes(audit.RoleSender), audit.Plan{UploadBytes: 20_000, DownloadBytes: 20_000, IsPaced: true}
	streams := combineParallel(planFlows(senders[0], 1, plan), planFlows(senders[1], 1, plan))
	change := combineSerial(recoveryDelay, l.planUserFaults(audit.ActionChangeAddress, 0))
	return combineSerial(shortFault,
		combineParallel(l.planUserFaults(audit.ActionPause, harmlessPause), change),
		l.planWithIdleFlows(longFault+shortFault, combineParallel(l.planUserFaults(audit.ActionPartition, longFault), change)),
		combineParallel(l.planFault(audit.ActionPartition, longFault, l.listNodes(audit.RoleDirectory)...), change, streams),
		combineParallel(streams, combineSerial(time.Second, combineParallel(l.planActiveGatewayFault(audit.ActionKill, longFault), change))))
}

// planRebindingPhase flushes the NATs of the users and then of the relays, each 1 s before the responses. Then two thirds of the relays change their addresses in turn.
func (l *lab) planRebindingPhase() step {
	const groupSize = relayCount / 3
	relays := l.listNodes(audit.RoleRelay)
	var steps []step
	if l.HasNAT {
		steps = append(steps, l.planWithIdleFlows(time.Second, l.planUserFaults(audit.ActionFlushNAT, 0)), l.planWithIdleFlows(time.Second, l.planFault(audit.ActionFlushNAT, 0, relays...)))
	}
	for group := range slices.Chunk(relays[:2*groupSize], groupSize) {
		steps = append(steps, l.planFault(audit.ActionChangeAddress, 0, group...))
	}
	return combineSerial(shortFault, steps...)
}

func (l *lab) planDrainNoDirectoryPhase() step {
	return combineSerial(shortFault, combineParallel(
		l.planFault(audit.ActionPartition, 2*longFault, l.listNodes(audit.RoleDirectory)...),
		l.planWithIdleFlows(longFault, l.planActiveGatewayFault(audit.ActionDrain, 0))), planDelay(0))
}
