package gateway

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

func TestActivitySeparatesTheMeanRateFromTheBackloggedRate(t *testing.T) {
	var activity userActivity
	var now machine.Time
	for range 300 {
		// The user waits for 4,000 bytes in every other second.
		now = now.Add(2 * time.Second)
		activity.addTraffic(now, trafficSample{4000, 200, now.Add(-time.Second)}, true)
	}
	report := activity.buildReport(now)
	if report.DownloadRate/100 != 20 || report.UploadRate/10 != 10 || (report.BackloggedRate+5)/10 != 400 || report.TotalBytes != 300*4200 {
		t.Errorf("the report is %+v, expected rates of 2,000, 100 and 4,000 bytes/s", report)
	}
	if report = activity.buildReport(now.Add(10 * time.Minute)); report.DownloadRate+report.BackloggedRate != 0 {
		t.Errorf("the report after 10 idle minutes is %+v", report)
	}
}
