package daemon

import (
	"testing"

	"lirra.example/lirra/internal/wire"
)

func TestGCPercentFollowsTheTraffic(t *testing.T) {
	const liveBytes = 100_000_000
	for _, test := range []struct {
		current     int
		trafficRate wire.Rate
		expected    int
	}{
		{minGCPercent, 0, minGCPercent},
		{minGCPercent, 800 * wire.Mbit, 30},
		{30, 875 * wire.Mbit, 30},
		{30, 535 * wire.Mbit, 20},
		{30, 40_000 * wire.Mbit, maxGCPercent},
		{minGCPercent + 1, wire.Mbit, minGCPercent},
	} {
		if actual := selectGCPercent(test.current, test.trafficRate, liveBytes); actual != test.expected {
			t.Errorf("%+v: the percentage is %d", test, actual)
		}
	}
}
