// Package nat holds what senders, relays and directories share to work through NATs and
// firewalls: address requests, the test of a mapping's lifetime, signed observations
// of an address, and additional local ports. docs/nat.md describes the mechanisms.
package nat

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

// maxAnswerDelay is the age from which a request's token is invalid.
const maxAnswerDelay = 30 * time.Second

// TimestampTokens is a random offset that turns send times into tokens. An answer that
// echoes one is from a node on the request's path, and gives its round-trip time without state.
type TimestampTokens uint64

// Build returns the token of a request that is sent at now.
func (t TimestampTokens) Build(now machine.Time) uint64 {
	return uint64(t) + uint64(now/machine.Time(time.Microsecond))
}

// GetAge returns the time since the request with token was sent. All answers to one request give the same send time.
func (t TimestampTokens) GetAge(now machine.Time, token uint64) (age time.Duration, isValid bool) {
	microseconds := t.Build(now) - token
	return time.Duration(microseconds)*time.Microsecond + time.Duration(now)%time.Microsecond, microseconds <= uint64(maxAnswerDelay/time.Microsecond)
}
