package dashboard

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lirra.example/lirra/internal/chart"
	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

// countingSource reports the number of GetStatus calls as its relay count.
type countingSource struct{ callCount atomic.Int64 }

func (s *countingSource) GetStatus() directory.Status {
	cell := discovery.CellSummary{Gateway: 1, Draining: true, RelayCount: int(s.callCount.Add(1))}
	return directory.Status{CellCount: 1, Total: cell, Cells: []discovery.CellSummary{cell}}
}

func (s *countingSource) GetHistory() []directory.Status {
	return make([]directory.Status, s.callCount.Load()-1)
}

func (*countingSource) FetchReport(_ context.Context, query discovery.ReportQuery) discovery.Report {
	return discovery.BuildReport(query, 1, []discovery.UserReport{{User: 4711, SessionCount: 9}}, []discovery.RelayReport{{Version: "<i>", RelayCount: 1}})
}

func newTestHandler(source Source) http.Handler {
	return NewHandler(source, identity.NewStaticManifestStore(&identity.Manifest{Gateways: []identity.GatewayEntry{{ID: 1, Name: "<b>"}, {ID: 2}}}))
}

func requireText(t *testing.T, page string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(page, expected) || strings.Contains(page, "NaN") {
			t.Fatalf("the page lacks %q or contains NaN:\n%s", expected, page)
		}
	}
}

func TestPageListsEveryGatewayOfTheManifest(t *testing.T) {
	handler := newTestHandler(&countingSource{})
	for range 3 {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/", nil))
		requireText(t, recorder.Body.String(), "Cells: 1 of 2", "&lt;b&gt;", "&lt;i&gt;", "4711", "draining", "not reporting", "<svg", "</html>")
	}
}

func TestCellsThatAreNotReadyComeFirst(t *testing.T) {
	manifest := &identity.Manifest{Gateways: []identity.GatewayEntry{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}}
	table, notReadyCount := buildCellTable(manifest, directory.Status{
		DuplicateGateways: []wire.GatewayID{3}, Cells: []discovery.CellSummary{{Gateway: 1, RelayCount: 1}, {Gateway: 2}, {Gateway: 3, RelayCount: 1}},
	})
	for index, expected := range []string{"no relays", "duplicate key", "not reporting", "ready"} {
		if table.Rows[index][1] != expected || notReadyCount != 3 {
			t.Errorf("row %d is %v, expected the state %q; %d cells are not ready", index, table.Rows[index], expected, notReadyCount)
		}
	}
}

func TestPauseInterruptsTheLines(t *testing.T) {
	history := make([]directory.Status, 4)
	for index := range history {
		history[index] = directory.Status{Time: time.Unix(20*int64(index), 0), CellCount: 1, FollowsGap: index == 2}
	}
	requireText(t, chart.RenderCharts(buildCharts(history)), `d="M0 0L0 0L33.33 0M66.67 0L66.67 0L100 0"`)
}

func TestCounterRatesOmitRestartsAndNewCells(t *testing.T) {
	var history []directory.Status
	for index, count := range []uint64{600, 720, 0, 60, 9000} {
		history = append(history, directory.Status{Time: time.Unix(60*int64(index), 0), LookupCount: count, CellCount: 1 + index/4})
	}
	series := quantity{getValue: func(s directory.Status) float64 { return float64(s.LookupCount) }}.buildSeries(history, true)
	if expected := []chart.Point{{X: 3, Y: 2}, {X: 1, Y: 1}}; !slices.Equal(series.Points, expected) {
		t.Errorf("points are %v, expected %v", series.Points, expected)
	}
}

func TestBrowserRefreshesPageAndReportsOutage(t *testing.T) {
	if _, err := exec.LookPath("chromium"); err != nil || testing.Short() {
		t.Skip("the test needs chromium and is not short")
	}
	source := &countingSource{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if source.callCount.Load() == 3 {
			http.Error(writer, "stopped", http.StatusBadGateway)
		} else {
			newTestHandler(source).ServeHTTP(writer, request)
		}
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	page, err := exec.CommandContext(ctx, "chromium", "--headless", "--no-sandbox", "--user-data-dir="+t.TempDir(),
		"--disable-background-networking", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--virtual-time-budget=9000", "--dump-dom", server.URL).Output()
	if err != nil {
		t.Fatal(err)
	}
	requireText(t, string(page), "Relays: 3.", `role="alert">`, "<svg")
}
