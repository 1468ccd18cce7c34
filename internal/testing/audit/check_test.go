package audit

import (
	"io"
	"maps"
	"slices"
	"testing"
)

const testGateway = "198.18.0.1"

// testRun is a correct record of one flow from 100 s to 130 s, which a case then alters.
type testRun struct {
	client, origin Record
	extra          []Record
	faults         []Fault
}

func newTestRun(id FlowID, start Seconds) *testRun {
	client := Record{
		Plan: Plan{ID: id, UploadBytes: 1000, DownloadBytes: 1000}, ReadBytes: 1000, WrittenBytes: 1000, Outcome: OutcomeEOF,
		StartTime: start, ConnectTime: start, FirstWriteTime: start, FINTime: start, ReadEndTime: start + 30, EndTime: start + 30,
	}
	origin := client
	client.Client, origin.Gateway, origin.FirstWriteTime = "user", testGateway, start+1
	return &testRun{client: client, origin: origin}
}

func (r *testRun) addFault(start, end Seconds, role Role, host string, action Action) *testRun {
	r.faults = append(r.faults, Fault{Start: start, End: end, Role: role, Host: host, Action: action, EarlyBytes: 1})
	return r
}

func (r *testRun) breakFlow() { r.client.Outcome = OutcomeReset }

func (r *testRun) refuseFlow(reply byte) {
	r.client = Record{Plan: r.client.Plan, Client: "user", StartTime: 100, EndTime: 101, Outcome: OutcomeRefused, Reply: reply}
	r.origin = r.client
}

// delayOpen moves the connection to connectTime.
func (r *testRun) delayOpen(connectTime Seconds) {
	r.client.ConnectTime, r.origin.StartTime, r.origin.ConnectTime = connectTime, connectTime, connectTime
}

// breakIdleFlow resets a flow whose upload ends at 100 s and whose response starts at responseTime.
func (r *testRun) breakIdleFlow(responseTime Seconds) {
	r.origin.ReadEndTime, r.origin.FirstWriteTime = 100, responseTime
	r.breakFlow()
}

// delayEOF makes the half-closed client wait for EOF from 102 s to 130 s. The origin's last read returns at uploadEndTime.
func (r *testRun) delayEOF(uploadEndTime Seconds) *testRun {
	r.client.Gaps, r.origin.ReadEndTime = []Gap{{102, 130, 1000}}, uploadEndTime
	return r
}

