package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
)

func TestProbeRateIsBoundedWhileAllPathsFail(t *testing.T) {
	const pathCount, duration = 24, time.Minute
	pair := newTestPair(t)
	session := pair.sender.session
	for relay := range wire.RelayID(pathCount - 1) {
		session.AddPath(pair.now, 2+relay, relayAddress, 0, &ProbeBudget{})
	}
	for range duration / time.Millisecond {
		pair.now = pair.now.Add(time.Millisecond)
		session.RecordLocalLink(pair.now)
		session.Advance(pair.now)
	}
	if count, limit := session.Counters.SentPackets, uint64(pathCount+64+1.5*duration.Seconds()); count > limit || count < limit/2 {
		t.Errorf("SentPackets = %d in %v, expected %d to %d", count, duration, limit/2, limit)
	}
}
