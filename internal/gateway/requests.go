package gateway

import "lirra.example/lirra/internal/machine"

// requestKind is a kind of work that a sender can request.
type requestKind int

const (
	openRequest requestKind = iota
	lookupRequest
	introductionRequest
	forwardRequest
	requestKindCount
)

type requestBuckets [requestKindCount]machine.TokenBucket

// requestLimits has the limit of one session, and the number of such limits that a user's sessions share, however often they are replaced.
var requestLimits = [requestKindCount]struct {
	machine.RateLimit
	userFactor float64
}{
	openRequest:         {machine.RateLimit{PerSecond: 1000, Burst: 2000}, 2},
	lookupRequest:       {machine.RateLimit{PerSecond: 0.05, Burst: 2}, maxUserSessionCount},
	introductionRequest: {machine.RateLimit{PerSecond: 9, Burst: 64}, maxUserSessionCount},
	forwardRequest:      {machine.RateLimit{PerSecond: 1, Burst: 20}, 1},
}

// admitRequest charges a request to the session and to its user.
func (s *session) admitRequest(now machine.Time, kind requestKind) bool {
	limit := requestLimits[kind]
	if !s.requests[kind].Take(now, limit.RateLimit, 1) {
		return false
	}
	s.user.requestMutex.Lock()
	defer s.user.requestMutex.Unlock()
	return s.user.requests[kind].Take(now, machine.RateLimit{PerSecond: limit.userFactor * limit.PerSecond, Burst: limit.userFactor * limit.Burst}, 1)
}
