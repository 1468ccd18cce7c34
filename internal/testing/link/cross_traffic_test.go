package link_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// The kernel's values are the median round trip of an echo beside Linux 7.3's CUBIC downloads (journal/field-conditions.md).
func TestCrossTrafficQueuesLikeTheKernel(t *testing.T) {
	for _, measured := range []struct{ rttMs, rateMbit, queueMs, flowCount, kernelRTTMs int }{
		{150, 1, 500, 2, 559}, {20, 30, 100, 1, 102}, {40, 6, 1000, 1, 911}, {50, 10, 300, 1, 299}, {50, 10, 300, 4, 318}, {60, 12, 50, 1, 95},
	} {
		f := newFixture(t, link.Config{
			DownlinkRate: wire.Mbit * wire.Rate(measured.rateMbit), Delay: time.Duration(measured.rttMs) * time.Millisecond / 2,
			QueueDuration: time.Duration(measured.queueMs) * time.Millisecond,
		})
		f.host.SetCrossTraffic(f.Now(), 0, measured.flowCount)
		f.RunFor(20 * time.Second)
		delays := make([]float64, 800)
		for index := range delays {
			f.RunFor(100 * time.Millisecond)
			delays[index] = f.host.GetCrossTrafficDelay(f.Now()).Seconds() * 1000
		}
		slices.Sort(delays)
		expected, downlink := float64(measured.kernelRTTMs-measured.rttMs), f.host.GetCounters(f.Now()).Downlink
		expectNear(t, fmt.Sprintf("median queueing delay of %+v", measured), delays[len(delays)/2], expected, expected/10)
		expectNear(t, fmt.Sprintf("utilization of %+v", measured), float64(downlink.CrossTrafficBytes)/downlink.CapacityBytes, 1, 0.02)
	}
}

func TestCrossTrafficSharesTheQueueWithTheHost(t *testing.T) {
	f := newFixture(t, link.Config{UplinkRate: 8 * wire.Mbit, Delay: 20 * time.Millisecond, QueueDuration: 100 * time.Millisecond})
	// sendAtOneMbit returns the mean delay of the host's packets and the competing transfers' rate in Mbit/s.
	sendAtOneMbit := func() (meanDelayS, crossTrafficMbit float64) {
		f.peers[0].arrivals = nil
		start, previous := f.Now(), f.host.GetCounters(f.Now()).Uplink.CrossTrafficBytes
		for range 5000 {
			f.sendToPeer(0, 1, wire.MaxDatagramSize)
			f.RunFor(wire.Mbit.GetDuration(fullWireSize))
		}
		for _, received := range f.peers[0].arrivals {
			meanDelayS += received.time.Sub(received.sendTime).Seconds() / float64(len(f.peers[0].arrivals))
		}
		return meanDelayS, float64(f.host.GetCounters(f.Now()).Uplink.CrossTrafficBytes-previous) / f.Now().Sub(start).Seconds() / float64(wire.Mbit)
	}
	for _, step := range []struct {
		flowCount                                int
		rateFactor, expectedDelayS, expectedMbit float64
	}{{2, 1, 0.105, 7}, {2, 0.5, 0.195, 3}, {0, 0.5, 0.023, 0}} {
		f.host.SetCrossTraffic(f.Now(), step.flowCount, 0)
		f.host.SetRateFactor(f.Now(), step.rateFactor)
		meanDelayS, crossTrafficMbit := sendAtOneMbit()
		expectNear(t, fmt.Sprintf("mean delay at %+v", step), meanDelayS, step.expectedDelayS, step.expectedDelayS/10)
		expectNear(t, fmt.Sprintf("competing rate at %+v", step), crossTrafficMbit, step.expectedMbit, 0.1)
	}
	if f.host.GetCounters(f.Now()).Uplink.OverflowPackets == 0 {
		t.Error("the full queue dropped no packet of the host")
	}
}
