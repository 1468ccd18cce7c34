//go:build linux

package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"lirra.example/lirra/internal/audit"
)

// minDataLength separates data packets from heartbeats, receipts and acknowledgments.
const minDataLength = 600

func joinAddresses(nodes []*node) string {
	var addresses []string
	for _, n := range nodes {
		addresses = append(addresses, n.ip.String())
	}
	return strings.Join(addresses, ",")
}

// planFault applies action to nodes of one role for duration. A restart ends when the nodes are ready.
func (l *lab) planFault(action audit.Action, duration time.Duration, nodes ...*node) step {
	return func(ctx context.Context) (err error) {
		fault := audit.Fault{Start: audit.GetTime(), Role: nodes[0].role, Host: nodes[0].ip.String(), Action: action}
		if len(nodes) == len(l.hosts[fault.Role]) {
			fault.Host = audit.AllHosts
		} else if len(nodes) > 1 {
			fault.Host += fmt.Sprint("+", len(nodes)-1)
		}
		switch action {
		case audit.ActionPause:
			err = errors.Join(signalNodes(nodes, syscall.SIGSTOP), sleepFor(ctx, duration), signalNodes(nodes, syscall.SIGCONT))
		case audit.ActionKill, audit.ActionRestartEmpty, audit.ActionRestartOld:
			err = restartNodes(ctx, action, duration, nodes)
		case audit.ActionDrain:
			err = drainNodes(ctx, nodes)
		case audit.ActionChangeAddress:
			err = applyToNodes(nodes, (*node).changeAddress)
		case audit.ActionOverload:
			err = overloadSenders(ctx, duration, nodes)
		default:
			err = l.filterPackets(ctx, &fault, duration, nodes)
		}
		return errors.Join(err, l.logFault(fault))
	}
}

func signalNodes(nodes []*node, signal syscall.Signal) error {
	return applyToNodes(nodes, func(n *node) error { return n.process.Process.Signal(signal) })
}

