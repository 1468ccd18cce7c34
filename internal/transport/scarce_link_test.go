package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

// slowLink passes the sample of a link that has slowed to rate.
func slowLink(s *Session, now machine.Time, rate wire.Rate) {
	s.saveAmpleBandwidth()
	s.rate.access.Update(now, congestion.AccessSample{Rate: rate, Delay: 4 * time.Second, BaseRTT: 100 * time.Millisecond, IsBusy: true})
}

func TestMessagesUndoOnlyTheReductionsOfAnOverload(t *testing.T) {
	const slowRate = 200 * wire.Kbit
	now := machine.Time(time.Hour)
	for name, test := range map[string]struct {
		isScarceAtReductions []bool
		expectedRates        []wire.Rate
	}{
		"slow link":                   {[]bool{false}, []wire.Rate{slowRate, slowRate}},
		"slow link, then an overload": {[]bool{false, true}, []wire.Rate{slowRate, slowRate}},
		"overload":                    {[]bool{true, true}, []wire.Rate{maxRestoreGain * slowRate, congestion.InitialDownlinkRate}},
	} {
		s := &Session{Config: Config{Resources: &Resources{}}, rate: newRateControl(congestion.InitialDownlinkRate)}
		for _, s.Resources.IsCapacityScarce = range test.isScarceAtReductions {
			slowLink(s, now, slowRate)
		}
		s.Resources.IsCapacityScarce = false
		for index, expected := range append(test.expectedRates, test.expectedRates[1]) {
			if s.rate.restartAfterIdle(now); s.rate.access.GetBandwidth() != expected {
				t.Errorf("%s: message %d starts at %v, expected %v", name, index, s.rate.access.GetBandwidth(), expected)
			}
		}
		slowLink(s, now, slowRate)
		if s.rate.restartAfterIdle(now); s.rate.access.GetBandwidth() != slowRate {
			t.Errorf("%s: a reduction after the overload was raised to %v", name, s.rate.access.GetBandwidth())
		}
	}
}
