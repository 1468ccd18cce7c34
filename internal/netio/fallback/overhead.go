package fallback

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// minMeterInterval bounds the system calls for a busy connection.
	minMeterInterval = 20 * time.Millisecond
	ipv4HeaderSize   = 20
	ipv6HeaderSize   = 40
)

// overheadMeter compares the traffic of a connection with what its machine has counted.
type overheadMeter struct {
	counted    machine.TrafficCounts
	sampleTime machine.Time
}

func getCountedSize(datagram []byte) uint64 { return uint64(len(datagram) + wire.TCPOverhead) }

// SetOverheadHandler passes to handle the traffic that exceeds wire.TCPOverhead per datagram, as far as the sockets measure it.
func (w *RelayWrapper) SetOverheadHandler(handle func(machine.Time, machine.TrafficCounts)) {
	w.handleOverhead = handle
}

// reportOverhead does nothing within minInterval of its last sample.
func (c *connection) reportOverhead(minInterval time.Duration) {
	meter, isMetered := c.socket.(machine.TrafficMeter)
	now, counted := c.carrier.now, c.overhead.counted
	if !isMetered || c.carrier.handleOverhead == nil || now.Sub(c.overhead.sampleTime) < minInterval {
		return
	}
	headerSize := uint64(ipv6HeaderSize)
	if c.peer.Addr().Is4In6() {
		headerSize = ipv4HeaderSize
	}
	total := meter.MeasureTraffic(headerSize)
	total.SentBytes, total.ReceivedBytes = max(total.SentBytes, counted.SentBytes), max(total.ReceivedBytes, counted.ReceivedBytes)
	if c.overhead = (overheadMeter{total, now}); total != counted {
		c.carrier.handleOverhead(now, machine.TrafficCounts{SentBytes: total.SentBytes - counted.SentBytes, ReceivedBytes: total.ReceivedBytes - counted.ReceivedBytes})
	}
}
