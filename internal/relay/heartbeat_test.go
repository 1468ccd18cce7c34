package relay_test

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

func TestBusyRelaySlowsItsHeartbeatsWhileRepliesAreMissing(t *testing.T) {
	t.Run("unconfigured rate", func(t *testing.T) { checkHeartbeatBackoff(t, 0, 10) })
	t.Run("configured rate", func(t *testing.T) { checkHeartbeatBackoff(t, wire.Mbit, 5) })
}

// checkHeartbeatBackoff expects busyCount heartbeats per second while their replies arrive.
func checkHeartbeatBackoff(t *testing.T, rate wire.Rate, busyCount int) {
	f, _ := newDirectFixture(t, rate)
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
		{false, 2 * time.Second, busyCount - 1, busyCount + 1},
		{true, 2 * time.Second, 1, 3},
		{false, time.Second, busyCount - 1, busyCount + 1}, // One gap may be a lost reply.
		{true, 2 * time.Second, 1, 3},
		{false, time.Second, 1, 3},
		{false, 4 * time.Second, busyCount - 1, busyCount + 1},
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

func TestBusyRelaySendsFrequentHeartbeatsOnlyWhileItsRateIsInDoubt(t *testing.T) {
	for rate, expectedCount := range map[wire.Rate]int{0: 20, wire.Mbit: 10, 2 * relaywire.MaxInitialRate: 20} {
		f, _ := newDirectFixture(t, rate)
		s := f.attachSender()
		s.isForwarding()
		heartbeatCount := 0
		f.Filter = func(source, _ netip.AddrPort, datagram []byte) bool {
			if wire.Type(datagram[0]) == relaywire.TypeSealed && source == s.relayAddress {
				heartbeatCount++
			}
			return true
		}
		for range 2 {
			heartbeatCount = 0
			for range 20 {
				s.Send(s.relayAddress, s.buildDatagram(1000))
				f.RunFor(100 * time.Millisecond)
			}
		}
		if heartbeatCount < expectedCount-1 || heartbeatCount > expectedCount+1 {
			t.Errorf("rate %v: %d heartbeats in 2 s, expected %d", rate, heartbeatCount, expectedCount)
		}
	}
}
