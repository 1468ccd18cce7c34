package discovery

import (
	"context"
	"net/http/httptrace"
	"slices"
	"time"
)

const (
	// hedgeDelay is the time without a completed handshake after which the next replica is tried as well.
	// A replica in a lasting overload refuses at once, so hedging adds load only in a burst.
	hedgeDelay = time.Second
	// redialDelay replaces hedgeDelay once every replica has been tried. A new connection
	// recovers from an outage or an address change sooner than TCP's backoff does.
	redialDelay = 3 * time.Second
)

// attemptFunc sends one HTTP request with ctx to the replica at index.
type attemptFunc[T any] func(ctx context.Context, index int) (T, error)

type attempt[T any] struct {
	index       int
	startTime   time.Time
	cancel      context.CancelFunc
	isConnected bool
	result      T
	err         error
}

// hedgeRequest tries the replicas in indexes, which must not be empty, until an attempt succeeds,
// isFinal accepts its error, or every replica has failed.
//
// A slow link and a dead replica look alike at first, so a late attempt is joined by another instead of being
// canceled. The first completed handshake cancels the others, so that a slow link carries only one response.
func hedgeRequest[T any](ctx context.Context, indexes []int, send attemptFunc[T], isFinal func(error) bool) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connected, answered, finished := make(chan *attempt[T]), make(chan *attempt[T]), make(chan *attempt[T])
	var running []*attempt[T]
	timer := time.NewTimer(0)
	defer timer.Stop()
	for untriedCount := len(indexes); ; {
		select {
		case <-ctx.Done():
			return *new(T), ctx.Err()
		case <-timer.C:
			if len(indexes) == 0 {
				continue
			}
			running = append(running, startAttempt(ctx, indexes[0], send, connected, answered, finished))
			indexes = append(indexes[1:], indexes[0])
			if untriedCount--; untriedCount > 0 {
				timer.Reset(hedgeDelay)
			} else {
				timer.Reset(redialDelay)
			}
		case winner := <-connected:
			if !slices.Contains(running, winner) {
				continue
			}
			winner.isConnected = true
			running = slices.DeleteFunc(running, (*attempt[T]).cancelHandshake)
			indexes = slices.DeleteFunc(indexes, winner.hasIndex)
			untriedCount = len(indexes)
			timer.Reset(hedgeDelay + 2*time.Since(winner.startTime))
		case <-answered:
			timer.Stop()
		case last := <-finished:
			position := slices.Index(running, last)
			if position < 0 {
				continue
			}
			running, indexes = slices.Delete(running, position, position+1), slices.DeleteFunc(indexes, last.hasIndex)
			isExhausted := len(indexes) == 0 && !slices.ContainsFunc(running, func(a *attempt[T]) bool { return a.isConnected })
			if last.err == nil || isFinal(last.err) || isExhausted {
				return last.result, last.err
			}
			timer.Reset(0)
		}
	}
}

func startAttempt[T any](ctx context.Context, index int, send attemptFunc[T], connected, answered, finished chan<- *attempt[T]) *attempt[T] {
	ctx, cancel := context.WithCancel(ctx)
	started := &attempt[T]{index: index, startTime: time.Now(), cancel: cancel}
	report := func(events chan<- *attempt[T]) {
		select {
		case events <- started:
		case <-ctx.Done():
		}
	}
	go func() {
		started.result, started.err = send(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
			GotConn:              func(httptrace.GotConnInfo) { report(connected) },
			GotFirstResponseByte: func() { report(answered) },
		}), index)
		report(finished)
	}()
	return started
}

func (a *attempt[T]) hasIndex(index int) bool { return a.index == index }

// cancelHandshake cancels the attempt unless it is connected, and reports whether it did.
func (a *attempt[T]) cancelHandshake() bool {
	if !a.isConnected {
		a.cancel()
	}
	return !a.isConnected
}
