package workload

import (
	"slices"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/trace"
)

// originTimes are the times at which the origin had a whole request, and started its response. They are machine.Never before the former.
type originTimes struct{ requestTime, responseTime machine.Time }

var pendingOriginTimes = originTimes{machine.Never, machine.Never}

// recordOriginTimes is the exchange's OnRequest. Each round of slow start calls it, and the first one counts.
func (s *Socket) recordOriginTimes(now, responseTime machine.Time, endOffset int64) {
	times := &s.handshakeTimes
	if index := slices.IndexFunc(s.requests, func(sent outstandingRequest) bool { return sent.uploadStart+sent.requestBytes == endOffset }); index >= 0 {
		times = &s.requests[index].originTimes
	}
	if times.requestTime == machine.Never {
		*times = originTimes{now, responseTime}
	}
}

// splitTime returns the stages of a completed request, and its causes if the flow is traced.
func (s *Socket) splitTime(completed *outstandingRequest) (breakdown checker.Breakdown) {
	stages := trace.Timeline{Start: completed.scheduled, End: completed.lastByteTime, Parts: breakdown.Stages[:]}
	stages.AddUntil(checker.StageOpen, s.acceptTime)
	stages.AddUntil(checker.StageOrigin, s.readyTime)
	if s.handshakeEnd > 0 {
		stages.AddUntil(checker.StageHandshake, s.handshakeEndTime)
	}
	stages.AddUntil(checker.StageUpload, completed.requestTime)
	stages.AddUntil(checker.StageOrigin, completed.responseTime)
	stages.AddUntil(checker.StageFirstByte, completed.firstByteTime)
	stages.AddUntil(checker.StageTransfer, completed.lastByteTime)
	if s.trace.IsLogged() {
		s.splitCauses(&trace.Timeline{Start: completed.scheduled, End: completed.lastByteTime, Parts: breakdown.Causes[:]}, completed)
	}
	return breakdown
}

func (s *Socket) splitCauses(causes *trace.Timeline, completed *outstandingRequest) {
	causes.AddUntil(checker.CauseOpen, s.acceptTime)
	causes.AddUntil(checker.CauseOrigin, s.readyTime)
	if s.handshakeEnd > 0 && s.handshakeEndTime > completed.scheduled {
		s.splitExchange(causes, &outstandingRequest{
			request: request{requestBytes: tlsRequestBytes, responseBytes: tlsResponseBytes}, originTimes: s.handshakeTimes,
			originWindow: slowStart{s.flow.destination.InitialWindowBytes}, lastByteTime: s.handshakeEndTime,
		})
	}
	s.splitExchange(causes, completed)
}

func (s *Socket) splitExchange(causes *trace.Timeline, exchanged *outstandingRequest) {
	s.trace.SplitMessage(causes, trace.Message{
		Start: exchanged.uploadStart, End: exchanged.uploadStart + exchanged.requestBytes, DeliveryTime: exchanged.requestTime,
	})
	causes.AddUntil(checker.CauseOrigin, exchanged.responseTime)
	s.trace.SplitMessage(causes, trace.Message{
		IsDownload: true, Start: exchanged.downloadStart, End: exchanged.downloadStart + exchanged.responseBytes, DeliveryTime: exchanged.lastByteTime,
		GetOriginTime: func(end int64) machine.Time {
			window := exchanged.originWindow
			return min(exchanged.responseTime, causes.End).Add(window.skipResponse(end-exchanged.downloadStart, s.flow.destination.RTT))
		},
	})
}
