package window

import (
	"errors"
	"net/http"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
)

const (
	initialLookupBackoff      = 500 * time.Millisecond
	maxLookupBackoffDoublings = 6
)

// LookupBackoff delays the lookups of all windows without a session after
// consecutive failures, so that an overloaded directory recovers. The zero value delays nothing.
type LookupBackoff struct {
	failureCount int
	retryAt      machine.Time
}

// isMissingTable reports whether err comes from a directory that has the capacity to answer, and no table of the gateway.
func isMissingTable(err error) bool {
	refusal, isRefusal := errors.AsType[*discovery.StatusError](err)
	return isRefusal && refusal.Code == http.StatusNotFound
}

func (w *Window) updateLookupBackoff(now machine.Time, err error) {
	if backoff := w.LookupBackoff; err == nil || isMissingTable(err) {
		*backoff = LookupBackoff{}
	} else if w.session == nil {
		delay := initialLookupBackoff << min(backoff.failureCount, maxLookupBackoffDoublings)
		backoff.failureCount, backoff.retryAt = backoff.failureCount+1, now.Add(delay+w.drawJitter(delay))
	}
}

const (
	// MaxSignalAge is the time for which a request's answer, and then its sample, remain valid.
	MaxSignalAge = 30 * time.Second
	maxSignalRTT = 8 * time.Second
)

// SignalRTT is the round-trip time of the most recently sent request that a relay or directory has
// answered, so one slow peer raises it only until another answers. The timers of a search for relays
// are at least a multiple of it. Fixed ones would sustain the overload that delays the answers.
type SignalRTT struct {
	sentAt, answeredAt machine.Time
}

// AddSample records the answer to a request that was sent at sentAt.
func (r *SignalRTT) AddSample(now, sentAt machine.Time) {
	if sentAt > r.sentAt {
		*r = SignalRTT{sentAt, now}
	}
}

// Get returns the round-trip time, or zero without a recent sample.
func (r *SignalRTT) Get(now machine.Time) time.Duration {
	if now.Sub(r.answeredAt) > MaxSignalAge {
		return 0
	}
	return r.GetLast()
}

// GetSince returns the last sample, and whether its request was sent at start or later.
func (r *SignalRTT) GetSince(start machine.Time) (rtt time.Duration, isAnswered bool) {
	return r.GetLast(), r.sentAt >= start.Add(-time.Microsecond) // A token rounds its time down.
}

// GetLast returns the last sample whatever its age, or zero.
func (r *SignalRTT) GetLast() time.Duration {
	return min(r.answeredAt.Sub(r.sentAt), maxSignalRTT)
}
