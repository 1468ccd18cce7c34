package audit

import (
	"cmp"
	"slices"
)

const (
	// EvictionLimit is the time after which a blackhole must get no new data.
	EvictionLimit Seconds = 15
	stallLimit    Seconds = 10
	// openLimit is the time by which an open must be accepted or refused.
	openLimit           Seconds = 19
	senderRecoveryLimit Seconds = 3
	// idleOutageLimit is the longest outage of the user's link that an idle flow must survive.
	idleOutageLimit Seconds = 60
	drainTimeout    Seconds = 60
	// resetLimit is the documented "at once" for a sender whose next packet is a keepalive, up to 2 s later, plus a round trip.
	resetLimit Seconds = 2.2
	// confirmationMargin is the time after which a sender must know that the origin has read its FIN.
	confirmationMargin Seconds = 1
	// revocationLimit is the documented "about 5 s" plus the time to publish the manifest.
	revocationLimit Seconds = 5.5
	// harmlessPause is the documented 5 s plus the latency of the signals.
	harmlessPause Seconds = 5.2
	// injectionDelay bounds the time from the logged start of a fault to its effect.
	injectionDelay Seconds = 1
	// finMargin is the time by which a client's FIN must precede the origin's to have reached the sender first.
	finMargin Seconds = 0.02
	// maxBufferedUploadBytes fit a loopback socket buffer, so the FIN after them is visible at once.
	maxBufferedUploadBytes = 30_000
	// probeAllowanceBytes is three full-size probes from each end of three sessions.
	probeAllowanceBytes = 3 * 2 * 3 * 1400
	// BudgetBurstBytes is the size of the documented token bucket of one user at one dropping relay.
	BudgetBurstBytes = 4096
	// BudgetBytesPerSecond is its rate.
	BudgetBytesPerSecond = 150
	replyOverloaded      = 1
)

// Rule names one check. docs/audit.md maps promises to rules.
type Rule string

// The rules.
const (
	RuleIntegrity    Rule = "integrity"
	RuleTruncation   Rule = "truncation"
	RuleConfirmation Rule = "confirmation"
	RuleStall        Rule = "stall"
	RuleResolution   Rule = "resolution"
	RuleSurvival     Rule = "survival"
	RuleAvailability Rule = "availability"
	RuleRecovery     Rule = "recovery"
	RuleReset        Rule = "reset"
	RuleRevocation   Rule = "revocation"
	RuleBypass       Rule = "bypass"
	RuleFailover     Rule = "failover"
	RuleEviction     Rule = "eviction"
	RuleCoverage     Rule = "coverage"
)

var flowRules = map[Rule]func(flow, []Fault) bool{
	RuleIntegrity:    flow.violatesIntegrity,
	RuleTruncation:   flow.violatesTruncation,
	RuleConfirmation: flow.violatesConfirmation,
	RuleStall:        func(f flow, faults []Fault) bool { return f.measureStall(faults) > stallLimit },
	RuleResolution:   flow.violatesResolution,
	RuleSurvival:     flow.violatesSurvival,
	RuleAvailability: flow.violatesAvailability,
	RuleRecovery:     flow.violatesRecovery,
	RuleReset:        flow.violatesReset,
	RuleRevocation:   flow.violatesRevocation,
	RuleBypass:       func(f flow, _ []Fault) bool { return f.client.isClient() && f.origin.Gateway == f.client.Client },
}

// mayHaveLostClientRecord reports whether a power loss of the sender's machine explains a missing record.
func (f flow) mayHaveLostClientRecord(faults []Fault) bool {
	start := cmp.Or(f.client.StartTime, f.origin.StartTime)
	return slices.ContainsFunc(faults, func(fault Fault) bool {
		return fault.Role == RoleSender && fault.isCrash() &&
			(!f.client.isClient() || fault.matchesFlow(f)) && start <= fault.End && start >= fault.Start-Seconds(flowTimeout.Seconds())
	})
}

func (f flow) violatesIntegrity(faults []Fault) bool {
	isAltered := func(reader, writer Record) bool {
		return reader.Outcome == OutcomeCorrupt || writer.EndTime != 0 && reader.ReadBytes > writer.WrittenBytes
	}
	if f.isDuplicated || isAltered(f.client, f.origin) || isAltered(f.origin, f.client) {
		return true
	}
	if !f.client.isClient() {
		return !f.mayHaveLostClientRecord(faults)
	}
	return f.origin.StartTime != 0 && f.origin.Plan != f.client.Plan
}

func (f flow) violatesTruncation([]Fault) bool {
	client, origin := f.client, f.origin
	return client.Outcome == OutcomeEOF && (client.ReadBytes != client.Plan.DownloadBytes || client.Plan.EndsWithReset) ||
		origin.Outcome == OutcomeEOF && origin.ReadBytes != origin.Plan.UploadBytes
}

// violatesConfirmation finds a half-closed client that got EOF although the origin never got its bytes.
func (f flow) violatesConfirmation([]Fault) bool {
	client, origin := f.client, f.origin
	wasFINVisible := client.WrittenBytes <= maxBufferedUploadBytes && client.FINTime+finMargin < origin.FirstWriteTime
	return f.isComplete() && (origin.StartTime == 0 || wasFINVisible && origin.ReadBytes < client.WrittenBytes)
}

func (f flow) violatesResolution(faults []Fault) bool {
	return f.client.Outcome == OutcomeTimeout || f.measureOpen(faults) > openLimit ||
		f.client.isClient() && f.client.Outcome == "" && !f.mayHaveLostClientRecord(faults)
}

