package tun

import (
	"context"
	"time"
)

const (
	// maxLookupCount bounds the flows that DNS takes from the user's limit.
	maxLookupCount = 256
	// minLookupDuration is the longest supported round trip.
	minLookupDuration = 3 * time.Second
)

// lookupSlots bounds the concurrent lookups without letting unanswered ones block the others:
// a lookup that has run for minLookupDuration yields its slot to one that waits.
type lookupSlots struct{ taken, yielded chan struct{} }

func newLookupSlots() lookupSlots {
	return lookupSlots{make(chan struct{}, maxLookupCount), make(chan struct{})}
}

// runLookup waits for a slot and calls lookup, which must return when its context ends.
func (s lookupSlots) runLookup(ctx context.Context, lookup func(context.Context)) {
	select {
	case s.taken <- struct{}{}:
	default: // A free slot takes precedence.
		select {
		case s.taken <- struct{}{}:
		case <-s.yielded:
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-ctx.Done():
		case <-time.After(minLookupDuration):
		}
		select {
		case <-ctx.Done():
			<-s.taken
		case s.yielded <- struct{}{}:
			cancel()
		}
	}()
	lookup(ctx)
}
