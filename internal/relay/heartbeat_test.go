package relay_test

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

func TestBusyRelaySlowsItsHeartbeatsWhileRepliesAreMissing(t *testing.T) {
	f, _ := newDirectFixture(t, wire.Mbit)
	s := f.attachSender()
	s.isForwarding()
	heartbeatCount, dropsReplies := 0, false
	f.Filter = func(source, _ netip.AddrPort, datagram []byte) bool {
		isSealed := wire.Type(datagram[0]) == relaywire.TypeSealed
		if isSealed && source == s.relayAddress {
			heartbeatCount++
		}
		return !isSealed || !dropsReplies || source == s.relayAddress
	}
	for index, step := range []struct {
		dropsReplies       bool
		settleDuration     time.Duration
		minCount, maxCount int
	}{
		{false, 2 * time.Second, 9, 11},
		{true, 2 * time.Second, 1, 3},
		{false, time.Second, 9, 11}, // One gap may be a lost reply.
		{true, 2 * time.Second, 1, 3},
		{false, time.Second, 1, 3},
		{false, 4 * time.Second, 9, 11},
	} {
		dropsReplies = step.dropsReplies
		for _, duration := range []time.Duration{step.settleDuration, time.Second} {
			heartbeatCount = 0
			for range duration / (100 * time.Millisecond) {
				s.Send(s.relayAddress, s.buildDatagram(1000))
				f.RunFor(100 * time.Millisecond)
			}
		}
		if heartbeatCount < step.minCount || heartbeatCount > step.maxCount {
			t.Errorf("step %d: %d heartbeats in a second, expected %d to %d", index, heartbeatCount, step.minCount, step.maxCount)
		}
	}
}
