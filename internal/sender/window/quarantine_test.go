package window

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func TestQuarantineForgetsOnlyRelaysThatDoNotReturn(t *testing.T) {
	const repeatOffender, maxExpectedCount = wire.RelayID(0), 6
	var entries quarantine
	now := machine.Time(time.Hour)
	for relay := wire.RelayID(1); relay < 1000; relay++ {
		now = now.Add(time.Minute)
		entries.add(now, relay, wire.VerdictDead, true)
		if now >= entries.find(repeatOffender).until.Add(2*time.Minute) {
			entries.add(now, repeatOffender, wire.VerdictBlackhole, false)
		}
	}
	if count := entries.find(repeatOffender).getDoublingCount(); len(entries) > maxExpectedCount || count != maxQuarantineDoublings {
		t.Errorf("%d entries and %d doublings, expected at most %d and exactly %d", len(entries), count, maxExpectedCount, maxQuarantineDoublings)
	}
}
