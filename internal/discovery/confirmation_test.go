package discovery_test

import (
	"context"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity/identitytest"
)

func TestConfirmationReplacesAPollOfTheManifest(t *testing.T) {
	for _, test := range []struct{ confirmationDuration, minDialTime, maxDialTime time.Duration }{
		{0, 0, 2 * time.Second},
		{time.Hour, 70 * time.Minute, 71 * time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			var dialTime atomic.Int64
			startTime := time.Now()
			fetcher := discovery.ManifestFetcher{
				Store: identitytest.NewNetwork(1).NewStore(1),
				Dial: func(context.Context, string, string) (net.Conn, error) {
					dialTime.CompareAndSwap(0, int64(time.Since(startTime)+1))
					return nil, os.ErrDeadlineExceeded
				},
				GetConfirmationTime: func() time.Time {
					if test.confirmationDuration == 0 || time.Since(startTime) < 500*time.Millisecond {
						return time.Time{}
					}
					return startTime.Add(min(time.Since(startTime), test.confirmationDuration))
				},
			}
			go fetcher.Poll(t.Context(), nil, slog.New(slog.DiscardHandler))
			time.Sleep(test.maxDialTime)
			if elapsed := time.Duration(dialTime.Load()); elapsed <= test.minDialTime {
				t.Errorf("%+v: the first download was at %v, where 0 means none", test, elapsed)
			}
		})
	}
}
