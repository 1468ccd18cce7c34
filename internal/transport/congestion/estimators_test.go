package congestion_test

import (
	"sync"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

func TestPacerSumsConcurrentChargesAndDrains(t *testing.T) {
	var pacer congestion.Pacer
	if backlog := pacer.Charge(startTime, 1000); backlog != 0 {
		t.Errorf("backlog without a rate is %v", backlog)
	}
	pacer.SetRate(8 * wire.Mbit)
	var group sync.WaitGroup
	for range 200 {
		group.Go(func() { pacer.Charge(startTime, 1000) })
	}
	group.Wait()
	if backlog := pacer.GetBacklog(startTime.Add(50 * time.Millisecond)); (backlog - 150*time.Millisecond).Abs() > time.Microsecond {
		t.Errorf("backlog is %v, expected 150ms", backlog)
	}
	if backlog := pacer.Charge(startTime.Add(time.Minute), 1000); (backlog - time.Millisecond).Abs() > time.Microsecond {
		t.Errorf("backlog after an idle period is %v, expected 1ms", backlog)
	}
}

func TestBaseDelayIgnoresClockOffsetAndFollowsRouteChange(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, 0, time.Hour} {
		var base congestion.BaseDelay
		base.Update(startTime, offset)
		first, last := base.Update(startTime.Add(time.Second), offset+pathRTT), pathRTT
		for elapsed := time.Second; elapsed < 10*time.Minute; elapsed += time.Second {
			last = base.Update(startTime.Add(elapsed), offset+pathRTT)
		}
		if first != pathRTT || last != 0 {
			t.Errorf("offset %v: delay is %v at first and %v at last, expected %v and 0", offset, first, last, pathRTT)
		}
	}
}

func TestRTTReplacesInitialValueAndConverges(t *testing.T) {
	rtt := congestion.NewRTT()
	if rtt.Update(time.Second); rtt.Smoothed != time.Second || !rtt.Measured {
		t.Errorf("after one sample of 1s: %+v", rtt)
	}
	for range 100 {
		rtt.Update(pathRTT)
	}
	if (rtt.Smoothed-pathRTT).Abs()+rtt.Deviation > time.Millisecond {
		t.Errorf("after 100 samples of %v: %+v", pathRTT, rtt)
	}
}

func TestDeliveryRateFallsOnlyWhileBacklogged(t *testing.T) {
	var meter congestion.DeliveryMeter
	now := startTime
	for _, phase := range []struct {
		byteCount    int
		isBacklogged bool
		expected     wire.Rate
	}{{1000, false, 100_000}, {100, false, 100_000}, {100, true, 10_000}} {
		for range 2000 {
			now = now.Add(10 * time.Millisecond)
			meter.Record(now, phase.byteCount, phase.isBacklogged)
		}
		if meter.Rate < phase.expected.Scale(0.9) || meter.Rate > phase.expected.Scale(1.1) {
			t.Errorf("rate is %d after %+v", meter.Rate, phase)
		}
	}
}

const testPathCount = 8

type testLink struct {
	congestion.AccessLink
	sampler congestion.AccessSampler
	common  congestion.CommonDelay
	paths   [testPathCount]congestion.PathDelay
}

func convertToTicks(instant machine.Time) wire.Ticks {
	return wire.Ticks(instant / machine.Time(wire.TickDuration))
}

func (l *testLink) confirmPacket(now machine.Time, path wire.PathID, rtt time.Duration, lostBytes int) {
	sample := congestion.DelaySample{Path: path, CrossingTime: convertToTicks(now), Delay: rtt}
	parts := l.common.AddSample(now, &l.paths[path], sample, testPathCount)
	l.sampler.AddDelivery(congestion.Delivery{
		Path: path, ConfirmedBytes: congestion.PacketSize, LimitedBytes: congestion.PacketSize, LostBytes: lostBytes, BaseRTT: rtt - parts.Common,
		SendTime: now.Add(-rtt), LostSendTime: now.Add(-rtt),
	})
}

func (l *testLink) finishAck(now machine.Time) {
	if sample, isComplete := l.sampler.FinishAck(now, convertToTicks(now), l.common.Update(testPathCount), l.GetFloor()); isComplete {
		l.Update(now, sample)
	}
}

func TestAccessLinkConvergesOnFIFOLinkAndFollowsRateDrop(t *testing.T) {
	type packet struct {
		sentAt, confirmedAt machine.Time
	}
	var link testLink
	link.Init(congestion.InitialDownlinkRate)
	var inFlight []packet
	now, busyUntil, packetCount := startTime, startTime, 0
	for _, rate := range []wire.Rate{40 * wire.Mbit, 5 * wire.Mbit} {
		var confirmedBytes int64
		var maxDelay time.Duration
		measureFrom := now.Add(10 * time.Second)
		for ; now < measureFrom.Add(20*time.Second); now = now.Add(time.Millisecond) {
			for link.GetBacklog(now) < 20*time.Millisecond && busyUntil.Sub(now) < time.Second &&
				now >= link.GetPauseEnd() && len(inFlight)*congestion.PacketSize < link.GetInFlightLimit(0) {
				busyUntil = max(busyUntil, now).Add(rate.GetDuration(congestion.PacketSize))
				inFlight = append(inFlight, packet{now, busyUntil.Add(pathRTT)})
				link.Charge(now, congestion.PacketSize)
			}
			for ; len(inFlight) > 0 && inFlight[0].confirmedAt <= now; inFlight = inFlight[1:] {
				packetCount++
				link.confirmPacket(now, wire.PathID(packetCount%testPathCount), now.Sub(inFlight[0].sentAt), 0)
				link.finishAck(now)
				if now >= measureFrom {
					confirmedBytes, maxDelay = confirmedBytes+congestion.PacketSize, max(maxDelay, busyUntil.Sub(now))
				}
			}
		}
		if throughput := wire.ComputeRate(confirmedBytes, 20*time.Second); throughput < rate.Scale(0.75) || maxDelay > 250*time.Millisecond {
			t.Errorf("link of %d bytes/s: throughput is %d and the longest queue is %v", rate, throughput, maxDelay)
		}
	}
}

func TestOneCongestedPathDoesNotSlowTheAccessLink(t *testing.T) {
	var link testLink
	link.Init(congestion.InitialDownlinkRate)
	for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += 10 * time.Millisecond {
		now := startTime.Add(elapsed)
		link.confirmPacket(now, 7, pathRTT+min(elapsed/2, time.Second), 5000)
		for path := range wire.PathID(5) {
			link.confirmPacket(now, path, pathRTT, 0)
		}
		link.finishAck(now)
	}
	if link.GetRate() < congestion.InitialDownlinkRate {
		t.Errorf("rate fell to %d bytes/s", link.GetRate())
	}
}

func TestSpecificDelayOmitsSingleSpike(t *testing.T) {
	var link testLink
	link.Init(congestion.InitialDownlinkRate)
	now := startTime
	for index, delay := range []time.Duration{pathRTT, 5 * pathRTT, 5 * pathRTT} {
		now = now.Add(10 * time.Millisecond)
		link.confirmPacket(now, 1, pathRTT, 0)
		sample := congestion.DelaySample{CrossingTime: convertToTicks(now), Delay: delay}
		if specific := link.common.AddSample(now, &link.paths[0], sample, testPathCount).Specific; specific > pathRTT != (index == 2) {
			t.Errorf("sample %d: Specific = %v, expected a queue only in the second delayed sample", index, specific)
		}
	}
}
