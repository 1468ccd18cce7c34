package congestion

import (
	"math/bits"
	"time"

	"lirra.example/lirra/internal/machine"
)

const (
	// overflowLoss is the loss, beyond twice the random loss and one burst of lossBurstBytes, that shows a full queue.
	overflowLoss = 0.01
	// unqueuedOverflowLoss replaces overflowLoss while no delay shows a queue.
	unqueuedOverflowLoss = 0.03
	lossBurstBytes       = 3 * PacketSize
	initialRandomLoss    = 0.02
	maxRandomLoss        = 0.15
	// randomLossBytes is the amount of data over which the random loss is averaged.
	randomLossBytes = 100 * PacketSize
	minRoundBytes   = 64 * PacketSize
	// For reducedRoundCount rounds after an overflow the rate is below the capacity, so that any loss without a queue is random.
	reducedRoundCount = 2
)

// overflowDetector tells the loss of a full common queue from random loss, and from that of single relays.
type overflowDetector struct {
	// The counts cover one round: the packets sent after roundStart.
	confirmedBytes, lostBytes int64
	bursts                    burstMeter
	roundStart                machine.Time
	// maxQueue is the longest queue since the last overflow.
	maxQueue   time.Duration
	randomLoss float64
	// sampledPaths and lossyPaths have one bit per path.
	sampledPaths, lossyPaths uint32
	reducedRoundCount        int8
	// followsLossBurst is set if the previous round had excessive loss without a full queue.
	followsLossBurst bool
}

func (d *overflowDetector) restart(roundStart machine.Time) {
	*d = overflowDetector{roundStart: roundStart, maxQueue: d.maxQueue, randomLoss: d.randomLoss, reducedRoundCount: d.reducedRoundCount}
}

func (d *overflowDetector) addDelivery(delivery Delivery) {
	if delivery.SendTime > d.roundStart {
		d.confirmedBytes += int64(delivery.ConfirmedBytes)
		d.bursts.add(delivery)
		d.sampledPaths |= 1 << (delivery.Path % 32)
	}
	if delivery.LostBytes > 0 && delivery.LostSendTime > d.roundStart {
		d.lostBytes += int64(delivery.LostBytes)
		d.lossyPaths |= 1 << (delivery.Path % 32)
	}
}

// evaluate ends the round at an overflow, or once the newest confirmed packet's sendTime is roundDuration after its start.
// It returns the loss fraction of an overflow, and otherwise zero.
func (d *overflowDetector) evaluate(now, sendTime machine.Time, roundDuration, queue time.Duration) float64 {
	totalBytes := float64(max(d.lostBytes+d.confirmedBytes, 1))
	lossFraction := float64(d.lostBytes) / totalBytes
	lossyCount, sampledCount := bits.OnesCount32(d.lossyPaths), bits.OnesCount32(d.sampledPaths)
	threshold := overflowLoss
	if queue <= emptyQueueDelay {
		threshold = unqueuedOverflowLoss
	}
	isExcessive := lossyCount >= min(2, sampledCount) && 4*lossyCount > sampledCount &&
		float64(d.lostBytes-lossBurstBytes) > (threshold+2*d.randomLoss)*totalBytes
	if d.maxQueue = max(d.maxQueue, queue); isExcessive && queue <= max(d.maxQueue/2, emptyQueueDelay) && !d.followsLossBurst {
		// A queue that is too short to show a delay overflows again in the next round. Random loss rarely does.
		d.restart(sendTime)
		d.followsLossBurst = true
		return 0
	}
	if !isExcessive && (sendTime.Sub(d.roundStart) < roundDuration || totalBytes < minRoundBytes) {
		return 0
	}
	if d.reducedRoundCount > 0 && queue < minQueueLimit || lossFraction < d.randomLoss/2 {
		d.randomLoss += min(totalBytes/(totalBytes+randomLossBytes), 0.5) * (min(lossFraction, maxRandomLoss) - d.randomLoss)
	}
	if isExcessive {
		d.reducedRoundCount, d.maxQueue = reducedRoundCount, queue
		d.restart(now.Add(minAccessInterval))
		return lossFraction
	}
	d.reducedRoundCount = max(d.reducedRoundCount-1, 0)
	d.restart(sendTime)
	return 0
}
