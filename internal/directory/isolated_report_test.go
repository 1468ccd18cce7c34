package directory_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"testing"

	"lirra.example/lirra/internal/discovery"
)

func TestReportComesFromADirectoryThatTheGatewayReaches(t *testing.T) {
	c := startCluster(t, 0)
	isolatedAddress := c.Manifest.Directories[0].Addresses[0].String()
	c.startTask(discovery.Publisher{
		Gateway: 1, Key: c.Gateways[0], Store: c.NewStore(currentSerial), BuildTable: func() (discovery.CellTable, bool) { return buildTable(1), true },
		HandleCells: func([]discovery.CellSummary) {}, HandleIntroductions: func([]discovery.Introduction) {},
		BuildReport: func(query discovery.ReportQuery) discovery.Report { return discovery.BuildReport(query, 1, nil, nil) },
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == isolatedAddress {
				return nil, errors.New("the directory is partitioned")
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	}.Run)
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