func TestEveryRuleFindsItsViolation(t *testing.T) {
	for name, test := range map[string]struct {
		expected Rule
		alter    func(r *testRun)
	}{
		"correct":            {"", func(*testRun) {}},
		"wrong byte":         {RuleIntegrity, func(r *testRun) { r.origin.Outcome = OutcomeCorrupt }},
		"unwritten byte":     {RuleIntegrity, func(r *testRun) { r.origin.WrittenBytes-- }},
		"second connection":  {RuleIntegrity, func(r *testRun) { r.extra = []Record{newTestRun(1, 101).origin} }},
		"flow of no client":  {RuleIntegrity, func(r *testRun) { r.extra = []Record{newTestRun(9, 101).origin} }},
		"short download":     {RuleTruncation, func(r *testRun) { r.client.ReadBytes-- }},
		"short upload":       {RuleTruncation, func(r *testRun) { r.origin.ReadBytes, r.client.FINTime = 999, 120 }},
		"EOF for a reset":    {RuleTruncation, func(r *testRun) { r.client.Plan.EndsWithReset, r.origin.Plan.EndsWithReset = true, true }},
		"undelivered upload": {RuleConfirmation, func(r *testRun) { r.origin.ReadBytes, r.origin.Outcome = 10, OutcomeReset }},
		"download stall":     {RuleStall, func(r *testRun) { r.client.Gaps = []Gap{{102, 112.1, 7}} }},
		"upload stall":       {RuleStall, func(r *testRun) { r.origin.Gaps = []Gap{{102, 112.1, 7}} }},
		"header stall":       {RuleStall, func(r *testRun) { r.origin.ConnectTime = 111 }},
		"silent origin":      {"", func(r *testRun) { r.client.Gaps, r.origin.FirstWriteTime = []Gap{{100, 120, 0}}, 119 }},
		"paused sender": {"", func(r *testRun) {
			r.addFault(102, 107, RoleSender, "user", ActionPause).client.Gaps = []Gap{{102, 113, 7}}
		}},
		"stall without link": {RuleStall, func(r *testRun) {
			r.addFault(102, 114, RoleSender, "user", ActionPartition).client.Gaps = []Gap{{102, 114, 7}}
		}},
		"timeout":            {RuleResolution, func(r *testRun) { r.client.Outcome = OutcomeTimeout }},
		"no final record":    {RuleResolution, func(r *testRun) { r.client.Outcome = "" }},
		"relay breaks flow":  {RuleSurvival, func(r *testRun) { r.addFault(101, 120, RoleRelay, "relay", ActionKill).breakFlow() }},
		"directory breaks":   {RuleSurvival, func(r *testRun) { r.addFault(101, 120, RoleDirectory, AllHosts, ActionKill).breakFlow() }},
		"short pause breaks": {RuleSurvival, func(r *testRun) { r.addFault(101, 106, RoleGateway, testGateway, ActionPause).breakFlow() }},
		"other gateway":      {RuleSurvival, func(r *testRun) { r.addFault(10, 120, RoleGateway, "198.18.0.2", ActionKill).breakFlow() }},
		"own gateway":        {"", func(r *testRun) { r.addFault(101, 127.9, RoleGateway, testGateway, ActionKill).breakFlow() }},
		"late reset":         {RuleReset, func(r *testRun) { r.addFault(101, 127.7, RoleGateway, testGateway, ActionKill).breakFlow() }},
		"overload breaks":    {RuleSurvival, func(r *testRun) { r.addFault(101, 120, RoleSender, AllHosts, ActionOverload).breakFlow() }},
		"overload refuses": {"", func(r *testRun) {
			r.addFault(99, 120, RoleSender, AllHosts, ActionOverload).refuseFlow(replyOverloaded)
		}},
		"failover":      {"", func(r *testRun) { r.addFault(91, 120, RoleGateway, testGateway, ActionKill).refuseFlow(3) }},
		"late failover": {RuleAvailability, func(r *testRun) { r.addFault(89, 120, RoleGateway, testGateway, ActionKill).refuseFlow(3) }},
		"no new flow":   {RuleFailover, func(r *testRun) { r.addFault(95, 120, RoleGateway, testGateway, ActionKill).client.ConnectTime = 106 }},
		"revoked user":  {RuleRevocation, func(r *testRun) { r.addFault(101, 200, RoleSender, "user", ActionRevoke) }},
		"late eviction": {RuleEviction, func(r *testRun) {
			r.addFault(101, 121, RoleRelay, "relay", ActionBlackhole).faults[0].LateBytes = 50_000
		}},
		"user within budget": {"", func(r *testRun) {
			r.addFault(101, 126, RoleRelay, "relay", ActionBlackhole).faults[0].LateUserBytes = 5596
		}},
		"user above budget": {RuleEviction, func(r *testRun) {
			r.addFault(101, 126, RoleRelay, "relay", ActionBlackhole).faults[0].LateUserBytes = 5597
		}},
		"bypass": {RuleBypass, func(r *testRun) { r.origin.Gateway = r.client.Client }},
		"late burst": {RuleEviction, func(r *testRun) {
			r.addFault(101, 200, RoleRelay, "relay", ActionBlackhole).faults[0].LateExcessBytes = 1228
		}},
		"UDP block breaks":   {RuleSurvival, func(r *testRun) { r.addFault(101, 120, RoleSender, "user", ActionBlockUDP).breakFlow() }},
		"fault without load": {RuleCoverage, func(r *testRun) { r.addFault(300, 310, RoleRelay, "relay", ActionKill) }},
		"only revoked load": {RuleCoverage, func(r *testRun) {
			r.addFault(90, 200, RoleSender, "user", ActionRevoke).addFault(95, 120, RoleRelay, "relay", ActionKill).refuseFlow(2)
		}},
		"loss without drops": {RuleCoverage, func(r *testRun) { r.addFault(101, 120, RoleRelay, AllHosts, ActionRandomLoss).faults[0].EarlyBytes = 0 }},
		"loss breaks":        {RuleSurvival, func(r *testRun) { r.addFault(101, 120, RoleRelay, AllHosts, ActionRandomLoss).breakFlow() }},

		"EOF after slow upload":    {"", func(r *testRun) { r.delayEOF(120) }},
		"late EOF after upload":    {RuleStall, func(r *testRun) { r.delayEOF(119.9) }},
		"EOF after stalled upload": {RuleStall, func(r *testRun) { r.delayEOF(129).origin.Gaps = []Gap{{110, 120.1, 7}} }},
		"EOF before half-close":    {RuleStall, func(r *testRun) { r.delayEOF(129).client.FINTime = 125 }},
		"bytes behind slow upload": {RuleStall, func(r *testRun) { r.delayEOF(129).client.Gaps[0].Offset-- }},
		"upload reset only at origin": {RuleStall, func(r *testRun) {
			r.delayEOF(125)
			r.origin.Outcome, r.origin.Gaps = OutcomeReset, []Gap{{119.9, 125, 1000}}
		}},

		"closed client":              {"", func(r *testRun) { r.client.Outcome = OutcomeClosed }},
		"closed client loses upload": {RuleSurvival, func(r *testRun) { r.client.Outcome, r.origin.Outcome = OutcomeClosed, OutcomeReset }},
		"timely revocation":          {"", func(r *testRun) { r.addFault(124.6, 200, RoleSender, "user", ActionRevoke) }},
		"late revocation":            {RuleRevocation, func(r *testRun) { r.addFault(124.4, 200, RoleSender, "user", ActionRevoke) }},

		"answer at 19 s": {"", func(r *testRun) { r.delayOpen(119) }},
		"late answer":    {RuleResolution, func(r *testRun) { r.delayOpen(119.1) }},
		"late refusal": {RuleResolution, func(r *testRun) {
			r.addFault(99, 150, RoleSender, "user", ActionPartition).refuseFlow(3)
			r.client.EndTime, r.origin.EndTime = 119.1, 119.1
		}},

		"timely recovery":          {"", func(r *testRun) { r.addFault(95, 107, RoleSender, "user", ActionPartition).delayOpen(110) }},
		"late recovery":            {RuleRecovery, func(r *testRun) { r.addFault(95, 107, RoleSender, "user", ActionPartition).delayOpen(110.1) }},
		"slow open after recovery": {RuleRecovery, func(r *testRun) { r.addFault(20, 96, RoleSender, "user", ActionDropInbound).delayOpen(103.1) }},
		"slow open at new address": {RuleRecovery, func(r *testRun) { r.addFault(101, 101, RoleSender, "user", ActionChangeAddress).delayOpen(104.1) }},
		"recovery without gateway": {"", func(r *testRun) {
			r.addFault(95, 107, RoleSender, "user", ActionPartition).addFault(106, 112, RoleGateway, AllHosts, ActionPartition).delayOpen(113)
		}},

		"outage breaks idle flow": {RuleSurvival, func(r *testRun) { r.addFault(102, 162, RoleSender, "user", ActionPartition).breakIdleFlow(170) }},
		"outage above 60 s":       {"", func(r *testRun) { r.addFault(102, 163, RoleSender, "user", ActionPartition).breakIdleFlow(170) }},
		"response during outage":  {"", func(r *testRun) { r.addFault(102, 162, RoleSender, "user", ActionPartition).breakIdleFlow(125) }},
		"unconfirmed upload":      {"", func(r *testRun) { r.addFault(100.5, 160, RoleSender, "user", ActionPartition).breakIdleFlow(170) }},
		"NAT flush breaks":        {RuleSurvival, func(r *testRun) { r.addFault(101, 101, RoleRelay, AllHosts, ActionFlushNAT).breakFlow() }},
		"address change breaks":   {RuleSurvival, func(r *testRun) { r.addFault(101, 101, RoleSender, "user", ActionChangeAddress).breakFlow() }},

		"drain breaks":  {RuleSurvival, func(r *testRun) { r.addFault(101, 131, RoleGateway, testGateway, ActionDrain).breakFlow() }},
		"drain timeout": {"", func(r *testRun) { r.addFault(70, 131, RoleGateway, testGateway, ActionDrain).breakFlow() }},
		"open races drain": {"", func(r *testRun) {
			r.addFault(99.5, 120, RoleGateway, testGateway, ActionDrain).refuseFlow(replyOverloaded)
		}},
		"drain refuses": {RuleAvailability, func(r *testRun) {
			r.addFault(98, 120, RoleGateway, testGateway, ActionDrain).refuseFlow(replyOverloaded)
		}},
	} {
		run, earlier := newTestRun(1, 100), newTestRun(2, 1)
		earlier.origin.Gateway = "198.18.0.2"
		test.alter(run)
		report := Check(append([]Record{earlier.client, earlier.origin, run.client, run.origin}, run.extra...), run.faults)
		report.Print(io.Discard)
		expected := slices.DeleteFunc([]Rule{test.expected}, func(rule Rule) bool { return rule == "" })
		if violated := slices.Collect(maps.Keys(report.Violations)); !slices.Equal(violated, expected) {
			t.Errorf("%s: violated rules = %v, expected %v", name, violated, expected)
		}
	}
	if len(Check(nil, nil).Violations) == 0 {
		t.Error("an empty record passed")
	}
}

