// Package dashboard serves the live fleet page of a directory's admin port.
package dashboard

import (
	"cmp"
	"context"
	_ "embed" // For pageSource.
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lirra.example/lirra/internal/chart"
	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
)

//go:embed page.html
var pageSource string

// Source provides a directory's view of the fleet. *directory.Server implements it.
type Source interface {
	GetStatus() directory.Status
	// GetHistory returns earlier snapshots, oldest first.
	GetHistory() []directory.Status
	FetchReport(ctx context.Context, query discovery.ReportQuery) discovery.Report
}

const (
	rankingLength = 10
	// reportLifetime bounds the queries that open pages cause.
	reportLifetime = 2 * time.Second
	// maxReportAge is the age from which the page warns of an old report.
	maxReportAge = 2 * discovery.ReportTimeout
	// reportWaitDuration keeps a slow gateway from delaying the page.
	reportWaitDuration = 500 * time.Millisecond
)

type reportCache struct {
	source    Source
	refreshes rate.Sometimes
	report    atomic.Pointer[datedReport]
}

type datedReport struct {
	discovery.Report
	arrivalTime time.Time
}

// getReport returns the previous report, or the zero value, if the gateways need more than reportWaitDuration.
func (c *reportCache) getReport() datedReport {
	c.refreshes.Do(func() {
		done := make(chan struct{})
		go func() {
			defer close(done)
			c.report.Store(&datedReport{c.source.FetchReport(context.Background(), discovery.ReportQuery{Limit: rankingLength}), time.Now()})
		}()
		select {
		case <-done:
		case <-time.After(reportWaitDuration):
		}
	})
	return *cmp.Or(c.report.Load(), &datedReport{})
}

// NewHandler returns the handler of the page. store provides the list of gateways.
func NewHandler(source Source, store *identity.ManifestStore) http.Handler {
	reports := &reportCache{source: source, refreshes: rate.Sometimes{Interval: reportLifetime}}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		status, manifest := source.GetStatus(), store.Get()
		writer.Header().Set("Content-Type", "text/html; charset=utf-8")
		writer.Header().Set("Cache-Control", "no-store")
		content := fmt.Sprintf(`<p class="settings">%s, manifest %d</p><p>Cells: %d of %d. Relays: %d. Users: %d. Open flows: %d.</p>`,
			status.Time.Format("2006-01-02 15:04:05 MST"), manifest.GetLatestSerial(), status.CellCount, len(manifest.Gateways),
			status.Total.RelayCount, status.Total.UserCount, status.Total.FlowCount)
		cells, notReadyCount := buildCellTable(manifest, status)
		if notReadyCount > 0 {
			content += fmt.Sprintf(`<p class="failed">Cells that are not ready: %d. They are listed first.</p>`, notReadyCount)
		} else {
			content += `<p class="passed">All cells are ready.</p>`
		}
		report := reports.getReport()
		history := source.GetHistory()
		content += renderTables(cells) + chart.RenderCharts(buildCharts(history)) + renderLatency(manifest, status, history, request.URL.Query()[cellParameter])
		if age := time.Since(report.arrivalTime); report.arrivalTime.IsZero() {
			content += `<p class="failed">Waiting for the gateways to report their users and relays.</p>`
		} else if age > maxReportAge {
			content += fmt.Sprintf(`<p class="failed">Waiting for the gateways. The tables below are %v old.</p>`, age.Round(time.Second))
		}
		content += renderTables(BuildUserTables(manifest, report.Report)...) + renderTables(BuildRelayTables(manifest, report.Report)...)
		content += fmt.Sprintf(`<p>Users and relays are those of %d of %d gateways. A user's total and errors count from their arrival at the gateway. <code>lirra network user ID</code> shows a user's name.</p>`, len(report.Gateways), len(manifest.Gateways))
		fmt.Fprint(writer, strings.NewReplacer("{{head}}", chart.Head, "{{main}}", content).Replace(pageSource))
	})
}

func renderTables(tables ...Table) (content string) {
	for _, table := range tables {
		content += chart.RenderTable(table.Title, table.Columns, table.Rows)
	}
	return content
}
