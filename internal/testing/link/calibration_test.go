package link_test

import (
	"context"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// periodicSender transmits remainingCount full-size datagrams, one per interval.
type periodicSender struct {
	receiver
	host           machine.Host
	destination    netip.AddrPort
	interval       time.Duration
	nextTime       machine.Time
	remainingCount int
}

func (s *periodicSender) Advance(now machine.Time) machine.Time {
	for ; s.remainingCount > 0; s.remainingCount-- {
		if now < s.nextTime {
			return s.nextTime
		}
		sendStamped(s.host, now, s.destination, wire.MaxDatagramSize)
		s.nextTime = s.nextTime.Add(s.interval)
	}
	return machine.Never
}

func transmitOverLoopback(b *testing.B, config link.Config, packetCount int, interval time.Duration) []arrival {
	b.Helper()
	loop, err := netio.NewLoop(netio.LoopConfig{CoalesceInterval: link.CoalesceInterval})
	if err != nil {
		b.Fatal(err)
	}
	network := link.NewNetwork(loop, netio.Now, func(address netip.AddrPort) (*netio.Endpoint, error) {
		return loop.ListenUDP(address, netio.ListenConfig{})
	})
	config.Address = netip.MustParseAddr("127.0.0.1")
	endpoint, err := network.ListenUDP(netip.AddrPortFrom(config.Address, 0))
	if err != nil {
		b.Fatal(err)
	}
	var sink receiver
	endpoint.Start(&sink)
	host := link.NewEmulator(network, nil).NewHost(config)
	host.Start(&periodicSender{host: host, destination: endpoint.GetLocalAddress(), interval: interval, nextTime: netio.Now(), remainingCount: packetCount})
	ctx, cancel := context.WithTimeout(b.Context(), time.Duration(packetCount)*interval+time.Second)
	defer cancel()
	if err := loop.Run(ctx); err != nil {
		b.Fatal(err)
	}
	return sink.arrivals
}

// BenchmarkCalibration reports the errors of an emulated link on real sockets.
func BenchmarkCalibration(b *testing.B) {
	const rate, delay, lossFraction, packetCount = 2 * wire.Mbit, 20 * time.Millisecond, 0.012, 50_000
	for b.Loop() {
		arrivals := transmitOverLoopback(b, link.Config{UplinkRate: rate, QueueDuration: 100 * time.Millisecond}, 2000, time.Millisecond)
		b.ReportMetric(100*(getRate(arrivals)/float64(rate)-1), "rate-error-%")

		config := link.Config{Delay: delay, LossFraction: lossFraction, LossBurstPackets: 2.5, Seed: uint64(netio.Now())}
		arrivals = transmitOverLoopback(b, config, packetCount, 50*time.Microsecond)
		var delayErrors []time.Duration
		for _, received := range arrivals {
			delayErrors = append(delayErrors, received.time.Sub(received.sendTime)-delay)
		}
		slices.Sort(delayErrors)
		b.ReportMetric(delayErrors[len(delayErrors)/2].Seconds()*1000, "p50-delay-error-ms")
		b.ReportMetric(delayErrors[len(delayErrors)*99/100].Seconds()*1000, "p99-delay-error-ms")
		b.ReportMetric(100*float64(packetCount-len(arrivals))/packetCount, "loss-%")
	}
}
