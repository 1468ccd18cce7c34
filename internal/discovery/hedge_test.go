package discovery

import (
	"context"
	"errors"
	"net"
	"net/http/httptrace"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// replicaModel holds the durations of the steps of a request. A step that takes StallTimeout fails.
type replicaModel struct{ handshake, firstByte, body time.Duration }

func (m replicaModel) serveRequest(ctx context.Context, requestCount *atomic.Int64) error {
	trace := httptrace.ContextClientTrace(ctx)
	if !sleep(ctx, m.handshake) || m.handshake == StallTimeout {
		return errStalled
	}
	trace.GotConn(httptrace.GotConnInfo{})
	if requestCount.Add(1); !sleep(ctx, m.firstByte) || m.firstByte == StallTimeout {
		return errStalled
	}
	trace.GotFirstResponseByte()
	sleep(ctx, m.body)
	return nil
}

func TestHedgingPassesDeadReplicasAndSendsOneRequestOnSlowLinks(t *testing.T) {
	const second = time.Second
	fast, slow := replicaModel{second / 10, second / 20, 0}, replicaModel{6 * second, 3 * second, time.Minute}
	dead, diesLater := replicaModel{handshake: StallTimeout}, replicaModel{second / 10, StallTimeout, 0}
	for name, test := range map[string]struct {
		replicas             []replicaModel
		expectedDuration     time.Duration
		expectedRequestCount int64
		expectedError        error
	}{
		"fast link":               {[]replicaModel{fast, fast}, 150 * time.Millisecond, 1, nil},
		"slow link":               {[]replicaModel{slow, slow, slow}, 69 * second, 1, nil},
		"slow link, dead replica": {[]replicaModel{dead, slow}, 70 * second, 1, nil},
		"four dead replicas":      {[]replicaModel{dead, dead, dead, dead, fast}, 4150 * time.Millisecond, 1, nil},
		"death after a handshake": {[]replicaModel{diesLater, fast}, 1450 * time.Millisecond, 2, nil},
		"all dead":                {[]replicaModel{dead, dead}, StallTimeout + hedgeDelay, 0, errStalled},
	} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount atomic.Int64
			startTime := time.Now()
			_, err := hedgeRequest(t.Context(), []int{0, 1, 2, 3, 4}[:len(test.replicas)], func(ctx context.Context, index int) (int, error) {
				return index, test.replicas[index].serveRequest(ctx, &requestCount)
			}, func(error) bool { return false })
			if time.Since(startTime) != test.expectedDuration || requestCount.Load() != test.expectedRequestCount || !errors.Is(err, test.expectedError) {
				t.Errorf("%s: %d requests ended after %v with error %v, expected %+v", name, requestCount.Load(), time.Since(startTime), err, test)
			}
		})
	}
}

func TestHedgingRedialsAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recoveryTime := time.Now().Add(8 * time.Second)
		_, err := hedgeRequest(t.Context(), []int{0}, func(ctx context.Context, _ int) (int, error) {
			var model replicaModel
			if time.Now().Before(recoveryTime) {
				model.handshake = StallTimeout
			}
			return 0, model.serveRequest(ctx, new(atomic.Int64))
		}, func(error) bool { return false })
		if delay := time.Since(recoveryTime); err != nil || delay > redialDelay {
			t.Errorf("the request ended %v after the outage with error %v", delay, err)
		}
	})
}

func TestDialPassesAnUnreachableAddressAndWaitsForASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		addresses, startTime := []netip.AddrPort{netip.MustParseAddrPort("[2001:db8::1]:1"), netip.MustParseAddrPort("192.0.2.1:1")}, time.Now()
		_, err := dialAddresses(t.Context(), func(ctx context.Context, _, address string) (net.Conn, error) {
			if address == addresses[0].String() {
				<-ctx.Done()
			}
			sleep(ctx, 3*time.Second)
			return &net.TCPConn{}, ctx.Err()
		}, addresses)
		if elapsed := time.Since(startTime); err != nil || elapsed != 3*time.Second+addressAttemptDelay {
			t.Errorf("the dial ended after %v with error %v", elapsed, err)
		}
	})
}
