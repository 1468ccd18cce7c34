package wire

import "time"

const (
	// MaxAckDelay is the time within which a packet is acknowledged.
	MaxAckDelay = 25 * time.Millisecond
	// GapAckDelay reports a loss quickly, yet together with the rest of its burst.
	GapAckDelay = 4 * time.Millisecond
)

// ConvertToTicks returns the wire form of a clock's reading in nanoseconds.
func ConvertToTicks[Time ~int64](instant Time) Ticks { return Ticks(instant / Time(TickDuration)) }
