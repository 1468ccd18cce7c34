package placement

import (
	"math"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

const startTime = machine.Time(time.Hour)

func TestHeadroomFollowsTheScarcestResource(t *testing.T) {
	for usage, expected := range map[Usage]float64{
		{SupplyRatio: 1}:                                  1,
		{SupplyRatio: 0}:                                  0,
		{SupplyRatio: 0.6, Pressure: 0.03}:                0.4,
		{SupplyRatio: 1, Pressure: 0.6, LimitShare: 0.8}:  -1,
		{SupplyRatio: 1, LimitShare: 1}:                   -0.5,
		{SupplyRatio: 1, IsImpaired: true}:                0,
		{SupplyRatio: 1, IsImpaired: true, Pressure: 0.2}: -1,
	} {
		if actual := new(HeadroomEstimator).Update(startTime, usage); math.Abs(actual-expected) > 1e-9 {
			t.Errorf("%+v has a headroom of %v, expected %v", usage, actual, expected)
		}
	}
}

func TestOnlyALongOverloadDelaysReturns(t *testing.T) {
	for _, c := range []struct {
		usage     Usage
		duration  time.Duration
		isDelayed bool
	}{{Usage{SupplyRatio: 1, Pressure: 1}, time.Minute, true}, {Usage{SupplyRatio: 1, Pressure: 1}, 3 * time.Second, false}, {Usage{}, time.Minute, false}} {
		var estimator HeadroomEstimator
		var headroom float64
		for elapsed := time.Duration(0); elapsed < c.duration+10*time.Second; elapsed += time.Second {
			if elapsed == c.duration {
				c.usage = Usage{SupplyRatio: 1}
			}
			headroom = estimator.Update(startTime.Add(elapsed), c.usage)
		}
		if headroom < 0 || (headroom < ReturnHeadroom) != c.isDelayed {
			t.Errorf("the headroom is %v at 10 s after a usage of %v", headroom, c.duration)
		}
	}
}
