package congestion

import (
	"cmp"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// A link may carry too few of a gateway's sessions to move the result of a round. Each of them then gets a limit from its own
// queue. That queue may also be the user's own, and hold TCP's packets, so the limit depends on how many users have one.
const (
	// A user counts as queued above minCountedLevel. Above minLimitedLevel, a turn has turnPacketScale packets divided by the square of the level.
	minCountedLevel, minLimitedLevel, turnPacketScale = 0.3, 0.2, 3
	// lossLevelGain converts the share of lost packets to a level.
	lossLevelGain = 5
	// While all relays are busy, a session with few paths may meet busyRelayLevel on each. A limit would only cost it its share of them.
	busyRelayLevel = 0.6
	// Unless one in queuedDivisor of the sessions is queued, loss does not count, and delay only beyond maxPrivateDelay.
	// With fewer than minQueuedCount users nothing does, because turns only delay the progress reports on a private link.
	queuedDivisor, minQueuedCount = 10, 3
	maxPrivateDelay               = 2500 * time.Millisecond
	// MaxBaseRTT lets a session recognize a queue that is older than itself.
	MaxBaseRTT = 700 * time.Millisecond
	// The means of a SessionQueue cover lossAveragingCount packets and delayAveragingSeconds.
	lossAveragingCount, delayAveragingSeconds = 24, 2
)

// SessionQueue describes the queue that all paths of one session share.
type SessionQueue struct {
	// minRTT never expires, because a queue can grow for minutes.
	minRTT time.Duration
	// delay is the last round trip above minRTT.
	delay     time.Duration
	sampledAt machine.Time
	// meanDelay is the average of delay in seconds. meanOverflow is that of the weight of loss, which grows with the queueing delay.
	meanDelay, meanLoss, meanOverflow float64
	// relayLevel is the part of the level that the relays' own queues may explain.
	relayLevel float64
}

// AddRTT adds a round trip that at least two paths have had.
func (q *SessionQueue) AddRTT(now machine.Time, rtt time.Duration, areRelaysBusy bool) {
	if q.relayLevel = 0; areRelaysBusy {
		q.relayLevel = busyRelayLevel
	}
	q.minRTT = min(cmp.Or(q.minRTT, MaxBaseRTT), rtt)
	weight := min(now.Sub(cmp.Or(q.sampledAt, now)).Seconds()/delayAveragingSeconds, 0.5)
	q.delay, q.sampledAt = rtt-q.minRTT, now
	q.meanDelay += (q.delay.Seconds() - q.meanDelay) * weight
}

// AddOutcome adds a packet that an acknowledgment has confirmed, or shown to be lost.
func (q *SessionQueue) AddOutcome(isConfirmed bool) {
	if q.meanLoss -= q.meanLoss / lossAveragingCount; !isConfirmed {
		q.meanLoss += 1.0 / lossAveragingCount
	}
}

// getLevel counts the share lossWeight of the loss that a queue explains.
func (q *SessionQueue) getLevel(lossWeight float64) float64 {
	return q.meanDelay + lossWeight*lossLevelGain*q.meanLoss*q.meanOverflow - q.relayLevel
}

// getLimit gives the session one turn per queueing delay, so that it has a bounded number of packets in the queue.
func (q *SessionQueue) getLimit(queuedCount, sharedCount int) wire.RateLimit {
	level, interval := q.getLevel(1), q.delay
	if interval += time.Duration((level - q.meanDelay) * float64(time.Second)); queuedCount < sharedCount {
		level, interval = q.meanDelay-maxPrivateDelay.Seconds(), q.delay-maxPrivateDelay
	}
	if level < minLimitedLevel || queuedCount < minQueuedCount {
		return wire.RateLimit{}
	}
	return wire.RateLimit{PacketCount: 1 + int(min(turnPacketScale/(level*level), maxTurnPackets)), Interval: min(max(interval, ExcessThreshold), maxBacklog)}
}

// queuedUsers holds the users with a queued session in the current period.
type queuedUsers struct {
	users     map[wire.UserID]struct{}
	periodEnd machine.Time
	// count is the larger of their number and previousCount. From sharedCount on they are too many for private queues.
	count, previousCount, sharedCount int
}

func (u *queuedUsers) add(user wire.UserID) {
	if u.users == nil {
		u.users = map[wire.UserID]struct{}{}
	}
	u.users[user] = struct{}{}
}

func (u *queuedUsers) update(now machine.Time, sessionCount int) {
	u.count, u.sharedCount = max(len(u.users), u.previousCount), max(minVoterCount, sessionCount/queuedDivisor)
	if now >= u.periodEnd {
		u.periodEnd, u.previousCount = now.Add(maxRoundDuration), len(u.users)
		clear(u.users)
	}
}
