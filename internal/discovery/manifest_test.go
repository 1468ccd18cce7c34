package discovery_test

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
)

func TestRefusedFlowEndsTheBackoffOfAFirstDownloadWithoutALink(t *testing.T) {
	for name, failure := range map[string]error{
		"no route":        &net.OpError{Op: "dial", Err: syscall.ENETUNREACH},
		"dropped packets": os.ErrDeadlineExceeded,
		"captive portal":  tls.RecordHeaderError{Msg: "not TLS"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var hasDialed, isUrgent atomic.Bool
				fetcher := discovery.ManifestFetcher{
					Store: identitytest.RequireValue(identity.OpenManifestStore("", nil)), Bootstrap: identitytest.NewNetwork(1).Manifest.Directories,
					Dial: func(context.Context, string, string) (net.Conn, error) {
						hasDialed.Store(true)
						return nil, failure
					},
				}
				go fetcher.Poll(t.Context(), func() bool { return isUrgent.Swap(false) }, slog.New(slog.DiscardHandler))
				for range 10 {
					time.Sleep(time.Minute)
					hasDialed.Store(false)
					isUrgent.Store(true)
					if time.Sleep(time.Second); !hasDialed.Load() {
						t.Fatal("no download started within 1 s of a refused flow")
					}
				}
			})
		})
	}
}
