package window

import (
	"time"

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

func (w *Window) updateLookupBackoff(now machine.Time, err error) {
	if backoff := w.LookupBackoff; err == nil {
		*backoff = LookupBackoff{}
	} else if w.session == nil {
		delay := initialLookupBackoff << min(backoff.failureCount, maxLookupBackoffDoublings)
		backoff.failureCount, backoff.retryAt = backoff.failureCount+1, now.Add(delay+w.drawJitter(delay))
	}
}
