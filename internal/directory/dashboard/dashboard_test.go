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
		requireText(t, recorder.Body.String(), "Cells: 1 of 2", "&lt;b&gt;", "draining", "not reporting", "<svg", "</html>")
	}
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