// The first gateway fails at 100 s and the second at 107 s, so the deadlines are 110 s and 117 s.
func TestFailoverWithConsecutiveGatewayFaults(t *testing.T) {
	const secondGateway = "198.18.0.2"
	faults := []Fault{
		{Start: 100, End: 105, Role: RoleGateway, Host: testGateway, Action: ActionKill},
		{Start: 107, End: 119, Role: RoleGateway, Host: secondGateway, Action: ActionKill},
	}
	type connection struct {
		client, gateway        string
		startTime, connectTime Seconds
	}
	afterSecondFault := connection{"user", testGateway, 108.5, 110.2}
	for name, test := range map[string]struct {
		connections   []connection
		expectedCount int
	}{
		"two timely failovers":          {[]connection{{"user", secondGateway, 101.5, 102.75}, afterSecondFault}, 0},
		"no first failover":             {[]connection{{"user", testGateway, 101.5, 110.2}, afterSecondFault}, 1},
		"late second failover":          {[]connection{{"user", secondGateway, 101.5, 102.75}, {"user", testGateway, 108.5, 117.2}}, 1},
		"failover of another client":    {[]connection{{"other", secondGateway, 101.5, 102.75}, afterSecondFault}, 1},
		"connect within injectionDelay": {[]connection{{"user", secondGateway, 100.5, 100.6}, afterSecondFault}, 1},
	} {
		var records []Record
		for index, c := range test.connections {
			run := newTestRun(FlowID(index+1), c.startTime)
			run.client.Client, run.client.ConnectTime, run.origin.Gateway = c.client, c.connectTime, c.gateway
			records = append(records, run.client, run.origin)
		}
		if violations := Check(records, faults).Violations[RuleFailover]; len(violations) != test.expectedCount {
			t.Errorf("%s: failover violations = %q, expected %d", name, violations, test.expectedCount)
		}
	}
}

func FuzzParseFaults(fuzz *testing.F) {
	for _, text := range []string{"1 2.5 relay host-c kill\n\n", "1 2 relay all blackhole 3 4", "2 1 relay a kill", "1 2 relay a", "1 2 router a kill"} {
		fuzz.Add(text)
	}
	fuzz.Fuzz(func(t *testing.T, text string) {
		faults, _ := ParseFaults(text)
		for _, fault := range faults {
			if parsed, err := ParseFaults(fault.String()); err != nil || parsed[0].Action != fault.Action || fault.End < fault.Start {
				t.Errorf("fault %v is parsed as %v with error %v", fault, parsed, err)
			}
		}
	})
}
