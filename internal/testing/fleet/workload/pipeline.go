package workload

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/origin"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// outstandingRequest is a request in a connection's pipeline.
type outstandingRequest struct {
	request
	uploadStart, downloadStart int64
	// firstByteTime and lastByteTime are machine.Never until that response byte has arrived.
	sendTime, firstByteTime, lastByteTime machine.Time
}

func (s *Socket) addRequest(added request) {
	s.requests = append(s.requests, outstandingRequest{
		request: added, uploadStart: s.uploadEnd, downloadStart: s.downloadEnd,
		firstByteTime: machine.Never, lastByteTime: machine.Never,
	})
	s.uploadEnd += added.requestBytes
	s.downloadEnd += added.responseBytes
}

func (s *Socket) popRequest() outstandingRequest {
	first := s.requests[0]
	s.requests, s.sentCount = s.requests[1:], s.sentCount-1
	return first
}

func (s *Socket) usesCloseMode(candidate *outstandingRequest, mode string) bool {
	return candidate.isLast && s.flow.class.CloseMode == mode
}

// hasResponse reports whether the first request has its whole response.
func (s *Socket) hasResponse() bool {
	if s.sentCount == 0 {
		return false
	}
	first := &s.requests[0]
	return first.lastByteTime != machine.Never && first.cancelOffset == noCancel &&
		(s.monitor.Download.HasEOF() || !s.usesCloseMode(first, scenario.CloseModeServer))
}

func (s *Socket) hasReachedCancel() bool {
	return s.uploadOffset >= s.uploadCancelOffset || s.monitor.Download.GetReceivedBytes() >= s.downloadCancelOffset
}

func (s *Socket) recordResponseTimes(now machine.Time) {
	for index := range s.sentCount {
		sent := &s.requests[index]
		receivedBytes := s.monitor.Download.GetReceivedBytes() - sent.downloadStart
		if receivedBytes <= 0 {
			return
		}
		sent.firstByteTime = min(sent.firstByteTime, now)
		if receivedBytes >= sent.responseBytes {
			sent.lastByteTime = min(sent.lastByteTime, s.drainTime)
		}
	}
}

func (s *Socket) closeUpload() {
	s.isUploadClosed, s.expectsEOF = true, true
	s.pendingEvents |= machine.Readable | machine.PeerClosed
}

func (s *Socket) sendRequest(now machine.Time, next *outstandingRequest) {
	announced := origin.Request{
		EndOffset: next.uploadStart + next.requestBytes, ResponseBytes: next.responseBytes,
		Delay:               s.flow.destinationRTT + next.responseDelay,
		EndsWithEOF:         s.usesCloseMode(next, scenario.CloseModeHalf),
		ResponseEndsWithEOF: s.usesCloseMode(next, scenario.CloseModeServer),
	}
	s.exchange.AddRequest(announced)
	s.monitor.Upload.RecordSend(now, next.requestBytes)
	next.sendTime, s.expectsEOF = now, announced.ResponseEndsWithEOF
	s.pendingEvents |= machine.Readable
	if announced.EndsWithEOF {
		s.closeUpload()
	}
	if next.cancelOffset < next.requestBytes {
		s.uploadCancelOffset = next.uploadStart + next.cancelOffset
	} else if next.cancelOffset != noCancel {
		s.downloadCancelOffset = next.downloadStart + max(next.cancelOffset-next.requestBytes, 1)
	}
}

// updateStreams sends queued requests, resumes a blocked reader and notifies
// the system. It returns the time at which it must run again.
func (s *Socket) updateStreams(now machine.Time) machine.Time {
	for ; now >= s.readyTime && s.sentCount < len(s.requests); s.sentCount++ {
		s.sendRequest(now, &s.requests[s.sentCount])
	}
	if now >= s.resumeTime {
		s.resumeTime = machine.Never
		s.monitor.Download.SetReaderBlocked(now, false)
		s.pendingEvents |= machine.Writable
	}
	if events := s.pendingEvents; events != 0 && s.handler != nil {
		s.pendingEvents = 0
		s.handler.HandleSocketEvents(now, events)
	}
	switch {
	case s.hasReachedCancel():
		return now
	case now < s.readyTime:
		return s.readyTime
	default:
		return s.resumeTime
	}
}
