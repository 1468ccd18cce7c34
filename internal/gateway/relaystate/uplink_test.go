package relaystate_test

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

const (
	startTime         = machine.Time(1_800_000_000 * time.Second)
	heartbeatInterval = 100 * time.Millisecond
)

type pendingHeartbeat struct {
	relaystate.Heartbeat
	arrivalTime machine.Time
}

// fifoLink models a relay's uplink, with a tail-drop queue of one second, behind a gateway that always has data.
type fifoLink struct {
	cell           *relaystate.Cell
	relay          *relaystate.Relay
	oneWayDelay    time.Duration
	now, busyUntil machine.Time
	sentBytes      uint64
	arrivalTimes   []machine.Time
	heartbeats     []pendingHeartbeat
}

// runTraffic returns the link's utilization and mean queueing delay over duration.
func (l *fifoLink) runTraffic(rate wire.Rate, duration time.Duration) (float64, time.Duration) {
	initialBytes, delaySum := l.sentBytes, time.Duration(0)
	for end := l.now.Add(duration); l.now < end; l.now = l.now.Add(time.Millisecond) {
		for l.relay.Pacer.GetBacklog(l.now) < 30*time.Millisecond {
			l.relay.Charge(l.now, congestion.PacketSize)
			l.arrivalTimes = append(l.arrivalTimes, l.now.Add(l.oneWayDelay))
		}
		l.busyUntil = max(l.busyUntil, l.now)
		for ; len(l.arrivalTimes) > 0 && l.arrivalTimes[0] <= l.now; l.arrivalTimes = l.arrivalTimes[1:] {
			if l.busyUntil.Sub(l.now) < time.Second {
				l.busyUntil = l.busyUntil.Add(rate.GetDuration(congestion.PacketSize))
			}
			l.sentBytes += congestion.PacketSize
		}
		if l.now.Sub(startTime)%heartbeatInterval == 0 {
			heartbeat := relaystate.Heartbeat{SendTime: l.now.Add(time.Hour), SentBytes: l.sentBytes}
			l.heartbeats = append(l.heartbeats, pendingHeartbeat{heartbeat, l.busyUntil.Add(l.oneWayDelay)})
		}
		for ; len(l.heartbeats) > 0 && l.heartbeats[0].arrivalTime <= l.now; l.heartbeats = l.heartbeats[1:] {
			l.relay.HandleHeartbeat(l.now, l.heartbeats[0].Heartbeat)
		}
		if l.now.Sub(startTime)%relaystate.UpdateInterval == 0 {
			l.cell.Update(l.now)
		}
		delaySum += l.busyUntil.Sub(l.now)
	}
	return float64(l.sentBytes-initialBytes) / duration.Seconds() / float64(rate), delaySum / (duration / time.Millisecond)
}

func TestRateConvergesOnFIFOLinkAndFollowsRateChanges(t *testing.T) {
	for _, rate := range []wire.Rate{wire.Mbit, 5 * wire.Mbit, 50 * wire.Mbit} {
		for _, rtt := range []time.Duration{20 * time.Millisecond, 80 * time.Millisecond, 250 * time.Millisecond} {
			cell := relaystate.NewCell()
			link := fifoLink{cell: cell, relay: cell.AddRelay(startTime, 0), oneWayDelay: rtt / 2, now: startTime}
			link.relay.SetRTT(rtt)
			for phase, current := range []wire.Rate{rate, rate / 4, rate} {
				link.runTraffic(current, 20*time.Second)
				utilization, delay := link.runTraffic(current, 20*time.Second)
				t.Logf("%d bytes/s, RTT %v, phase %d: utilization %.2f, queue %v", current, rtt, phase, utilization, delay)
				if utilization < 0.75 || utilization > 1.05 || delay > 200*time.Millisecond {
					t.Error("expected a utilization of 0.75 to 1.05 and a queue below 200ms")
				}
			}
		}
	}
}

func TestQueueStaysShortUnderSustainedLoad(t *testing.T) {
	cell := relaystate.NewCell()
	link := fifoLink{cell: cell, relay: cell.AddRelay(startTime, 0), oneWayDelay: 40 * time.Millisecond, now: startTime}
	link.relay.SetRTT(2 * link.oneWayDelay)
	for minute := range 15 {
		_, delay := link.runTraffic(2*wire.Mbit, time.Minute)
		if t.Logf("minute %d: mean queue %v", minute, delay); delay > 200*time.Millisecond {
			t.Error("expected a queue below 200ms")
		}
	}
}
