package wire

import "time"

const (
	// MinAckDelay is the least result of ComputeAckDelay.
	MinAckDelay = 25 * time.Millisecond
	// MaxAckDelay is its largest result.
	MaxAckDelay = 50 * time.Millisecond
	// GapAckDelay reports a loss quickly, yet together with the rest of its burst.
	GapAckDelay = 4 * time.Millisecond
)

// ComputeAckDelay returns the time within which a packet is acknowledged at a round trip of rtt. The receiver passes the shortest
// round trip of any path, and its peer that of the packet's path, so the peer expects no acknowledgment too early.
func ComputeAckDelay(rtt time.Duration) time.Duration {
	return min(max(rtt*2/3, MinAckDelay), MaxAckDelay)
}

// ConvertToTicks returns the wire form of a clock's reading in nanoseconds.
func ConvertToTicks[Time ~int64](instant Time) Ticks { return Ticks(instant / Time(TickDuration)) }
