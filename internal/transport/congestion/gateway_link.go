package congestion

import (
	"slices"

	"lirra.example/lirra/internal/wire"
)

const (
	// Sessions share lossBucketCount counters. A round needs minLossBucketCount of them with minBucketBytes each.
	lossBucketCount    = 128
	minLossBucketCount = 5
	minBucketBytes     = 20 * PacketSize
	// ticksPerLossRound ticks of the event loop cover a round trip of most sessions.
	ticksPerLossRound = 4
	// trialLoss starts a trial, and excessLoss above the loss after that trial lowers the limit again.
	trialLoss  = 0.045
	excessLoss = 0.01
	// Per round the limit grows by limitStep, plus returnGain times its distance below saturatedRate or departureGain times that above.
	// It thus returns to that rate quickly, and passes it so slowly that the next overflow is small.
	limitStep     = 0.003
	returnGain    = 0.3
	departureGain = 0.12
)

type gatewayLinkPhase uint8

const (
	// linkUnlimited has no limit.
	linkUnlimited gatewayLinkPhase = iota
	// linkLossy has seen one round with trialLoss, which the failure of relays causes too.
	linkLossy
	// linkTrial limits the rate to find out whether the loss ends.
	linkTrial
	// linkLimited follows the rate of a bottleneck.
	linkLimited
)

// GatewayLink limits all sessions of an event loop together while the gateway's own link overflows. Each
// session has so small a part of that link that the loss outlasts its own reductions, and looks random to it.
type GatewayLink struct {
	buckets [lossBucketCount]struct{ confirmedBytes, lostBytes int }
	// saturatedRate is the rate that the link delivered in its last overflow.
	limit, saturatedRate wire.Rate
	// lossyRate is the sent rate at the start of linkLossy. The rate of the next round includes its resends.
	lossyRate wire.Rate
	// randomLoss is the loss that remained in the last trial.
	randomLoss float64
	// tickCount is negative until the acknowledgments reflect a lower limit.
	tickCount int
	phase     gatewayLinkPhase
	// hasIncreased is set once a round without excessLoss has followed the last decrease.
	hasIncreased bool
}

// AddOutcomes records the packets of session that one acknowledgment has resolved.
func (g *GatewayLink) AddOutcomes(session wire.SessionID, confirmedBytes, lostBytes int) {
	bucket := &g.buckets[hashToIndex(uint64(session))%lossBucketCount]
	bucket.confirmedBytes += confirmedBytes
	bucket.lostBytes += lostBytes
}

// UpdateLimit is called for each tick of the event loop. It returns the limit, or zero if there is none.
func (g *GatewayLink) UpdateLimit(sentRate wire.Rate) wire.Rate {
	if g.tickCount++; g.tickCount == ticksPerLossRound {
		g.tickCount = 0
		g.finishRound(sentRate)
	}
	if g.tickCount <= 0 {
		clear(g.buckets[:])
	}
	return g.limit
}

// computeMedianLoss returns zero for too few sessions. The median keeps a few users from limiting the others.
func (g *GatewayLink) computeMedianLoss() (loss float64, isMeasured bool) {
	losses := make([]float64, 0, lossBucketCount)
	for _, bucket := range g.buckets {
		if totalBytes := bucket.confirmedBytes + bucket.lostBytes; totalBytes >= minBucketBytes {
			losses = append(losses, float64(bucket.lostBytes)/float64(totalBytes))
		}
	}
	if len(losses) < minLossBucketCount {
		return 0, false
	}
	slices.Sort(losses)
	return losses[(len(losses)-1)/2], true
}

func (g *GatewayLink) finishRound(sentRate wire.Rate) {
	loss, isMeasured := g.computeMedianLoss()
	if isMeasured && g.phase != linkTrial {
		// A trial above the link's rate takes its overflow for random loss, which a round with less loss refutes.
		g.randomLoss = min(g.randomLoss, (g.randomLoss+loss)/2)
	}
	switch {
	case g.phase == linkTrial && loss > g.randomLoss/2:
		// A lower rate also reduces the relays' loss somewhat, but it ends an overflow of the gateway's link.
		*g = GatewayLink{randomLoss: loss}
	case g.phase == linkTrial:
		g.phase, g.randomLoss, g.limit = linkLimited, loss, g.limit.Scale(1+rateError)
	case g.phase == linkLimited && g.limit > 2*sentRate:
		*g = GatewayLink{randomLoss: g.randomLoss}
	case g.phase == linkLimited && loss > g.randomLoss+excessLoss && g.hasIncreased:
		// Bursts concentrate the loss on a few sessions, so the median is about half of the mean.
		g.lowerLimit(sentRate.Scale(1 - min(2*(loss-g.randomLoss), 0.5)))
	case g.phase == linkLimited && loss <= g.randomLoss+excessLoss:
		g.hasIncreased = true
		g.limit += g.limit.Scale(limitStep) + max((g.saturatedRate-g.limit).Scale(returnGain), (g.limit-g.saturatedRate).Scale(departureGain))
	case g.phase != linkLimited && loss <= max(trialLoss, g.randomLoss*3/2):
		g.phase = linkUnlimited
	case g.phase == linkUnlimited:
		g.phase, g.lossyRate = linkLossy, sentRate
	default:
		if g.phase == linkLossy {
			sentRate = min(sentRate, g.lossyRate)
		}
		g.phase, g.randomLoss = linkTrial, loss
		g.lowerLimit(sentRate.Scale(1 - min(loss, 0.5)))
	}
}

func (g *GatewayLink) lowerLimit(deliveredRate wire.Rate) {
	g.saturatedRate = max(deliveredRate, minLossBucketCount*MinRate)
	g.limit, g.hasIncreased, g.tickCount = g.saturatedRate.Scale(overflowGain), false, -ticksPerLossRound/2
}
