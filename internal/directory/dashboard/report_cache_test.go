package dashboard

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lirra.example/lirra/internal/discovery"
)

// slowSource answers after delay, as a directory does that waits for a dead gateway.
type slowSource struct {
	countingSource
	delay time.Duration
}

func (s *slowSource) FetchReport(ctx context.Context, query discovery.ReportQuery) discovery.Report {
	time.Sleep(s.delay)
	return s.countingSource.FetchReport(ctx, query)
}

func TestPageStatesTheAgeOfAnOldReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &slowSource{}
		handler := newTestHandler(source)
		fetchPage := func() string {
			recorder := httptest.NewRecorder()
			handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/", nil))
			return recorder.Body.String()
		}
		if strings.Contains(fetchPage(), "Waiting") {
			t.Error("a current report has a notice")
		}
		time.Sleep(time.Hour)
		source.delay = 5 * time.Second
		defer time.Sleep(source.delay)
		requireText(t, fetchPage(), "are 1h0m1s old")
	})
}
