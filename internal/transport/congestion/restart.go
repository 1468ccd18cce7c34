package congestion

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// settleDuration covers the resumptions. All sessions send them at once, and their late confirmations would set a rate far below the capacity.
const settleDuration = time.Second

// BottleneckRecord is the rate with which a gateway's next process starts. Without it, the sessions would send all their
// waiting data into the bottleneck at once. It is part of the layout of package hold.
type BottleneckRecord struct {
	capacity, baseLevel, usualLoss float64
	backlog                        time.Duration
}

// BuildRecord returns the current rate.
func (b *Bottleneck) BuildRecord(now machine.Time) BottleneckRecord {
	return BottleneckRecord{b.capacity, b.baseLevel, b.usualLoss, b.queue.GetBacklog(now)}
}

// Restore applies record to a new Bottleneck.
func (b *Bottleneck) Restore(now machine.Time, record BottleneckRecord) {
	if b.usualLoss, b.settledAt = record.usualLoss, now.Add(settleDuration); record.capacity > 0 {
		b.capacity, b.laggedCapacity, b.deliveredRate, b.usedAt = record.capacity, record.capacity, record.capacity, now
		b.baseLevel, b.meanLevel = record.baseLevel, record.baseLevel
		b.queue.SetRate(wire.Rate(b.capacity * PacketSize))
		b.queue.AddBacklog(now, min(record.backlog, maxBacklog))
	}
}
