package workload

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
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
		socket.monitor.RecordEnd(now, "") // Only an ended flow waits for the reports of an origin proxy.
		socket.checkDelivered(now, false)
	}
	socket.releaseConnection(now)
}

// checkDelivered compares an ended flow's delivered count, if the dialer can read it, with the origin's.
func (s *Socket) checkDelivered(now machine.Time, endedCleanly bool) {
	if deliveredBytes, isKnown := s.connection.GetDeliveredBytes(); isKnown && s.isAccepted() {
		s.exchange.CheckDelivered(now, deliveredBytes, endedCleanly)
	}
}
