//go:build linux

package lab

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"lirra.example/lirra/internal/testing/audit"
)

// minDataLength separates data packets from heartbeats, receipts and acknowledgments.
const minDataLength = 600

// joinAddresses includes each node's alternate address, so that a filter outlasts changeAddress.
func joinAddresses(nodes []*node) string {
	var addresses []string
	for _, n := range nodes {
		addresses = append(addresses, n.ip.String(), n.ip.Next().String())
	}
	return strings.Join(addresses, ",")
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
func (l *lab) filterPackets(ctx context.Context, fault *audit.Fault, inner step, nodes []*node) error {
	inbound, outbound := "ip daddr {"+joinAddresses(nodes)+"}", "ip saddr {"+joinAddresses(nodes)+"}"
	table, rules := fmt.Sprint(nodes[0].getName(), "-", len(nodes), "-", fault.Action), map[audit.Action]string{
		audit.ActionDropInbound:  inbound + " drop",
		audit.ActionDropOutbound: outbound + " drop",
		audit.ActionPartition:    inbound + " drop; " + outbound + " drop",
		audit.ActionBlackhole: fmt.Sprintf("%s meta length > %d counter; %s; %s meta length > %[2]d drop",
			inbound, minDataLength, l.buildUserCounterRules(nodes), outbound),
		audit.ActionBlockUDP: inbound + " ip protocol udp drop; " + outbound + " ip protocol udp drop",
	}
	err := l.addFilterTable(table, rules[fault.Action])
	if err != nil {
		return err
	}
	if fault.Action == audit.ActionBlackhole {
		err = l.measureBlackhole(ctx, table, fault, inner)
	} else {
		err = inner(ctx)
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

// buildUserCounterRules has three counters for each sender and each of relays: the sender's datagrams, the relay's
// to it, and the large ones of both beyond the token bucket. The size of an nftables bucket is its burst plus one second of its rate.
func (l *lab) buildUserCounterRules(relays []*node) string {
	var rules []string
	for _, sender := range l.hosts[audit.RoleSender] {
		for _, relay := range relays {
			rules = append(rules,
				fmt.Sprintf("ip saddr %v ip daddr %v ip protocol udp counter", sender, relay.ip),
				fmt.Sprintf("ip saddr %v ip daddr %v ip protocol udp counter", relay.ip, sender),
				fmt.Sprintf("ip saddr {%v,%v} ip daddr {%[1]v,%v} ip protocol udp meta length > %d limit rate over %d bytes/second burst %d bytes counter",
					sender, relay.ip, minDataLength, audit.BudgetBytesPerSecond, audit.BudgetBurstBytes-audit.BudgetBytesPerSecond))
		}
	}
	return strings.Join(rules, "; ")
}

// measureBlackhole runs inner, which must outlast EvictionLimit.
// The first counter of table has all data packets, and the others are those of buildUserCounterRules.
func (l *lab) measureBlackhole(ctx context.Context, table string, fault *audit.Fault, inner step) error {
	const headerSize = 28
	var early []counter
	runError := combineParallel(inner, combineSerial(time.Duration(audit.EvictionLimit)*time.Second, func(context.Context) (err error) {
		early, err = l.readCounters(table)
		return err
	}))(ctx)
	total, err := l.readCounters(table)
	if err = errors.Join(runError, err); err != nil {
		return err
	}
	fault.EarlyBytes, fault.LateBytes = early[0].byteCount, total[0].byteCount-early[0].byteCount
	getPayloadBytes := func(index int) int64 {
		return total[index].byteCount - early[index].byteCount - headerSize*(total[index].packetCount-early[index].packetCount)
	}
	for index := 1; index < len(total); index += 3 {
		fault.LateUserBytes = max(fault.LateUserBytes, getPayloadBytes(index)+getPayloadBytes(index+1))
		fault.LateExcessBytes += total[index+2].byteCount - early[index+2].byteCount
	}
	return nil
}
