package gateway

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/latency"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport"
)

func TestDiagnosisFollowsTheDominantWait(t *testing.T) {
	var activity userActivity
	now := machine.Time(time.Hour)
	for index, step := range []struct {
		limit       discovery.Limit
		sampleCount int
		duration    time.Duration
		expected    discovery.Limit
	}{
		{discovery.LimitLink, 2, time.Second, discovery.LimitNone},
		{discovery.LimitLink, 20, time.Second, discovery.LimitLink},
		{discovery.LimitReader, 2, time.Second, discovery.LimitLink},
		{discovery.LimitReader, 2, time.Second, discovery.LimitReader},
		{discovery.LimitOrigin, 1, time.Minute, discovery.LimitOrigin},
		{discovery.LimitCell, 4, time.Second, discovery.LimitCell},
	} {
		for range step.sampleCount {
			now = now.Add(time.Second)
			activity.addWait(now, step.limit, step.duration, transport.PathSummary{})
		}
		if limit := activity.buildReport(now).Diagnosis.Limit; limit != step.expected {
			t.Errorf("the limit after step %d is %q, expected %q", index, limit, step.expected)
		}
	}
	if diagnosis := activity.buildReport(now.Add(61 * time.Second)).Diagnosis; diagnosis != (discovery.Diagnosis{}) {
		t.Errorf("the diagnosis after an idle minute is %+v", diagnosis)
	}
}

func TestHealthForgetsWhatPrecedesItsWindow(t *testing.T) {
	var window healthWindow
	var histograms latency.Histograms
	for tick := range 100 {
		// The cell is slow and has many relays for the first 10 s.
		summary, elapsed := discovery.CellSummary{RelayCount: 10}, time.Duration(tick)*discovery.PushInterval
		if histograms[latency.Connect].Record(10 * time.Millisecond); elapsed < 10*time.Second {
			histograms[latency.Connect].Record(time.Second)
			summary.RelayCount = 50
		}
		window.fillHealth(machine.Time(time.Hour+elapsed), &histograms, &summary)
		isSlow, hasPeak := summary.Health.Latency[latency.Connect].P99Seconds > 0.5, summary.Health.PeakRelayCount == 50
		if elapsed > 0 && elapsed <= 37*time.Second && (!isSlow || !hasPeak) || elapsed >= 40*time.Second && (isSlow || hasPeak) {
			t.Fatalf("the health after %v is %+v", elapsed, summary.Health)
		}
	}
}
