//go:build linux

package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/testing/audit"
)

func (l *lab) planFault(action audit.Action, duration time.Duration, nodes ...*node) step {
	return l.planFaultDuring(action, planDelay(duration), nodes...)
}

// planFaultDuring applies action to nodes of one role while inner runs. A restart ends when the nodes are ready.
// A drain, an address change and a NAT flush have no duration, and ignore inner.
func (l *lab) planFaultDuring(action audit.Action, inner step, nodes ...*node) step {
	return func(ctx context.Context) (err error) {
		fault := audit.Fault{Start: audit.GetTime(), Role: nodes[0].role, Host: nodes[0].ip.String(), Action: action}
		if len(nodes) == len(l.hosts[fault.Role]) {
			fault.Host = audit.AllHosts
		} else if len(nodes) > 1 {
			fault.Host += fmt.Sprint("+", len(nodes)-1)
		}
		switch action {
		case audit.ActionPause:
			err = errors.Join(signalNodes(nodes, syscall.SIGSTOP), inner(ctx), signalNodes(nodes, syscall.SIGCONT))
		case audit.ActionKill, audit.ActionRestartEmpty, audit.ActionRestartOld:
			err = restartNodes(ctx, action, inner, nodes)
		case audit.ActionPowerLoss:
			err = l.interruptPower(ctx, inner, nodes)
		case audit.ActionDrain:
			err = drainNodes(ctx, nodes)
		case audit.ActionChangeAddress:
			err = applyToNodes(nodes, (*node).changeAddress)
		case audit.ActionFlushNAT:
			err = applyToNodes(nodes, (*node).flushNAT)
		case audit.ActionOverload:
			err = overloadSenders(ctx, inner, nodes)
		default:
			err = l.filterPackets(ctx, &fault, inner, nodes)
		}
		return errors.Join(err, l.logFault(fault))
	}
}

func signalNodes(nodes []*node, signal syscall.Signal) error {
	return applyToNodes(nodes, func(n *node) error {
		if info, err := lifecycle.ReadProcessInfo(n.getStateDirectory()); err == nil && info.ServingPID != 0 {
			return syscall.Kill(info.ServingPID, signal)
		}
		return n.process.Process.Signal(signal)
	})
}

func (n *node) killProcess() error {
	if info, err := lifecycle.ReadProcessInfo(n.getStateDirectory()); err == nil && info.CrashCount > 0 {
		return errors.Join(fmt.Errorf("the serving process of %s has crashed %d times", n.getName(), info.CrashCount), stopProcess(n.process, syscall.SIGKILL))
	}
	if err := stopProcess(n.process, syscall.SIGKILL); n.process.ProcessState.Exited() {
		return errors.Join(fmt.Errorf("%s exited before SIGKILL", n.getName()), err)
	}
	return nil
}

func restartNodes(ctx context.Context, action audit.Action, inner step, nodes []*node) error {
	err := applyToNodes(nodes, func(n *node) error {
		return errors.Join(n.killProcess(), n.replaceState(action))
	})
	if err = errors.Join(err, inner(ctx)); err != nil {
		return err
	}
	return startLirraNodes(ctx, nodes)
}

// drainNodes requires exit status 0 after SIGTERM, and restarts the nodes.
func drainNodes(ctx context.Context, nodes []*node) error {
	if err := applyToNodes(nodes, func(n *node) error { return stopProcess(n.process, syscall.SIGTERM) }); err != nil {
		return fmt.Errorf("draining a %s: %w", nodes[0].role, err)
	}
	return startLirraNodes(ctx, nodes)
}

// planFlows runs count flows of plan through a sender, and waits for them.
func planFlows(sender *node, count int, plan audit.Plan) step {
	return func(ctx context.Context) error {
		plansJSON, _ := json.Marshal(slices.Repeat([]audit.Plan{plan}, count)) // A Plan has only numbers and booleans.
		client, err := sender.startClient("--plans", string(plansJSON))
		if err != nil {
			return err
		}
		defer context.AfterFunc(ctx, func() { _ = client.Process.Kill() })()
		return client.Wait()
	}
}

// overloadSenders offers several times the relays' capacity, and waits for the accepted flows.
func overloadSenders(ctx context.Context, inner step, nodes []*node) error {
	var stopSteps []step
	err := applyToNodes(nodes, func(n *node) error {
		client, err := n.startClient("--rate", fmt.Sprint(25*n.lab.getFlowsPerSecond()))
		stopSteps = append(stopSteps, func(context.Context) error { return stopProcess(client, syscall.SIGTERM) })
		return err
	})
	return errors.Join(err, inner(ctx), combineParallel(stopSteps...)(ctx))
}

// planActiveGatewayFault selects, when it runs, the gateway of the most recent flow.
func (l *lab) planActiveGatewayFault(action audit.Action, duration time.Duration) step {
	return func(ctx context.Context) error {
		records, err := audit.ReadRecords(l.OutputDirectory)
		var latest audit.Record
		for _, record := range records {
			if record.Gateway != "" && record.StartTime > latest.StartTime {
				latest = record
			}
		}
		for _, gateway := range l.listNodes(audit.RoleGateway) {
			if err == nil && gateway.ip.String() == latest.Gateway {
				return l.planFault(action, duration, gateway)(ctx)
			}
		}
		return errors.Join(errors.New("no gateway has carried a flow"), err)
	}
}

// startSpareRelays makes each cell larger than a window.
func (l *lab) startSpareRelays(ctx context.Context) error {
	relays, err := l.addNodes(audit.RoleRelay, spareRelayCount)
	if err != nil {
		return err
	}
	return startLirraNodes(ctx, relays)
}

// planWindowFault selects, when it runs, every relay that the sender's status lists in a window.
func (l *lab) planWindowFault(action audit.Action, sender *node) step {
	return func(ctx context.Context) error {
		relaysByID := map[string]*node{}
		for _, relay := range l.listNodes(audit.RoleRelay) {
			status, err := relay.fetchStatus()
			if err != nil {
				return err
			}
			relaysByID[status.Relay.ID] = relay
		}
		status, err := sender.fetchStatus()
		var window []*node
		for _, destination := range status.Sender.Destinations {
			for _, member := range destination.Relays {
				window = append(window, relaysByID[member.Relay])
			}
		}
		if err != nil || len(window) == 0 || slices.Contains(window, nil) {
			return errors.Join(fmt.Errorf("the window of %s is empty or has an unknown relay: %+v", sender.getName(), status), err)
		}
		relays := slices.DeleteFunc(l.listNodes(audit.RoleRelay), func(n *node) bool { return !slices.Contains(window, n) })
		return l.planFault(action, longFault, relays...)(ctx)
	}
}

func (l *lab) revokeUser(ctx context.Context) error {
	host := l.hosts[audit.RoleSender][revokedSenderIndex].String()
	if _, err := l.runOperatorCommand("revoke", revokedUserName); err != nil {
		return err
	}
	l.revocation = &audit.Fault{Start: audit.GetTime(), Role: audit.RoleSender, Host: host, Action: audit.ActionRevoke}
	return l.publishChanges(ctx)
}
