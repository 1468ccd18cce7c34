package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

// startBusyRate starts a rate of about 12,000 packets per second, whose turns have 65 packets.
func startBusyRate(t *testing.T, pair *testPair) *congestion.Bottleneck {
	t.Helper()
	bottleneck := &pair.gateway.session.Resources.Bottleneck
	bottleneck.Update(pair.now, 10, 0, pair.gateway.pause)
	pair.now = pair.now.Add(100 * time.Millisecond)
	for range 1700 {
		bottleneck.RecordDelivery()
	}
	startRate(t, bottleneck, pair.now, 400*time.Millisecond)
	return bottleneck
}

func TestPacedSessionUsesTheShareThatItsTurnsPayFor(t *testing.T) {
	const duration, backlog, accessRate = 10 * time.Second, 600 * time.Millisecond, 800 * wire.Kbit
	pair := newTestPair(t)
	pair.runSteps(100, nil)
	bottleneck, gateway := startBusyRate(t, pair), pair.gateway.session
	startBytes := pair.sender.socket.writtenBytes
	for end := pair.now.Add(duration); pair.now < end; pair.runSteps(1, nil) {
		for bottleneck.GetLimit(pair.now, &congestion.Vote{}).Interval < backlog {
			bottleneck.Charge(pair.now) // Other sessions fill the virtual queue.
		}
		gateway.rate.access.Init(accessRate)
	}
	// The limit is about 100 packets per second, and the access link's pacer admits 70.
	if byteCount, expected := pair.sender.socket.writtenBytes-startBytes, accessRate.GetByteCount(duration)*2/3; byteCount < expected {
		t.Errorf("the download moved %d bytes, expected at least %d", byteCount, expected)
	}
}

func TestQueueOfALateGatewayIsNotThatOfTheUsersLink(t *testing.T) {
	for _, lateness := range []time.Duration{0, 80 * time.Millisecond} {
		pair := newTestPair(t)
		pair.runSteps(100, nil)
		bottleneck, gateway := startBusyRate(t, pair), pair.gateway.session
		for user := range wire.UserID(16) {
			bottleneck.OpenVote(&congestion.Vote{}, 100+user)
		}
		pair.now = pair.now.Add(250 * time.Millisecond)
		bottleneck.Update(pair.now, 10, lateness, pair.gateway.pause)
		gateway.updateLimit(pair.now)
		if isShared := gateway.isCongestionShared(150*time.Millisecond, 0); !gateway.HasBottleneck() || isShared != (lateness > 0) {
			t.Errorf("lateness %v: HasBottleneck = %t, and isCongestionShared = %t", lateness, gateway.HasBottleneck(), isShared)
		}
	}
}
