package congestion_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

const (
	startTime = machine.Time(1_800_000_000 * time.Second)
	pathRTT   = 100 * time.Millisecond
)

func TestWindowGrowsOnlyWithConfirmationsWhileFull(t *testing.T) {
	for seed := range uint64(100) {
		random, window, now, hasGrown := rand.New(rand.NewPCG(seed, 0)), congestion.NewWindow(), startTime, false
		for range 500 {
			now = now.Add(time.Duration(random.Int64N(int64(pathRTT))))
			feedback := congestion.Feedback{
				LimitedBytes: random.IntN(3) * congestion.PacketSize, HasLoss: random.IntN(6) == 0,
				Excess: time.Duration(random.NormFloat64() * float64(pathRTT)), RTT: pathRTT,
			}
			previous := window.GetLimit()
			window.RecordOutcome(feedback.HasLoss)
			window.Update(now, feedback)
			if limit := window.GetLimit(); limit > previous+feedback.LimitedBytes || limit < congestion.PacketSize {
				t.Fatalf("seed %d: limit went from %d to %d on %+v", seed, previous, limit, feedback)
			}
			hasGrown = hasGrown || window.GetLimit() > previous
		}
		if !hasGrown {
			t.Fatalf("seed %d: the window never grew", seed)
		}
	}
}

func TestWindowShrinksOncePerRoundTripOnPersistentCongestion(t *testing.T) {
	for _, feedback := range []congestion.Feedback{{HasLoss: true, RTT: pathRTT}, {Excess: 4 * pathRTT, RTT: pathRTT}} {
		window := congestion.NewWindow()
		window.Restart(8*wire.Mbit, pathRTT)
		initial := window.GetLimit()
		applyFeedback := func(count int, interval time.Duration) int {
			for index := range count {
				window.RecordOutcome(feedback.HasLoss)
				window.Update(startTime.Add(time.Duration(index)*interval), feedback)
			}
			return window.GetLimit()
		}
		afterOne, afterBurst, afterMany := applyFeedback(1, 0), applyFeedback(100, 0), applyFeedback(100, time.Second)
		if feedback.HasLoss && afterOne != initial || afterBurst >= initial || afterBurst < initial/3 || afterMany > initial/8 || window.HasSustainedLoss() != feedback.HasLoss {
			t.Errorf("%+v: limits are %d, %d, %d, %d; sustained loss is %t", feedback, initial, afterOne, afterBurst, afterMany, window.HasSustainedLoss())
		}
	}
}

func TestDelayOfABurstShrinksTheWindowOnlyAtAShortRoundTrip(t *testing.T) {
	for rtt, isGrowthExpected := range map[time.Duration]bool{pathRTT: false, 3 * time.Second: true} {
		window := congestion.NewWindow()
		initial := window.GetLimit()
		window.Update(startTime, congestion.Feedback{LimitedBytes: initial, Excess: 60 * time.Millisecond, RTT: rtt, BaseRTT: rtt})
		if limit := window.GetLimit(); limit > initial != isGrowthExpected {
			t.Errorf("round trip %v: the limit went from %d to %d", rtt, initial, limit)
		}
	}
}
