package directory_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity/identitytest"
)

// startPartitionedCluster starts a gateway that does not reach the first directory, and answers each query after reportDelay.
func startPartitionedCluster(t *testing.T, reportDelay time.Duration) *cluster {
	c := startCluster(t, 0)
	isolatedAddress := c.Manifest.Directories[0].Addresses[0].String()
	c.startTask(discovery.Publisher{
		Gateway: 1, Key: c.Gateways[0], Store: c.NewStore(currentSerial), BuildTable: func() (discovery.CellTable, bool) { return buildTable(1), true },
		HandleCells: func([]discovery.CellSummary) {}, HandleIntroductions: func([]discovery.Introduction) {},
		BuildReport: func(query discovery.ReportQuery) discovery.Report {
			time.Sleep(reportDelay)
			return discovery.BuildReport(query, 1, nil, nil)
		},
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == isolatedAddress {
				return nil, errors.New("the directory is partitioned")
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	}.Run)
	return c
}

func TestReportComesFromADirectoryThatTheGatewayReaches(t *testing.T) {
	c := startPartitionedCluster(t, 0)
	// Each request starts at a random directory. A starved host may exceed a timeout, so the series is repeated.
	c.waitUntil("30 consecutive reports have the gateway", func() bool {
		for range 30 {
			if report, _ := discovery.FetchReport(t.Context(), &c.Manifest, []ed25519.PrivateKey{c.Root.Signing}, discovery.ReportQuery{}); len(report.Gateways) != 1 {
				return false
			}
		}
		return true
	})
}

func TestEmptyReportDoesNotCancelADirectoryThatAwaitsAGateway(t *testing.T) {
	t.Parallel()
	c := startPartitionedCluster(t, 3500*time.Millisecond)
	c.waitUntil("a report has the slow gateway", func() bool {
		report, _ := discovery.FetchReport(t.Context(), &c.Manifest, []ed25519.PrivateKey{c.Root.Signing}, discovery.ReportQuery{})
		return len(report.Gateways) == 1
	})
}

func TestEmptyReportEndsTheWaitForAPausedDirectory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 0)
	paused := identitytest.RequireValue(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = paused.Close() })
	c.Manifest.Directories[0].Addresses = []netip.AddrPort{netip.MustParseAddrPort(paused.Addr().String())}
	// A starved host may exceed the deadline, so the request is repeated.
	c.waitUntil("a report precedes the timeout of the paused directory", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 3*discovery.ReportTimeout)
		defer cancel()
		_, err := discovery.FetchReport(ctx, &c.Manifest, []ed25519.PrivateKey{c.Root.Signing}, discovery.ReportQuery{})
		return errors.Join(err, ctx.Err()) == nil
	})
}
