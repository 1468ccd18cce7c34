package audit

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
)

// flow joins both ends' records. A missing record is the zero value.
type flow struct {
	client, origin Record
	isDuplicated   bool
}

func (f flow) isComplete() bool { return f.client.Outcome == OutcomeEOF && f.client.Error == "" }

func (f flow) isBroken() bool {
	if f.client.Outcome == OutcomeClosed {
		return f.origin.Outcome != OutcomeEOF
	}
	isPlanned := f.client.Plan.EndsWithReset && f.origin.EndTime != 0 && f.origin.Error == ""
	return !isPlanned && (f.client.Outcome == OutcomeReset || f.client.Outcome == OutcomeEOF && f.client.Error != "")
}

// getAnswerTime returns when the open was accepted or refused.
func (f flow) getAnswerTime() Seconds { return cmp.Or(f.client.ConnectTime, f.client.EndTime) }

func joinRecords(records []Record) []flow {
	flows := map[FlowID]flow{}
	for _, record := range records {
		joined := flows[record.Plan.ID]
		if record.isClient() {
			joined.client = record
		} else {
			joined.isDuplicated = joined.isDuplicated || joined.origin.StartTime != 0 && joined.origin.StartTime != record.StartTime
			joined.origin = record
		}
		flows[record.Plan.ID] = joined
	}
	return slices.SortedFunc(maps.Values(flows), func(a, b flow) int { return cmp.Compare(a.client.StartTime, b.client.StartTime) })
}

// Report is the result of Check.
type Report struct {
	// Violations holds one description per violation of each rule.
	Violations map[Rule][]string
	flows      []flow
	faults     []Fault
}

// Check applies every rule to the records of one run.
func Check(records []Record, faults []Fault) *Report {
	report := &Report{Violations: map[Rule][]string{}, flows: joinRecords(records), faults: faults}
	for _, observed := range report.flows {
		for rule, isViolated := range flowRules {
			if isViolated(observed, faults) {
				report.addViolation(rule, "client %+v\n    origin %+v", observed.client, observed.origin)
			}
		}
	}
	if !slices.ContainsFunc(report.flows, flow.isComplete) {
		report.addViolation(RuleCoverage, "no flow is complete")
	}
	for _, fault := range faults {
		if len(report.selectFlows(fault)) == 0 || fault.hasByteCounts() && fault.EarlyBytes == 0 {
			report.addViolation(RuleCoverage, "no traffic met the fault %v", fault)
		}
		if fault.Role == RoleGateway && fault.Host != AllHosts {
			report.checkFailover(fault)
		}
		if fault.LateBytes > probeAllowanceBytes {
			report.addViolation(RuleEviction, "%d bytes after %d s: %v", fault.LateBytes, int(EvictionLimit), fault)
		}
		if fault.LateExcessBytes > 0 {
			report.addViolation(RuleEviction, "%d bytes beyond the probing allowance: %v", fault.LateExcessBytes, fault)
		}
		if budget := BudgetBurstBytes + int64(BudgetBytesPerSecond*max(0, fault.End-fault.Start-EvictionLimit)); fault.LateUserBytes > budget {
			report.addViolation(RuleEviction, "%d bytes from one user to one relay, expected at most %d: %v", fault.LateUserBytes, budget, fault)
		}
	}
	return report
}

// checkFailover requires a new connection by the recovery deadline for every client that was then waiting for one.
// Another outage excuses a flow that waits, but does not invalidate a flow that connected.
func (r *Report) checkFailover(fault Fault) {
	deadline, isWaiting, hasConnected := fault.getRecoveryDeadline(), map[string]bool{}, map[string]bool{}
	for _, observed := range r.flows {
		client := observed.client
		hasOtherOutage := slices.ContainsFunc(r.faults, func(other Fault) bool {
			return other != fault && other.isOutage() && other.matchesFlow(observed) && other.Start < deadline && other.End > fault.Start
		})
		switch {
		case client.StartTime < fault.Start+injectionDelay || client.StartTime > deadline:
		case client.ConnectTime != 0 && client.ConnectTime <= deadline:
			hasConnected[client.Client] = true
		case client.EndTime > deadline && !hasOtherOutage:
			isWaiting[client.Client] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(isWaiting)) {
		if !hasConnected[name] {
			r.addViolation(RuleFailover, "client %s has no new flow within %d s of %v", name, int(stallLimit), fault)
		}
	}
}

func (r *Report) addViolation(rule Rule, format string, arguments ...any) {
	r.Violations[rule] = append(r.Violations[rule], fmt.Sprintf(format, arguments...))
}

// selectFlows returns the flows that met fault. The opens of a revoked user meet only the revocation.
func (r *Report) selectFlows(fault Fault) []flow {
	return slices.DeleteFunc(slices.Clone(r.flows), func(observed flow) bool {
		return !fault.overlapsFlow(observed, fault.End) || slices.ContainsFunc(r.faults, func(other Fault) bool {
			return other != fault && other.Action == ActionRevoke && other.matchesFlow(observed) && other.Start < observed.client.StartTime
		})
	})
}

// String formats s with millisecond precision.
func (s Seconds) String() string { return fmt.Sprintf("%.3f", float64(s)) }

// Print writes a row per fault, a verdict per rule and the first violations of each.
func (r *Report) Print(output io.Writer) {
	const exampleCount = 4
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FAULT\tFLOWS\tCOMPLETE\tBROKEN\tREFUSED\tVERIFIED MB\tLONGEST STALL S\tLONGEST OPEN S")
	for _, fault := range r.faults {
		r.printRow(table, fmt.Sprintf("%s %s %s, %.0f s", fault.Role, fault.Host, fault.Action, fault.End-fault.Start), r.selectFlows(fault))
	}
	r.printRow(table, "whole run", r.flows)
	_ = table.Flush()
	for _, rule := range append(slices.Sorted(maps.Keys(flowRules)), RuleFailover, RuleEviction, RuleCoverage) {
		violations := r.Violations[rule]
		fmt.Fprintf(output, "%-14s %d violations\n", rule, len(violations))
		for _, description := range violations[:min(len(violations), exampleCount)] {
			fmt.Fprintln(output, "   ", description)
		}
	}
}

func (r *Report) printRow(output io.Writer, name string, flows []flow) {
	var completeCount, brokenCount, refusedCount, verifiedBytes int64
	var longestStall, longestOpen Seconds
	for _, observed := range flows {
		switch {
		case observed.isComplete():
			completeCount++
		case observed.isBroken():
			brokenCount++
		case observed.client.Outcome == OutcomeRefused:
			refusedCount++
		}
		verifiedBytes += observed.client.ReadBytes + observed.origin.ReadBytes
		longestStall, longestOpen = max(longestStall, observed.measureStall(r.faults)), max(longestOpen, observed.measureOpen(r.faults))
	}
	fmt.Fprintf(output, "%s\t%d\t%d\t%d\t%d\t%.1f\t%.2f\t%.2f\n",
		name, len(flows), completeCount, brokenCount, refusedCount, float64(verifiedBytes)/1e6, longestStall, longestOpen)
}
