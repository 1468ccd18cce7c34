package congestion

import (
	"testing"

	"lirra.example/lirra/internal/wire"
)

func TestGatewayLinkLimitsOnlyABottleneck(t *testing.T) {
	const demand, sessionCount, tickCount = 100 * wire.Mbit, 40, 400
	for _, test := range []struct {
		name              string
		capacity          wire.Rate
		randomLoss        float64
		lossySessionCount wire.SessionID
	}{
		{"bottleneck", demand / 2, 0, 0},
		{"bottleneck and random loss", demand / 2, 0.02, sessionCount},
		{"random loss", demand, 0.08, sessionCount},
		{"a few users report heavy loss", demand, 0.9, sessionCount / 5},
	} {
		var link GatewayLink
		rate, meanRate := demand, wire.Rate(0)
		for tick := range 2 * tickCount {
			for session := range wire.SessionID(sessionCount) {
				delivery := min(float64(test.capacity)/float64(rate), 1)
				if session < test.lossySessionCount {
					delivery *= 1 - test.randomLoss
				}
				link.AddOutcomes(session, int(delivery*1e6), int((1-delivery)*1e6))
			}
			if rate = link.UpdateLimit(rate); rate == 0 || rate > demand {
				rate = demand
			}
			if tick >= tickCount {
				meanRate += rate / tickCount
			}
		}
		if meanRate < test.capacity.Scale(0.95) || meanRate > test.capacity.Scale(1.02) {
			t.Errorf("%s: mean rate = %d bytes/s, expected about %d", test.name, meanRate, test.capacity)
		}
	}
}
