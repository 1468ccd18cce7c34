package congestion

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const deliveryInterval = 250 * time.Millisecond

// DeliveryMeter estimates the rate of far-end confirmations.
type DeliveryMeter struct {
	// Rate is the estimate, or zero before the first interval ends.
	Rate wire.Rate
	// MeanRate averages the samples of about one second, where Rate follows their peaks.
	MeanRate wire.Rate

	lastSample     wire.Rate
	intervalStart  machine.Time
	confirmedBytes int64
}

// GetCurrentRate returns the rate of the last interval, or zero if that is over a second old.
func (m *DeliveryMeter) GetCurrentRate(now machine.Time) wire.Rate {
	if now.Sub(m.intervalStart) > time.Second {
		return 0
	}
	return m.lastSample
}

// Record adds confirmed bytes. An interval that ends while the sender has too
// little data (isBacklogged is false) can raise the estimate but not lower it.
func (m *DeliveryMeter) Record(now machine.Time, byteCount int, isBacklogged bool) {
	if interval := now.Sub(m.intervalStart); interval >= deliveryInterval {
		sample := wire.ComputeRate(m.confirmedBytes, interval)
		isLimit := isBacklogged && interval < 8*deliveryInterval
		if sample > m.Rate {
			m.Rate = sample
		} else if isLimit {
			m.Rate += (sample - m.Rate) / 4
		}
		if sample > m.MeanRate || isLimit {
			m.MeanRate += (sample - m.MeanRate) / 4
		}
		m.intervalStart, m.confirmedBytes, m.lastSample = now, 0, sample
	}
	m.confirmedBytes += int64(byteCount)
}
