package checker

import (
	"cmp"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// PromisedStall is the longest time for which a flow may make no progress.
const PromisedStall = 10 * time.Second

// SessionMonitor observes the source addresses of one session's flows. The zero value is ready.
type SessionMonitor struct {
	firstSource   netip.Addr
	firstSeconds  float64
	isMultiFlow   bool
	isMultiSource bool
}

// FlowMonitor observes both ends of one flow.
type FlowMonitor struct {
	// Upload runs from the application to the origin, and Download back.
	Upload, Download StreamMonitor

	user       *UserMonitor
	classIndex int
	scopes     []scopeID
	openTime   machine.Time
	acceptTime machine.Time
	// endTime is machine.Never until endEvent has ended the flow.
	endTime  machine.Time
	endEvent string
	// proxy is nil without Recorder.UsesOriginProxy.
	proxy *proxyState
	// source is the gateway's address as the origin sees it.
	source netip.Addr
	// stalls holds the longest stall so far for each query of StallSeconds.
	stalls          []longestStall
	isOpen          bool
	isCorrupt       bool
	isTruncated     bool
	isResetByOrigin bool
}

type longestStall struct {
	target  *accumulator
	seconds float64
}

// NewFlow starts observing a flow that the application opens now. Its upload starts with tag.
func (u *UserMonitor) NewFlow(now machine.Time, classIndex int, payloadSeed uint64, tag uint32) *FlowMonitor {
	f := &FlowMonitor{user: u, classIndex: classIndex, scopes: u.classScopes[classIndex], openTime: now, endTime: machine.Never}
	f.Upload = StreamMonitor{flow: f, Payload: newTaggedPayload(uint32(payloadSeed), tag)}
	f.Download = StreamMonitor{flow: f, Payload: NewPayload(uint32(payloadSeed >> 32))}
	if u.recorder.UsesOriginProxy {
		f.proxy = &proxyState{upload: waitQueue{stream: &f.Upload}, download: waitQueue{stream: &f.Download}}
	}
	return f
}

// GetOpenTime returns the time at which the application opened the flow.
func (f *FlowMonitor) GetOpenTime() machine.Time { return f.openTime }

func (f *FlowMonitor) addCount(quantity Quantity, seconds float64) {
	f.user.recorder.addAmount(quantity, f.scopes, f.user.Index, seconds, 1)
}

func (f *FlowMonitor) recordIncident(now machine.Time, kind, detail string) {
	r := f.user.recorder
	r.recordIncident(r.getSeconds(now), kind, "%s; user %d, gateway address %v, class %s, opened at %.3f s, upload %d of %d bytes, download %d of %d bytes",
		detail, f.user.Index, f.source, r.scenario.TrafficClasses[f.classIndex].Name, r.getSeconds(f.openTime),
		f.Upload.receivedBytes, f.Upload.sentBytes, f.Download.receivedBytes, f.Download.sentBytes)
}

// RecordRefusal records that the open failed.
func (f *FlowMonitor) RecordRefusal(now machine.Time) {
	r := f.user.recorder
	r.addSample(RefusalSeconds, f.scopes, r.getSeconds(f.openTime), now.Sub(f.openTime).Seconds())
}

// RecordAccept records that the application was told that it is connected.
func (f *FlowMonitor) RecordAccept(now machine.Time) {
	f.isOpen, f.acceptTime = true, now
	f.user.recorder.progress.OpenFlowCount++
	for target := range f.user.recorder.findAccumulators(StallSeconds, f.scopes) {
		f.stalls = append(f.stalls, longestStall{target: target})
	}
}

// RecordEnd records the end of an accepted flow at the application.
// brokenReason is empty unless the system ended the flow with an error.
func (f *FlowMonitor) RecordEnd(now machine.Time, brokenReason string) {
	if !f.isOpen {
		return
	}
	event := cmp.Or(brokenReason, "close by the application")
	f.Upload.restartWait(now, event)
	f.Download.restartWait(now, event)
	f.isOpen, f.endTime, f.endEvent = false, now, event
	r := f.user.recorder
	r.progress.OpenFlowCount--
	lifetime := f.getLifetime()
	r.addInterval(OpenFlowMilliseconds, f.scopes, lifetime, 1000, 0)
	r.addInterval(AcceptedFlows, f.scopes, lifetime, 0, 1)
	if f.proxy == nil {
		f.addStallSamples()
	} else {
		f.proxy.isEndDeferred = true
		f.resumeEnd()
	}
	if brokenReason != "" && !f.isResetByOrigin {
		f.addCount(BrokenFlows, lifetime[1])
		f.recordIncident(now, "broken flow", brokenReason)
	}
}

// RecordOriginReset records that the origin has reset the flow as the scenario asks. A later error is then no broken flow.
func (f *FlowMonitor) RecordOriginReset() { f.isResetByOrigin = f.isOpen }

// IsResetByOrigin reports whether RecordOriginReset was called before the flow's end.
func (f *FlowMonitor) IsResetByOrigin() bool { return f.isResetByOrigin }

// GetIdleTime returns for how long, with a ready reader and a working access link, no byte has been sent or received.
func (f *FlowMonitor) GetIdleTime(now machine.Time) time.Duration {
	if f.Download.isReaderBlocked {
		return 0
	}
	return f.user.getUpDuration(max(f.Upload.waitTime, f.Download.waitTime), now)
}

func (f *FlowMonitor) getLifetime() scenario.Window {
	return scenario.Window{f.user.recorder.getSecondsInRun(f.acceptTime), f.user.recorder.getSecondsInRun(f.endTime)}
}

func (f *FlowMonitor) addStallSamples() {
	for _, stall := range f.stalls {
		if stall.target.overlaps(f.getLifetime()) {
			stall.target.histogram.Add(stall.seconds)
		}
	}
	if r := f.user.recorder; f.proxy != nil {
		r.addSample(ProxyStallSeconds, fleetScopes, r.getSecondsInRun(f.endTime), f.proxy.longestStall.Seconds())
	}
}

// CheckDelivered compares the system's count of delivered upload bytes with
// what the origin has read. Call it after the origin has drained its socket.
// While IsEndDeferred, the comparison is deferred too.
func (f *FlowMonitor) CheckDelivered(endTime machine.Time, deliveredBytes int64, endedCleanly bool) {
	if f.IsEndDeferred() {
		f.proxy.deliveredBytes = deliveredBytes
		f.proxy.checkDelivered = func() { f.CheckDelivered(endTime, deliveredBytes, endedCleanly) }
		return
	}
	readBytes := f.Upload.receivedBytes
	if f.proxy != nil {
		readBytes -= f.proxy.lateBytes
	}
	difference := max(deliveredBytes-readBytes, 0)
	if f.proxy != nil && f.proxy.hasLostReports {
		difference = min(difference, f.proxy.lateBytes) // The other bytes may have been in a lost report.
	}
	if deliveredBytes < TagSize {
		difference = 0 // The origin cannot attribute the bytes of an incomplete tag.
	}
	if endedCleanly {
		difference = max(difference, f.Upload.sentBytes-deliveredBytes, deliveredBytes-f.Upload.sentBytes)
	}
	f.user.recorder.addSample(OvercountedBytes, f.scopes, f.user.recorder.getSecondsInRun(endTime), float64(difference))
	if difference > 0 {
		f.recordIncident(endTime, "overcount", "the delivered offset differs from the origin's count")
	}
}

// RecordSource records the address from which the flow reached the origin.
func (f *FlowMonitor) RecordSource(session *SessionMonitor, source netip.Addr) {
	f.user.recorder.countSource(f.scopes, f.user.recorder.getSeconds(f.openTime), source)
	f.source = source
	if !session.firstSource.IsValid() {
		session.firstSource, session.firstSeconds = source, f.user.recorder.getSeconds(f.openTime)
		return
	}
	if !session.isMultiFlow {
		session.isMultiFlow = true
		f.addCount(MultiFlowSessions, session.firstSeconds)
	}
	if !session.isMultiSource && source != session.firstSource {
		session.isMultiSource = true
		f.addCount(MultiAddressSessions, session.firstSeconds)
	}
}

// RecordIntegrityError counts the flow as corrupt, at most once.
func (f *FlowMonitor) RecordIntegrityError(now machine.Time, detail string) {
	if !f.isCorrupt {
		f.isCorrupt = true
		f.addCount(IntegrityErrors, f.user.recorder.getSecondsInRun(now))
		f.recordIncident(now, "integrity error", detail)
	}
}

// RecordTruncation counts the flow as silently truncated, at most once.
func (f *FlowMonitor) RecordTruncation(now machine.Time) {
	if !f.isTruncated {
		f.isTruncated = true
		f.addCount(SilentTruncations, f.user.recorder.getSecondsInRun(now))
		f.recordIncident(now, "silent truncation", "EOF before all sent bytes")
	}
}

// RecordUnattributedViolation counts IntegrityErrors or SilentTruncations for
// a connection at the origin whose flow is unknown.
func (r *Recorder) RecordUnattributedViolation(now machine.Time, quantity Quantity, detail string) {
	r.addAmount(quantity, fleetScopes, -1, r.getSecondsInRun(now), 1)
	r.recordIncident(r.getSeconds(now), "violation at the origin", "%s", detail)
}
