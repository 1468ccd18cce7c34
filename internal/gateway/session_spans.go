package gateway

import (
	"cmp"
	"slices"
	"sync"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// sessionSpan is the period from the first to the last reception of a session.
type sessionSpan struct {
	id                  wire.SessionID
	firstTime, lastTime machine.Time
	isMain              bool
}

// sessionSpans holds the spans of one user's recent sessions. A sender that replaces its session
// after an outage cannot close the previous one, but their spans are disjoint. It is safe for concurrent use.
type sessionSpans struct {
	mutex sync.Mutex
	spans []sessionSpan
}

// recordReception extends the span of id to receiveTime. isMain is discovery.UserReport.HasMainSession for that session.
func (s *sessionSpans) recordReception(id wire.SessionID, receiveTime machine.Time, isMain bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.spans, func(span sessionSpan) bool { return span.id == id }); index >= 0 {
		s.spans[index].lastTime, s.spans[index].isMain = receiveTime, isMain
		return
	}
	s.spans = append(s.spans, sessionSpan{id, receiveTime, receiveTime, isMain})
	slices.SortFunc(s.spans, func(a, b sessionSpan) int { return cmp.Compare(b.lastTime, a.lastTime) })
	s.spans = s.spans[:min(len(s.spans), maxUserSessionCount)]
}

// countConcurrent returns the most open sessions whose spans overlap, and whether an open main session is active.
func (s *sessionSpans) countConcurrent(now machine.Time, isOpen func(wire.SessionID) bool) (maxCount int, hasMainSession bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spans = slices.DeleteFunc(s.spans, func(span sessionSpan) bool { return !isOpen(span.id) })
	for _, span := range s.spans {
		count := 0
		for _, other := range s.spans {
			if other.firstTime <= span.firstTime && span.firstTime <= other.lastTime {
				count++
			}
		}
		maxCount, hasMainSession = max(maxCount, count), hasMainSession || span.isMain && now.Sub(span.lastTime) < activeTimeout
	}
	return maxCount, hasMainSession
}
