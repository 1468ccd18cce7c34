package relaystate

import (
	"math"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

const (
	// replyHistoryLength replies may be in transit at once.
	replyHistoryLength = 8
	// From minSymmetricRate on a link may be symmetric, so that the relay's own traffic fills its downlink first.
	minSymmetricRate = 4 * wire.Mbit
	// minOwnerDelay is the lasting delay of replies that shows the owner's traffic.
	minOwnerDelay = 35 * time.Millisecond
	// maxDownlinkExcess is the unpredicted delay of a reply above which such a relay's rate falls.
	maxDownlinkExcess = 6 * time.Millisecond
)

type sentReply struct {
	sendTime machine.Time
	// backlog is the relay's virtual queue at sendTime.
	backlog time.Duration
	serial  uint8
}

// downlinkEstimator measures the queue in a relay's downlink, which heartbeats do not cross, with the replies
// to them. A false echo can only lower the relay's own rate, or withhold this signal.
type downlinkEstimator struct {
	replies [replyHistoryLength]sentReply
	route   congestion.RouteDelay
	// delays holds the queueing delays of the last two replies, newest first, without the part that the relay's own bursts may cause.
	delays     [2]time.Duration
	lastSerial uint8
}

// NeedsEveryReply reports whether every heartbeat should get a reply, because the downlink may be the relay's bottleneck.
func (r *Relay) NeedsEveryReply() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.mayFillDownlink()
}

func (r *Relay) mayFillDownlink() bool {
	return r.Pacer.GetRate() >= minSymmetricRate && r.load >= minSymmetricRate/4
}

// RecordReply returns the serial of a heartbeat reply that the caller sends now.
func (r *Relay) RecordReply(now machine.Time) uint8 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	downlink := &r.downlink
	downlink.lastSerial = max(downlink.lastSerial+1, 1)
	downlink.replies[downlink.lastSerial%replyHistoryLength] = sentReply{now, r.Pacer.GetBacklog(now), downlink.lastSerial}
	return downlink.lastSerial
}

// addEcho returns the round-trip time and the unpredicted queueing delay of the reply that heartbeat echoes. Without one, rtt is infinite.
func (r *Relay) addEcho(now machine.Time, heartbeat Heartbeat) (rtt, excess time.Duration) {
	d := &r.downlink
	reply := d.replies[heartbeat.EchoedSerial%replyHistoryLength]
	if heartbeat.EchoedSerial == 0 || reply.serial != heartbeat.EchoedSerial {
		return math.MaxInt64, 0
	}
	rtt = now.Sub(reply.sendTime) - heartbeat.EchoAge
	delay := r.measureQueueDelay(reply.sendTime, &d.route, heartbeat.SendTime.Sub(reply.sendTime)-heartbeat.EchoAge, rtt)
	d.delays = [2]time.Duration{delay - min(reply.backlog/2, maxStandingDelay-minOwnerDelay), d.delays[0]}
	return rtt, delay - reply.backlog
}

// hasStandingQueue reports whether the relay's owner is likely to be using the downlink.
func (d *downlinkEstimator) hasStandingQueue(mayBeOwnQueue bool) bool {
	delay := min(d.delays[0], d.delays[1])
	return delay > maxStandingDelay || delay > minOwnerDelay && !mayBeOwnQueue
}
