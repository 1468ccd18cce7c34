package workload

import (
	"time"

	"lirra.example/lirra/internal/fleet/checker"
	"lirra.example/lirra/internal/fleet/origin"
	"lirra.example/lirra/internal/fleet/scenario"
	"lirra.example/lirra/internal/machine"
)

func getTransferTime(byteCount int64, bytesPerS float64) time.Duration {
	if bytesPerS == 0 {
		return 0
	}
	return scenario.ConvertSeconds(float64(byteCount) / bytesPerS)
}

func (f *flow) recordOffered(offered *request) {
	if f.attempt == 0 {
		f.user.monitor.RecordOffered(offered.scheduled, f.classIndex, offered.getOfferedBytes())
	}
}

func (f *flow) recordOutcome(finished *request, actual checker.Phases, failureReason string) {
	if f.attempt > 0 {
		return
	}
	link := &f.user.monitor.Link
	rtt := link.RTT + f.user.generator.idealPathRTT + f.destinationRTT
	f.user.monitor.RecordRequest(checker.RequestOutcome{
		ClassIndex: f.classIndex, Scheduled: finished.scheduled, FailureReason: failureReason,
		Interval: finished.interval, ByteCount: finished.getOfferedBytes(), Actual: actual,
		Ideal: checker.Phases{
			Connect:   rtt,
			FirstByte: rtt + finished.responseDelay + getTransferTime(finished.requestBytes, link.UplinkBytesPerS),
			Transfer:  getTransferTime(finished.responseBytes, link.DownlinkBytesPerS),
		},
	})
}

func (f *flow) recordFailure(failed *request, reason string) {
	f.recordOutcome(failed, checker.Phases{}, reason)
}

func (f *flow) recordSuccess(completed *outstandingRequest) {
	f.recordOutcome(&completed.request, checker.Phases{
		Connect:   completed.sendTime.Sub(completed.scheduled),
		FirstByte: completed.firstByteTime.Sub(completed.sendTime),
		Transfer:  completed.lastByteTime.Sub(completed.firstByteTime),
	}, "")
}

// finishRun evaluates a flow that is still open at drain_end_s.
func (f *flow) finishRun(now machine.Time) {
	socket := f.socket
	f.markFinished()
	if socket == nil {
		return
	}
	upload, download := &socket.monitor.Upload, &socket.monitor.Download
	isProgressing := f.class.RequestTimeoutS == 0 && max(upload.GetStall(now), download.GetStall(now)) <= checker.PromisedStall
	for index := range socket.requests {
		unfinished := &socket.requests[index]
		if !isProgressing || index >= socket.sentCount {
			f.recordFailure(&unfinished.request, "unfinished")
			continue
		}
		// The request has not failed. Omitting it would improve the percentiles,
		// so it counts with the time that its mean rate predicts.
		receivedBytes := min(max(upload.GetReceivedBytes()-unfinished.uploadStart, 1), unfinished.requestBytes) +
			max(download.GetReceivedBytes()-unfinished.downloadStart, 0)
		factor := max(float64(unfinished.getOfferedBytes())/float64(receivedBytes), 1)
		unfinished.firstByteTime = min(unfinished.firstByteTime, now)
		unfinished.lastByteTime = unfinished.scheduled.Add(scenario.ConvertSeconds(now.Sub(unfinished.scheduled).Seconds() * factor))
		f.recordSuccess(unfinished)
	}
	if !socket.hasEnded {
		socket.checkDelivered(now, false)
	}
	socket.releaseConnection(now)
}

// originDrainTimeout is how long the origin may take to accept a connection
// whose bytes its kernel has already acknowledged.
// It counts only the time in which the event loop, which also runs the origin, keeps up with drainPollInterval.
const (
	originDrainTimeout = time.Second
	drainPollInterval  = 50 * time.Millisecond
)

// deliveryCheck compares the system's delivered count of an ended flow with the origin's.
type deliveryCheck struct {
	timer          machine.Timer[task]
	exchange       *origin.Exchange
	endTime        machine.Time
	deliveredBytes int64
	endedCleanly   bool
	generator      *Generator
	pollTime       machine.Time
	// punctualDuration is the sum of the intervals before the polls that did not run late.
	punctualDuration time.Duration
}

func (c *deliveryCheck) handleTimer(now machine.Time) {
	if c.pollTime != 0 && now.Sub(c.pollTime) <= drainPollInterval {
		c.punctualDuration += drainPollInterval
	}
	if !c.isUnread() || c.generator.config.OriginReadsImmediately || c.punctualDuration >= originDrainTimeout {
		c.compareCounts(now)
		return
	}
	c.pollTime = now.Add(drainPollInterval)
	c.generator.timers.Schedule(&c.timer, c.pollTime)
}

// isUnread reports whether the origin has read none of the bytes that count as delivered.
func (c *deliveryCheck) isUnread() bool {
	return c.deliveredBytes > 0 && c.exchange.Monitor.Upload.GetReceivedBytes() == 0
}

func (c *deliveryCheck) compareCounts(now machine.Time) {
	c.generator.pendingCheckCount--
	if c.isUnread() {
		c.generator.config.Origin.DrainUntagged(now, c.endTime)
	}
	c.exchange.Release(now)
	c.exchange.Monitor.CheckDelivered(c.endTime, c.deliveredBytes, c.endedCleanly)
}

// checkDelivered hands the exchange to a deliveryCheck if the dialer can read the delivered count.
func (s *Socket) checkDelivered(now machine.Time, endedCleanly bool) {
	deliveredBytes, isKnown := s.connection.GetDeliveredBytes()
	if !isKnown || !s.isAccepted() {
		return
	}
	check := &deliveryCheck{exchange: s.exchange, endTime: now, deliveredBytes: deliveredBytes, endedCleanly: endedCleanly}
	check.timer.Owner, s.exchange = check, nil
	check.generator = s.flow.user.generator
	check.generator.pendingCheckCount++
	check.handleTimer(now)
}
