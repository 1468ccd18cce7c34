package congestion

import (
	"math"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// The level of congestion is the share of lost packets plus the queueing delay in seconds.
const (
	// A rate starts after two rounds above onsetLevel, or one above twice that, and then holds targetLevel.
	onsetLevel, severeLevel, targetLevel = 0.12, 0.35, 0.05
	// Loss counts fully beside a queue of overflowDelay seconds. Without a queue it counts only beyond queuelessLoss.
	overflowDelay, queuelessLoss = 0.025, 0.2
	// usualLoss follows the loss of about usualLossSeconds, up to maxUsualLoss.
	usualLossSeconds, maxUsualLoss = 10, 0.05

	// levelGain is the relative change of the capacity per second and unit of level. Short turns raise it up to 1/(1-shortTurnGain) times.
	levelGain, shortTurnGain = 0.2, 0.6
	// The rate is below the capacity by delayGain per second of queue, down to minRateShare. Above severeLevel it is at most severeRateShare.
	delayGain, minRateShare, severeRateShare = 0.5, 0.3, 0.7
	// After t seconds without congestion, the capacity grows by growthGain*t*t per second, up to maxGrowth.
	// A level just below targetLevel slows that by growthDamping.
	growthGain, maxGrowth, growthDamping = 0.1, 0.9, 0.6
	// feedbackSeconds is the usual age of the rate that the votes describe.
	feedbackSeconds = 0.75
	// The rate is in use while the sessions send minUsedShare of it.
	minUsedShare = 0.9
	// Congestion that remains at ineffectiveShare of the deliveries has another cause than the rate.
	ineffectiveShare = 0.65
	// minSessionRate is one packet per second in each direction, which keeps the flows alive.
	minSessionRate = 2

	// A turn has the packets of turnSeconds, and fewer once the virtual queue is within turnReductionRange of maxBacklog.
	turnSeconds, turnReductionRange = 0.006, 0.3
	minTurnPackets, maxTurnPackets  = 4, 64
	// maxRoundDuration ends a round without a quorum, and a rate that is not in use.
	maxRoundDuration = 2 * time.Second
)

// Bottleneck sets one rate, in packets of both directions, for the sessions of a gateway's event loop. One session cannot
// tell a shared bottleneck from random loss or other traffic, because its own rate changes neither. See docs/gateway-rate.md.
type Bottleneck struct {
	ballot
	// Congestion is the result of the last round.
	Congestion
	// RelayDelay is the length of a queue in front of most relays, or zero. The votes omit the paths that it has made useless.
	RelayDelay time.Duration
	// queue is a virtual queue with that rate. A session's next turn follows when the queue has served its last one.
	queue Pacer

	// The counts cover the round since roundStart.
	roundStart     machine.Time
	offeredCount   int
	deliveredCount int
	// lateness is the recent peak of the time for which the event loop has not run, in seconds.
	lateness float64

	// capacity is the estimate of the bottleneck's rate, or zero without one. laggedCapacity is the one that the votes describe.
	capacity, laggedCapacity float64
	// saturatedRate is deliveredRate at the last growing congestion, until the capacity has returned to it.
	deliveredRate, saturatedRate float64
	// level excludes baseLevel, which a lower rate has not removed. meanLevel includes it.
	level, baseLevel, meanLevel float64
	// usualLoss is the mean loss without a rate, mostly that of relays that have left.
	usualLoss float64
	// referenceRate and referenceLevel are deliveredRate and meanLevel at the start of a steady congestion.
	referenceRate, referenceLevel float64
	// quietSeconds is the time since the level was above targetLevel, weighted by the distance from it.
	quietSeconds float64
	// usedAt is the last round in which the rate limited a session or met congestion.
	usedAt machine.Time
	// settledAt ends the rounds that measure only a restart of the gateway.
	settledAt machine.Time
}

// IsLimiting reports whether a rate is in force.
func (b *Bottleneck) IsLimiting() bool { return b.capacity > 0 }

// IsSevere reports whether the congestion hides that of any single link.
func (b *Bottleneck) IsSevere() bool { return b.IsLimiting() && b.level > onsetLevel }

// IsOverloaded reports whether the gateway's input has lagged for about a second although it limits the rate.
func (b *Bottleneck) IsOverloaded() bool {
	return b.IsLimiting() && min(b.ReturnDelay.Seconds(), b.meanLevel) > 0.5
}

// GetLateness returns the recent peak of the time for which the event loop has not run.
func (b *Bottleneck) GetLateness() time.Duration {
	return time.Duration(b.lateness * float64(time.Second))
}

// Charge counts a packet of either direction.
func (b *Bottleneck) Charge(now machine.Time) {
	b.offeredCount++
	b.queue.Charge(now, PacketSize)
}

// RecordDelivery counts a packet that has passed the bottleneck.
func (b *Bottleneck) RecordDelivery() { b.deliveredCount++ }

// GetLimit returns what each end of the session of vote may send now, or zero if nothing limits it.
func (b *Bottleneck) GetLimit(now machine.Time, vote *Vote) wire.RateLimit {
	queue := vote.SessionQueue
	if b.IsLimiting() {
		// The rate answers the loss, and the delay that most sessions have.
		queue.meanLoss, queue.meanDelay = 0, queue.meanDelay-b.meanLevel
	}
	own := queue.getLimit(b.queued.count, b.queued.sharedCount)
	if !b.IsLimiting() {
		return own
	}
	shared := b.getSharedLimit(now)
	if own.PacketCount > 0 {
		shared.PacketCount, shared.Interval = min(shared.PacketCount, own.PacketCount), max(shared.Interval, own.Interval)
	}
	return shared
}

func (b *Bottleneck) getSharedLimit(now machine.Time) wire.RateLimit {
	backlog := b.queue.GetBacklog(now)
	packetCount := min(max(turnSeconds*float64(b.queue.GetRate())/PacketSize, minTurnPackets), maxTurnPackets)
	packetCount *= min((1-backlog.Seconds()/maxBacklog.Seconds())/turnReductionRange, 1)
	return wire.RateLimit{PacketCount: 1 + int(packetCount), Interval: backlog, Delay: b.Delay, Loss: b.Loss}
}

// Update ends the round if it has a quorum among sessionCount sessions. It is called several times per second, and this time by lateness too late.
func (b *Bottleneck) Update(now machine.Time, sessionCount int, lateness time.Duration, lastPause machine.Pause) {
	if b.lateness *= 15.0 / 16; lateness > ExcessThreshold {
		b.lateness = max(b.lateness, min(lateness, maxJitter).Seconds())
	}
	b.queued.update(now, sessionCount)
	if now < b.settledAt {
		b.resetRound(now)
		return
	}
	elapsed, hasQuorum := now.Sub(b.roundStart), b.hasQuorum(sessionCount)
	if !hasQuorum && elapsed < maxRoundDuration {
		return
	}
	previousDelay, previousLevel := b.Delay, b.level
	if b.Congestion = (Congestion{}); hasQuorum {
		b.Congestion = b.countVotes(sessionCount)
	}
	b.Delay = max(b.Delay, b.RelayDelay)
	seconds := elapsed.Seconds()
	deliveredRate := float64(b.deliveredCount) / seconds
	b.deliveredRate += (deliveredRate - b.deliveredRate) * min(seconds, 1)
	// A link can be busy during the loop's pauses only with a queue of their length.
	delay := max(b.Delay.Seconds()-b.lateness, 0)
	b.updateLevel(seconds, b.weighLoss(seconds)+delay)
	if float64(b.offeredCount*PacketSize) > minUsedShare*seconds*float64(b.queue.GetRate()) || b.queue.GetBacklog(now) > elapsed/4 || b.level > targetLevel {
		b.usedAt = now
	}

	// The delay after a pause falls as fast as time passes.
	isLasting, followsPause := previousLevel > onsetLevel && previousDelay-b.Delay < elapsed*3/4, lastPause.End >= b.roundStart.Add(-b.Delay)
	switch {
	case !b.IsLimiting() && (b.level > onsetLevel && isLasting || b.level > 2*onsetLevel && !followsPause && len(b.votes) >= minCertainVoterCount):
		b.capacity, b.laggedCapacity, b.deliveredRate, b.referenceRate = deliveredRate, deliveredRate, deliveredRate, 0
		b.queue.AddBacklog(now, time.Duration(b.level*float64(time.Second)))
		b.setRate(sessionCount, delay)
	case !b.IsLimiting():
	case now.Sub(b.usedAt) > maxRoundDuration:
		b.capacity = 0
		b.queue.SetRate(0)
	default:
		b.updateCapacity(now, seconds)
		b.updateBaseLevel(seconds)
		b.setRate(sessionCount, delay)
	}
	b.resetRound(now)
}

func (b *Bottleneck) resetRound(now machine.Time) {
	b.startRound()
	b.roundStart, b.offeredCount, b.deliveredCount = now, 0, 0
}

// weighLoss returns the part of the level that results from loss.
func (b *Bottleneck) weighLoss(seconds float64) float64 {
	loss := max(b.Loss-b.usualLoss, 0) * b.overflow
	if b.IsLimiting() {
		// A short queue overflows before its delay reaches targetLevel.
		return max(loss+min(loss, targetLevel), b.provenLoss-queuelessLoss)
	}
	b.usualLoss += (min(b.Loss, maxUsualLoss) - b.usualLoss) * min(seconds/usualLossSeconds, 1)
	// The death of many relays, or a filter in front of them, must not start a rate.
	return max(loss*b.overflow, min(b.Loss, b.provenLoss)-queuelessLoss)
}

func (b *Bottleneck) updateLevel(seconds, level float64) {
	b.meanLevel += (level - b.meanLevel) * min(seconds, 1)
	b.baseLevel = min(b.baseLevel, 2*b.meanLevel)
	b.level = max(level-b.baseLevel, 0)
	if b.quietSeconds += seconds * (1 - growthDamping*b.level/targetLevel); b.level > targetLevel {
		b.quietSeconds = 0
	}
}

func (b *Bottleneck) updateCapacity(now machine.Time, seconds float64) {
	// Acknowledgments wait for turns, so shorter ones allow a faster reaction.
	gain := levelGain * seconds / (1 - shortTurnGain*(1-b.queue.GetBacklog(now).Seconds()))
	if b.level > onsetLevel && b.level > b.meanLevel {
		b.saturatedRate = b.deliveredRate
	}
	switch {
	case b.level > onsetLevel && b.level+b.baseLevel < 0.85*b.meanLevel:
		// The queue is draining.
	case b.level > severeLevel:
		b.capacity = min(b.capacity, b.laggedCapacity)
		b.capacity -= max(b.capacity-b.deliveredRate, 0) * min(2*seconds, 1)
	case b.level > targetLevel:
		b.capacity = min(b.capacity, 1.02*b.laggedCapacity, 1.5*b.deliveredRate) * math.Exp(gain*(targetLevel-b.level))
	case b.usedAt == now:
		if b.saturatedRate > 0 && b.capacity > 0.9*b.saturatedRate {
			// Growth starts again where the bottleneck was last full, because the votes would show that too late.
			b.saturatedRate, b.quietSeconds = 0, 0
		}
		growth := seconds * min(growthGain*b.quietSeconds*b.quietSeconds, maxGrowth)
		b.capacity *= math.Exp(gain*(targetLevel-b.level) + growth*(1-growthDamping*b.level/targetLevel))
	}
	b.laggedCapacity = min(b.laggedCapacity+(b.capacity-b.laggedCapacity)*min(seconds/feedbackSeconds, 1), b.capacity)
}

// updateBaseLevel undoes the decreases for a longer route, or for random loss beside jitter. At a bottleneck, either the
// level would have fallen or the deliveries would have stayed. A wrong baseLevel decays while it keeps the bottleneck congested.
func (b *Bottleneck) updateBaseLevel(seconds float64) {
	if b.meanLevel-b.baseLevel < targetLevel || b.meanLevel > 0.5 || b.Loss > 0.5 || b.meanLevel > 1.5*b.referenceLevel || b.meanLevel < b.referenceLevel/2 {
		b.referenceRate, b.referenceLevel = b.deliveredRate, b.meanLevel
	}
	if b.deliveredRate < ineffectiveShare*b.referenceRate {
		b.baseLevel, b.capacity, b.laggedCapacity, b.referenceRate = 1.25*b.meanLevel, b.referenceRate, b.referenceRate, 0
	} else if b.level > targetLevel/2 {
		b.baseLevel *= math.Exp(-seconds / 4)
	}
}

func (b *Bottleneck) setRate(sessionCount int, delay float64) {
	b.capacity = max(b.capacity, minSessionRate*float64(max(sessionCount, minVoterCount)))
	share := max(1-delayGain*min(delay, b.level), minRateShare)
	if b.level > severeLevel {
		share = min(share, severeRateShare)
	}
	b.queue.SetRate(wire.Rate(b.capacity * share * PacketSize))
}
