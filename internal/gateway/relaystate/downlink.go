package relaystate

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
)

// replyHistoryLength replies may be in transit at once.
const replyHistoryLength = 8

type sentReply struct {
	sendTime machine.Time
	serial   uint8
}

// downlinkEstimator measures the queue in a relay's downlink, which heartbeats do not cross, with the replies
// to them. A false echo can only lower the relay's own rate, or withhold this signal.
type downlinkEstimator struct {
	replies   [replyHistoryLength]sentReply
	baseDelay congestion.BaseDelay
	// delays holds the queueing delays of the last two replies, newest first.
	delays     [2]time.Duration
	lastSerial uint8
}

// RecordReply returns the serial of a heartbeat reply that the caller sends now.
func (r *Relay) RecordReply(now machine.Time) uint8 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	downlink := &r.downlink
	downlink.lastSerial = max(downlink.lastSerial+1, 1)
	downlink.replies[downlink.lastSerial%replyHistoryLength] = sentReply{now, downlink.lastSerial}
	return downlink.lastSerial
}

func (d *downlinkEstimator) addEcho(now machine.Time, heartbeat Heartbeat) {
	if reply := d.replies[heartbeat.EchoedSerial%replyHistoryLength]; heartbeat.EchoedSerial != 0 && reply.serial == heartbeat.EchoedSerial {
		d.delays = [2]time.Duration{d.baseDelay.Update(now, heartbeat.SendTime.Sub(reply.sendTime)-heartbeat.EchoAge), d.delays[0]}
	}
}

// hasStandingQueue reports whether the relay's owner is likely to be using the downlink.
func (d *downlinkEstimator) hasStandingQueue() bool {
	return min(d.delays[0], d.delays[1]) > maxStandingDelay
}
