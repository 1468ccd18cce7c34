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
	// A user counts as queued above minCountedLevel, which exceeds the level of a few lossy and distant relays.
	// Above minLimitedLevel, a turn has turnPacketScale packets divided by the square of the level.
	minCountedLevel, minLimitedLevel, turnPacketScale = 0.6, 0.2, 3
	// lossLevelGain converts the share of lost packets to a level.
	lossLevelGain = 5
	// While all relays are busy, a session with few paths may meet busyRelayLevel on each. A limit would only cost it its share of them.
	busyRelayLevel = 0.6
	// Unless one in queuedDivisor of the sessions is queued, loss counts only beyond maxPrivateLoss, and delay beyond maxPrivateDelay.
	// With fewer than minQueuedCount users nothing does, because turns only delay the progress reports on a private link.
	queuedDivisor, minQueuedCount   = 10, 3
	maxPrivateDelay, maxPrivateLoss = 2500 * time.Millisecond, 0.15
	// MaxBaseRTT lets a session recognize a queue that is older than itself.
	MaxBaseRTT = 700 * time.Millisecond
	// maxRouteRTT is the longest round trip that counts as a route.
	maxRouteRTT = MaxBaseRTT + maxPrivateDelay
	// A steady round trip with more than maxRouteLoss is that of a full queue.
	maxRouteLoss = 0.1
	// A round trip is steady if its minima in steadyIntervalCount intervals are within steadyTolerance of the first.
	steadyIntervalCount, steadyTolerance = 3, maxPathSpread / 3
	// The means of a SessionQueue cover lossAveragingCount packets and delayAveragingSeconds.
	lossAveragingCount, delayAveragingSeconds = 24, 2
)

// SessionQueue describes the queue that all paths of one session share.
type SessionQueue struct {
	// baseRTT is the shortest round trip on the current route. It never expires, because a queue can grow for minutes.
	// minRTT is the shortest on any route.
	baseRTT, minRTT time.Duration
	route           steadyRTT
	// delay is the last round trip above baseRTT.
	delay     time.Duration
	sampledAt machine.Time
	// meanDelay is the average of delay in seconds. meanOverflow is that of the weight of loss, which grows with the queueing delay.
	meanDelay, meanLoss, meanOverflow float64
	// meanControlLoss omits the packets with data, whose bursts can overflow a private queue.
	meanControlLoss float64
	// relayLevel is the part of the level that the relays' own queues may explain.
	relayLevel float64
}

// steadyRTT recognizes a longer route. A queue drains under a limit, grows despite it, or is full and drops packets.
type steadyRTT struct {
	intervalEnd           machine.Time
	minimum, firstMinimum time.Duration
	intervalCount         int
}

// addSample returns the steady round trip at the end of an interval that has confirmed it.
func (r *steadyRTT) addSample(now machine.Time, rtt time.Duration) (_ time.Duration, isSteady bool) {
	if r.minimum = min(r.minimum, rtt); now < r.intervalEnd {
		return 0, false
	}
	if r.intervalCount++; (r.minimum - r.firstMinimum).Abs() > steadyTolerance {
		r.firstMinimum, r.intervalCount = r.minimum, 1
	}
	r.intervalEnd, r.minimum = now.Add(maxRoundDuration), rtt
	return r.firstMinimum, r.intervalCount >= steadyIntervalCount
}

// AddRTT adds the last round trips of two paths. A queue must show in both, and so must a shorter base.
func (q *SessionQueue) AddRTT(now machine.Time, latest, previous time.Duration, areRelaysBusy bool) {
	if q.relayLevel = 0; areRelaysBusy {
		q.relayLevel = busyRelayLevel
	}
	rtt := max(latest, previous)
	q.baseRTT, q.minRTT = min(cmp.Or(q.baseRTT, maxRouteRTT), rtt), min(cmp.Or(q.minRTT, maxRouteRTT), rtt)
	// Once the route has changed, a smaller step corrects its estimate.
	if routeRTT, isSteady := q.route.addSample(now, rtt); isSteady && q.meanLoss < maxRouteLoss && (routeRTT-q.baseRTT > 2*maxPathSpread || q.baseRTT > q.minRTT) {
		routeRTT = min(routeRTT, maxRouteRTT)
		q.meanDelay, q.baseRTT = max(q.meanDelay-(routeRTT-q.baseRTT).Seconds(), 0), max(routeRTT, q.minRTT)
	}
	weight := min(now.Sub(cmp.Or(q.sampledAt, now)).Seconds()/delayAveragingSeconds, 0.5)
	q.delay, q.sampledAt = max(min(latest, previous)-q.baseRTT, 0), now
	q.meanDelay += (q.delay.Seconds() - q.meanDelay) * weight
}

// AddOutcome adds a packet that an acknowledgment has confirmed, or shown to be lost.
func (q *SessionQueue) AddOutcome(isConfirmed, isData bool) {
	loss := 1.0
	if isConfirmed {
		loss = 0
	}
	if q.meanLoss += (loss - q.meanLoss) / lossAveragingCount; !isData {
		q.meanControlLoss += (loss - q.meanControlLoss) / (lossAveragingCount / 2)
	}
}

// hasLongRoute reports whether the session's samples are too late to steer a rate. It then has no vote, and only the lenient limit.
func (q *SessionQueue) hasLongRoute() bool { return q.baseRTT > MaxBaseRTT }

// getLevel counts the share lossWeight of the loss that a queue explains.
func (q *SessionQueue) getLevel(lossWeight float64) float64 {
	return q.meanDelay + lossWeight*lossLevelGain*q.meanLoss*q.meanOverflow - q.relayLevel
}

// getLimit gives the session one turn per queueing delay, so that it has a bounded number of packets in the queue.
func (q *SessionQueue) getLimit(queuedCount, sharedCount int) wire.RateLimit {
	level, interval := q.getLevel(1), q.delay
	if interval += time.Duration((level - q.meanDelay) * float64(time.Second)); queuedCount < sharedCount || q.hasLongRoute() {
		privateDelay := maxPrivateDelay - max(q.baseRTT-MaxBaseRTT, 0)
		lossLevel := max(lossLevelGain*(min(q.meanLoss, q.meanControlLoss)*q.meanOverflow-maxPrivateLoss), 0)
		level, interval = max(q.meanDelay-privateDelay.Seconds(), 0)+lossLevel, max(q.delay-privateDelay, 0)+time.Duration(lossLevel*float64(time.Second))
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