func (f flow) violatesSurvival(faults []Fault) bool {
	return f.isBroken() && !slices.ContainsFunc(faults, func(fault Fault) bool {
		mustSurvive := fault.isUserLinkOutage() && fault.End-fault.Start <= idleOutageLimit && f.isIdleDuring(fault)
		return fault.isOutage() && fault.overlapsFlow(f, fault.End) && !mustSurvive
	})
}

// isIdleDuring reports whether the upload was confirmed before the fault and the response began after it.
func (f flow) isIdleDuring(fault Fault) bool {
	origin := f.origin
	return origin.ReadEndTime != 0 && origin.ReadEndTime+confirmationMargin < fault.Start && origin.FirstWriteTime > fault.End
}

func (f flow) violatesAvailability(faults []Fault) bool {
	return f.client.Outcome == OutcomeRefused && !slices.ContainsFunc(faults, func(fault Fault) bool {
		if fault.Action == ActionDrain && fault.Role == RoleGateway && !fault.isOutage() {
			// The gateway refuses an open that was sent before the sender learned of the drain.
			return f.client.Reply == replyOverloaded && fault.overlapsFlow(f, fault.Start+injectionDelay)
		}
		isCause := fault.isOutage() || fault.Action == ActionOverload && f.client.Reply == replyOverloaded
		return isCause && fault.overlapsFlow(f, fault.getRecoveryDeadline())
	})
}

// hasOtherOutage reports whether an outage other than fault, or the recovery from it, concerns the flow between start and end.
func (f flow) hasOtherOutage(fault Fault, start, end Seconds, faults []Fault) bool {
	return slices.ContainsFunc(faults, func(other Fault) bool {
		return other != fault && other.isOutage() && other.matchesFlow(f) && other.Start < end && other.getRecoveryDeadline() > start
	})
}

// violatesRecovery finds an open that waited longer than senderRecoveryLimit after a fault of its sender had ended.
// It applies to every open that starts before, or up to stallLimit after, that end.
func (f flow) violatesRecovery(faults []Fault) bool {
	// An open has no gateway yet, so the outage of any gateway can delay it.
	open := flow{client: f.client}
	return slices.ContainsFunc(faults, func(fault Fault) bool {
		start := max(f.client.StartTime, fault.End)
		deadline := start + senderRecoveryLimit
		return fault.Role == RoleSender && fault.Action != ActionOverload && fault.Action != ActionRevoke &&
			fault.overlapsFlow(f, fault.End+stallLimit) &&
			f.measureWait(start, f.getAnswerTime(), false, faults) > senderRecoveryLimit && !open.hasOtherOutage(fault, start, deadline, faults)
	})
}

// violatesReset finds a flow whose client still waited for data resetLimit after the restart of its gateway.
func (f flow) violatesReset(faults []Fault) bool {
	return slices.ContainsFunc(faults, func(fault Fault) bool {
		deadline := max(fault.End, f.client.ConnectTime+Seconds(f.client.Plan.ReadDelay.Seconds())) + resetLimit
		return fault.Role == RoleGateway && fault.isCrash() && fault.matchesFlow(f) && f.origin.StartTime != 0 && f.origin.StartTime < fault.Start &&
			f.client.ReadEndTime > deadline && f.isBroken() && !f.hasOtherOutage(fault, fault.End, deadline, faults)
	})
}

func (f flow) violatesRevocation(faults []Fault) bool {
	return f.client.ConnectTime != 0 && slices.ContainsFunc(faults, func(fault Fault) bool {
		return fault.Action == ActionRevoke && fault.matchesFlow(f) && f.client.ReadEndTime > fault.Start+revocationLimit
	})
}

// measureWait returns the time from start to end in which the flow's sender was running.
// If isIdle is set it also omits outages of the sender's link, which idle flows survive.
func (f flow) measureWait(start, end Seconds, isIdle bool, faults []Fault) Seconds {
	wait := end - start
	for _, fault := range faults {
		if fault.Role == RoleSender && fault.matchesFlow(f) && (fault.Action == ActionPause || isIdle && fault.isOutage()) {
			wait -= max(0, min(end, fault.End)-max(start, fault.Start))
		}
	}
	return wait
}

func (f flow) measureOpen(faults []Fault) Seconds {
	return f.measureWait(f.client.StartTime, f.getAnswerTime(), false, faults)
}

// measureStall returns the longest time for which written bytes made no progress while the client saw no error.
func (f flow) measureStall(faults []Fault) Seconds {
	client, origin := f.client, f.origin
	if client.ConnectTime == 0 {
		return 0
	}
	longest := f.measureWait(client.ConnectTime, min(cmp.Or(origin.ConnectTime, client.EndTime), client.EndTime), false, faults)
	for _, gap := range origin.Gaps {
		isIdle := gap.Offset == client.WrittenBytes
		longest = max(longest, f.measureWait(gap.Start, min(gap.End, client.EndTime), isIdle, faults))
	}
	pendingTime := cmp.Or(origin.FirstWriteTime, client.EndTime)
	if origin.Outcome == OutcomeReset {
		pendingTime = min(pendingTime, origin.ReadEndTime)
	}
	for _, gap := range client.Gaps {
		// A sender cannot know of a message of which it has received nothing.
		isIdle := gap.Offset%chunkSize == 0 || gap.Offset == client.Plan.DownloadBytes || client.Plan.IsPaced
		start := max(gap.Start, pendingTime)
		if gap.Offset == client.Plan.DownloadBytes && origin.FINTime != 0 && client.FINTime != 0 && client.FINTime <= start {
			// RuleConfirmation forbids this EOF until the upload ends, and origin.Gaps covers the upload.
			start = max(start, origin.getLastProgressTime())
		}
		longest = max(longest, f.measureWait(start, gap.End, isIdle && origin.ReadBytes == client.WrittenBytes, faults))
	}
	return longest
}