func restartNodes(ctx context.Context, action audit.Action, duration time.Duration, nodes []*node) error {
	err := applyToNodes(nodes, func(n *node) error {
		if err := stopProcess(n.process, syscall.SIGKILL); n.process.ProcessState.Exited() {
			return errors.Join(fmt.Errorf("%s exited before SIGKILL", n.getName()), err)
		}
		return n.replaceState(action)
	})
	if err = errors.Join(err, sleepFor(ctx, duration)); err != nil {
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
func overloadSenders(ctx context.Context, duration time.Duration, nodes []*node) error {
	var steps []step
	for _, n := range nodes {
		steps = append(steps, func(ctx context.Context) error {
			client, err := n.startClient("--rate", fmt.Sprint(25*flowsPerSecond))
			return errors.Join(err, sleepFor(ctx, duration), stopProcess(client, syscall.SIGTERM))
		})
	}
	return combineParallel(steps...)(ctx)
}

func (l *lab) runNft(format string, arguments ...any) (string, error) {
	return runCommand("ip", "netns", "exec", l.router, "nft", fmt.Sprintf(format, arguments...))
}

func (l *lab) addFilterTable(table, rules string) error {
	_, err := l.runNft("table ip %s { chain forward { type filter hook forward priority filter; %s; }; }", table, rules)
	return err
}

// runWithRandomLoss spares the origin's packets, because the promises exclude stalls of its TCP connections.
func (l *lab) runWithRandomLoss(ctx context.Context, schedule step) error {
	const table = "random-loss"
	if l.LossPerMille == 0 {
		return schedule(ctx)
	}
	fault := audit.Fault{Start: audit.GetTime(), Role: audit.RoleRelay, Host: audit.AllHosts, Action: audit.ActionRandomLoss}
	rule := fmt.Sprintf("ip saddr != %v ip daddr != %[1]v numgen random mod 1000 < %d counter drop", l.hosts[audit.RoleOrigin][0], l.LossPerMille)
	if err := l.addFilterTable(table, rule); err != nil {
		return err
	}
	scheduleError := schedule(ctx)
	counters, err := l.readCounters(table)
	if err == nil {
		fault.EarlyBytes = counters[0].byteCount
	}
	return errors.Join(scheduleError, err, l.logFault(fault))
}

// filterPackets drops at the router, so that no node gets a send error.
func (l *lab) filterPackets(ctx context.Context, fault *audit.Fault, duration time.Duration, nodes []*node) error {
	inbound, outbound := "ip daddr {"+joinAddresses(nodes)+"}", "ip saddr {"+joinAddresses(nodes)+"}"
	table, rules := nodes[0].getName(), map[audit.Action]string{
		audit.ActionDropInbound:  inbound + " drop",
		audit.ActionDropOutbound: outbound + " drop",
		audit.ActionPartition:    inbound + " drop; " + outbound + " drop",
		audit.ActionBlackhole: fmt.Sprintf("%s meta length > %d counter; %s meta length > %[2]d drop; ", inbound, minDataLength, outbound) +
			l.buildUserCounterRules(nodes),
		audit.ActionBlockUDP: inbound + " ip protocol udp drop; " + outbound + " ip protocol udp drop",
	}
	err := l.addFilterTable(table, rules[fault.Action])
	if err != nil {
		return err
	}
	if fault.Action == audit.ActionBlackhole {
		err = l.measureBlackhole(ctx, table, fault, duration)
	} else {
		err = sleepFor(ctx, duration)
	}
	_, deleteError := l.runNft("delete table ip %s", table)
	return errors.Join(err, deleteError)
}

// counter is an nftables counter. Its bytes include the IP header.
type counter struct{ packetCount, byteCount int64 }

// readCounters returns the counters of table in the order of its rules. There is at least one.
func (l *lab) readCounters(table string) ([]counter, error) {
	listing, err := l.runNft("list table ip %s", table)
	var counters []counter
	for _, suffix := range strings.Split(listing, " counter ")[1:] {
		var parsed counter
		_, parseError := fmt.Sscanf(suffix, "packets %d bytes %d", &parsed.packetCount, &parsed.byteCount)
		counters, err = append(counters, parsed), errors.Join(err, parseError)
	}
	if err == nil && len(counters) == 0 {
		err = fmt.Errorf("table %s has no counter", table)
	}
	return counters, err
}

// buildUserCounterRules counts the datagrams from each sender to each of relays.
func (l *lab) buildUserCounterRules(relays []*node) string {
	var rules []string
	for _, sender := range l.hosts[audit.RoleSender] {
		for _, relay := range relays {
			rules = append(rules, fmt.Sprintf("ip saddr %v ip daddr %v ip protocol udp counter", sender, relay.ip))
		}
	}
	return strings.Join(rules, "; ")
}

// measureBlackhole waits for duration. The first counter of table has all data packets, and the others are those of buildUserCounterRules.
func (l *lab) measureBlackhole(ctx context.Context, table string, fault *audit.Fault, duration time.Duration) error {
	const headerSize = 28
	limit := time.Duration(audit.EvictionLimit) * time.Second
	var samples [][]counter
	for _, delay := range []time.Duration{limit, duration - limit} {
		sleepError := sleepFor(ctx, delay)
		counters, err := l.readCounters(table)
		if err = errors.Join(sleepError, err); err != nil {
			return err
		}
		samples = append(samples, counters)
	}
	early, total := samples[0], samples[1]
	fault.EarlyBytes, fault.LateBytes = early[0].byteCount, total[0].byteCount-early[0].byteCount
	for index := 1; index < len(total); index++ {
		payloadBytes := total[index].byteCount - early[index].byteCount - headerSize*(total[index].packetCount-early[index].packetCount)
		fault.LateUserBytes = max(fault.LateUserBytes, payloadBytes)
	}
	return nil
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

func (l *lab) revokeUser(context.Context) error {
	host := l.hosts[audit.RoleSender][revokedSenderIndex].String()
	if _, err := l.runOperatorCommand("revoke", revokedUserName); err != nil {
		return err
	}
	l.revocation = &audit.Fault{Start: audit.GetTime(), Role: audit.RoleSender, Host: host, Action: audit.ActionRevoke}
	_, err := l.runOperatorCommand("publish")
	return err
}
