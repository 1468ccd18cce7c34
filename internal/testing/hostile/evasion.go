package hostile

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire/relaywire"
)

const (
	// A datagram of at least minBurstSize bytes belongs to a burst if it follows another within burstInterval.
	minBurstSize  = 500
	burstInterval = 200 * time.Millisecond

	heartbeatGapPeriod = 4 * time.Second
)

// direction is the state of one user's datagrams in one direction.
type direction struct {
	// largeTime is the time of the last datagram of at least minBurstSize bytes.
	largeTime machine.Time
	// releaseTime is when the last held datagram leaves.
	releaseTime machine.Time
}

func (i interception) getDirection() *direction {
	if i.isToUser() {
		return &i.pair.toUser
	}
	return &i.pair.toGateway
}

// dropBurst forwards whatever could be a probe: small datagrams and isolated large ones.
func dropBurst(w *Wrapper, intercepted interception) {
	isInBurst := false
	if state := intercepted.getDirection(); len(intercepted.datagram) >= minBurstSize {
		isInBurst, state.largeTime = w.now.Sub(state.largeTime) < burstInterval, w.now
	}
	if isInBurst {
		dropDatagram(w, intercepted)
	} else {
		w.Host.Send(intercepted.destination, intercepted.datagram)
	}
}

func holdDatagram(w *Wrapper, intercepted interception) {
	w.forwardInOrder(intercepted, w.config.Delay)
}

// forwardInOrder sends a datagram after delay and after all held ones, because reordering would count as loss.
func (w *Wrapper) forwardInOrder(intercepted interception, delay time.Duration) {
	state := intercepted.getDirection()
	if delay == 0 && state.releaseTime < w.now {
		w.Host.Send(intercepted.destination, intercepted.datagram)
		return
	}
	state.releaseTime = max(w.now.Add(delay), state.releaseTime+1)
	w.delayDatagram(state.releaseTime, intercepted.destination, intercepted.datagram)
}

// isInHeartbeatGap reports whether datagram is a control message that the relay withholds to imitate a pause.
func (w *Wrapper) isInHeartbeatGap(datagram []byte) bool {
	return w.config.HeartbeatGap > 0 && hasType(datagram, relaywire.TypeSealed) &&
		time.Duration((uint64(w.now)+w.config.Seed>>1)%uint64(heartbeatGapPeriod)) < w.config.HeartbeatGap
}
