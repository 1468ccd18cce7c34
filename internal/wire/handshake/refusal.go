package handshake

import (
	"time"

	"lirra.example/lirra/internal/wire"
)

const (
	// optionRetryAfter is an optional field of a refusal, in milliseconds.
	optionRetryAfter wire.OptionTag = 9
	// maxRetryAfter bounds the time for which a gateway can keep a sender away.
	maxRetryAfter = 2 * time.Minute
)

// Refusal is a gateway's decision on an authenticated user. The zero value accepts the user.
type Refusal struct {
	Reason wire.Reason
	// RetryAfter is the time before which another handshake would be refused too, or zero.
	RetryAfter time.Duration
}

func (r Refusal) appendRetryAfter(options []byte) []byte {
	return wire.AppendUintOption(options, optionRetryAfter, uint64(r.RetryAfter.Milliseconds()))
}

func readRetryAfter(options wire.Reader) time.Duration {
	for tag, value := options.ReadOption(); tag != 0; tag, value = options.ReadOption() {
		if tag == optionRetryAfter {
			return time.Duration(min(value.ReadVarint(), uint64(maxRetryAfter.Milliseconds()))) * time.Millisecond
		}
	}
	return 0
}
