package relaystate

import (
	"math/bits"
	"sync/atomic"
)

// commonDelay recognizes delay that most relays of a cell show at once. It
// arises at the gateway's end, and says nothing about any relay's rate.
type commonDelay struct {
	// lateHeartbeats has one bit for each of the last 64 heartbeats.
	lateHeartbeats atomic.Uint64
	relayCount     atomic.Int32
}

// record adds one heartbeat and reports whether it is late for the common reason.
func (d *commonDelay) record(isLate bool) bool {
	const minRelayCount, minLateCount = 64, 24
	history := d.lateHeartbeats.Load() << 1
	if isLate {
		history |= 1
	}
	d.lateHeartbeats.Store(history)
	return isLate && d.relayCount.Load() >= minRelayCount && bits.OnesCount64(history) >= minLateCount
}
