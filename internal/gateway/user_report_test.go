package gateway

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func TestRatesAreTheMeansOfTheLastMinute(t *testing.T) {
	for offset := range 10 {
		var activity userActivity
		now := machine.Time(time.Hour + time.Duration(offset)*time.Second)
		for range 60 {
			now = now.Add(time.Second)
			activity.addTraffic(now, trafficSample{sentBytes: 1000}, false)
		}
		if rate := activity.buildReport(now).DownloadRate; rate < 950 || rate > 1000 {
			t.Errorf("offset %d s: the rate after a minute is %d bytes/s, expected about 1,000", offset, rate)
		}
		if rate := activity.buildReport(now.Add(time.Minute)).DownloadRate; rate > 50 {
			t.Errorf("offset %d s: the rate after an idle minute is %d bytes/s, expected about 0", offset, rate)
		}
	}
}

func TestOnlyOverlappingSessionsCount(t *testing.T) {
	var spans sessionSpans
	var now machine.Time
	isOpen := func(wire.SessionID) bool { return true }
	for index, id := range []wire.SessionID{1, 1, 2, 2, 3, 3, 2} {
		now = now.Add(time.Second)
		spans.recordReception(id, now, true)
		if count, hasMainSession := spans.countConcurrent(now, isOpen); count != 1+index/6 || !hasMainSession {
			t.Errorf("reception %d gave %d sessions and hasMainSession %t", index, count, hasMainSession)
		}
	}
	if count, hasMainSession := spans.countConcurrent(now.Add(activeTimeout), func(id wire.SessionID) bool { return id != 3 }); count != 1 || hasMainSession {
		t.Errorf("after a close and silence there are %d sessions and hasMainSession is %t", count, hasMainSession)
	}
}
