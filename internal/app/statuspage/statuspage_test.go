package statuspage

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestHistoryKeepsTheLastHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var page Page
		for second := range uint64(7200) {
			page.RecordTraffic(second)
			time.Sleep(time.Second)
		}
		if first := page.samples[0].ByteCounts[0]; len(page.samples) != maxSampleCount || first != 3600 {
			t.Errorf("the history has %d samples from second %d, expected %d from 3600", len(page.samples), first, maxSampleCount)
		}
	})
}
