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

	intervalStart  machine.Time
	confirmedBytes int64
}

// Record adds confirmed bytes. An interval that ends while the sender has too
// little data (isBacklogged is false) can raise the estimate but not lower it.
func (m *DeliveryMeter) Record(now machine.Time, byteCount int, isBacklogged bool) {
	if interval := now.Sub(m.intervalStart); interval >= deliveryInterval {
		sample := wire.ComputeRate(m.confirmedBytes, interval)
		if sample > m.Rate {
			m.Rate = sample
		} else if isBacklogged && interval < 8*deliveryInterval {
			m.Rate += (sample - m.Rate) / 4
		}
		m.intervalStart, m.confirmedBytes = now, 0
	}
	m.confirmedBytes += int64(byteCount)
}
