package relay

import (
	"testing"

	"lirra.example/lirra/internal/wire"
)

func TestShapingRateOnlyLowersTheLimit(t *testing.T) {
	for _, c := range []struct{ configured, shaping, expected wire.Rate }{
		{0, 0, 0},
		{0, wire.Mbit, wire.Mbit},
		{2 * wire.Mbit, 0, 2 * wire.Mbit},
		{2 * wire.Mbit, wire.Mbit, wire.Mbit},
		{2 * wire.Mbit, 3 * wire.Mbit, 2 * wire.Mbit},
		{2 * wire.Mbit, 1, minShapingRate},
		{32 * wire.Kbit, 1, 32 * wire.Kbit},
	} {
		r := New(nil, Config{Rate: c.configured})
		if r.applyShapingRate(c.shaping); r.GetStatus(0).Rate != c.expected {
			t.Errorf("%+v: rate = %d", c, r.GetStatus(0).Rate)
		}
	}
}
