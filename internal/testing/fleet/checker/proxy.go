package checker

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

// proxyState measures a flow at an origin proxy, whose timestamped reports arrive late and in order.
type proxyState struct {
	upload, download waitQueue
	lastReadTime     machine.Time
	longestStall     time.Duration
	// lateBytes reached the proxy's socket after the flow's end.
	lateBytes int64
	// checkDelivered is the deferred call of CheckDelivered with deliveredBytes, or nil.
	checkDelivered func()
	deliveredBytes int64
	isClosed       bool
	hasLostReports bool
	isEndDeferred  bool
}

// progressWait is an interval in which a ready reader lacked the byte at offset.
type progressWait struct {
	offset     int64
	start, end machine.Time
	event      string
}

// pendingRange holds the time from which the bytes before endOffset were available to the system.
type pendingRange struct {
	endOffset int64
	start     machine.Time
}

// waitQueue matches the waits of one stream with its pending ranges. Both are sorted by offset.
type waitQueue struct {
	stream *StreamMonitor
	waits  []progressWait
	ranges []pendingRange
}

// addWait records the part of wait in which its byte was pending, or queues it until that is known.
func (q *waitQueue) addWait(wait progressWait) {
	for len(q.ranges) > 0 && q.ranges[0].endOffset <= wait.offset {
		q.ranges = q.ranges[1:]
	}
	if len(q.ranges) == 0 {
		q.waits = append(q.waits, wait)
		return
	}
	proxy := q.stream.flow.proxy
	proxy.longestStall = max(proxy.longestStall, q.stream.recordStall(max(wait.start, q.ranges[0].start), wait.end, "stall", wait.event))
}

func (q *waitQueue) addRange(added pendingRange) {
	waits := q.waits
	q.ranges, q.waits = append(q.ranges, added), nil
	for _, wait := range waits {
		q.addWait(wait)
	}
}

// RecordProxyRead replaces Upload.RecordReceive for data that the proxy read at readTime.
// Its socket held none of data at drainTime.
func (f *FlowMonitor) RecordProxyRead(now, drainTime, readTime machine.Time, data []byte) {
	if len(data) == 0 {
		return
	}
	f.RecordProxyProgress(readTime)
	if drainTime > f.endTime {
		f.proxy.lateBytes += int64(len(data))
	}
	f.Upload.RecordReceive(now, data)
}

// RecordProxyProgress ends the wait for the next upload byte at readTime, or at the flow's end if that is earlier. It counts no byte.
func (f *FlowMonitor) RecordProxyProgress(readTime machine.Time) {
	wait := progressWait{f.Upload.receivedBytes, f.proxy.lastReadTime, readTime, "progress"}
	if readTime > f.endTime {
		wait.end, wait.event = f.endTime, f.endEvent
	}
	f.proxy.upload.addWait(wait)
	f.proxy.lastReadTime = readTime
}

// RecordProxyReceipt records that the proxy has had the download bytes before endOffset since receiptTime.
func (f *FlowMonitor) RecordProxyReceipt(receiptTime machine.Time, endOffset int64) {
	f.proxy.download.addRange(pendingRange{endOffset, receiptTime})
	f.resumeEnd()
}

// RecordProxyClose records that no further report of the proxy follows.
func (f *FlowMonitor) RecordProxyClose() {
	f.proxy.isClosed = true
	f.resumeEnd()
}

// RecordProxyLoss is RecordProxyClose when reports may be missing, so that the proxy's byte count is unknown.
// The caller must mark the run invalid.
func (f *FlowMonitor) RecordProxyLoss() {
	f.proxy.hasLostReports = true
	f.RecordProxyClose()
}

// IsEndDeferred reports whether the flow has ended and its evaluation waits for reports of the proxy.
func (f *FlowMonitor) IsEndDeferred() bool { return f.proxy != nil && f.proxy.isEndDeferred }

// HasSuspectUpload reports whether a deferred flow's upload violates a promise unless further reports arrive.
func (f *FlowMonitor) HasSuspectUpload() bool {
	return f.endTime.Sub(f.proxy.upload.getPendingTime(f.proxy.lastReadTime)) > PromisedStall || f.proxy.deliveredBytes > f.Upload.receivedBytes
}

// getPendingTime returns since when the stream's next byte is pending, at least minTime, or machine.Never.
func (q *waitQueue) getPendingTime(minTime machine.Time) machine.Time {
	for _, pending := range q.ranges {
		if pending.endOffset > q.stream.receivedBytes {
			return max(pending.start, minTime)
		}
	}
	return machine.Never
}

func (f *FlowMonitor) needsProxyReports() bool {
	return !f.proxy.isClosed && (f.Upload.HasPendingBytes() || len(f.proxy.download.waits) > 0)
}

// resumeEnd evaluates a deferred flow once no report can change the result.
func (f *FlowMonitor) resumeEnd() {
	if !f.IsEndDeferred() || f.needsProxyReports() {
		return
	}
	f.proxy.isEndDeferred = false
	f.RecordProxyProgress(machine.Never)
	f.addStallSamples()
	if f.proxy.checkDelivered != nil {
		f.proxy.checkDelivered()
	}
}
