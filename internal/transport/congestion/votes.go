package congestion

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lirra.example/lirra/internal/wire"
)

const (
	// A round needs the votes of minVoterCount users, and of one in quorumDivisor of the sessions.
	minVoterCount, quorumDivisor = 5, 4
	// The loss omits the voters that have lost most: one in trimDivisor of the sessions, and at least minTrimCount.
	trimDivisor, minTrimCount = 8, 2
	// maxPathSpread is the usual bound of the time by which a session's paths are slower than its fastest.
	maxPathSpread = 150 * time.Millisecond
	// Fewer than minCertainVoterCount users often overflow the short queues of their own links at once.
	// Neither one round of theirs nor their loss without a queue starts a rate.
	minCertainVoterCount = 16
	// maxVoteWeight is the number of packets beyond which a vote gains no weight.
	maxVoteWeight = 8
	// historyRoundCount is the number of rounds that Vote.meanDelivery averages.
	historyRoundCount = 16
)

// Vote collects one session's measurements for a Bottleneck.
type Vote struct {
	SessionQueue
	// meanDelivery is the share of the packets that arrived in earlier rounds. A new session starts at zero.
	meanDelivery float32
	round        uint32
	roundSamples
}

type roundSamples struct {
	// roundDelay is the least queueing delay of a round trip, and returnDelay the part of it that the acknowledgment met.
	roundDelay, returnDelay time.Duration
	// missing counts a packet when it is late. lost waits for a later confirmation on its path, so it omits dead relays.
	missing, lost lossCount
	delayCount    int32
	// overflowSum adds up how far each of the delayCount samples can explain loss.
	overflowSum float32
}

// AddDelay adds the queueing delays that a packet and its acknowledgment met.
func (v *Vote) AddDelay(forwardDelay, returnDelay time.Duration) {
	// A path's base delays include a queue behind which it began, and omit a later change of the route. The session's do neither.
	delay := max(forwardDelay+returnDelay-(v.baseRTT-v.minRTT), v.delay-maxPathSpread, 0)
	if v.delayCount++; v.delayCount == 1 || delay < v.roundDelay {
		v.roundDelay, v.returnDelay = delay, min(returnDelay, delay)
	}
	weight := math.Pow(min(delay.Seconds()/overflowDelay, 1), 2)
	v.overflowSum += float32(weight)
	v.meanOverflow += (weight - v.meanOverflow) / 8
}

// AddLatePacket counts a packet whose confirmation is late.
func (v *Vote) AddLatePacket() { v.missing.add(1, 1) }

// AddResolvedPacket counts a packet that an acknowledgment has confirmed, or shown to be lost.
func (v *Vote) AddResolvedPacket(isConfirmed, wasLate bool) {
	lostCount := 1.0
	if isConfirmed {
		lostCount = 0
	}
	if wasLate {
		v.missing.add(0, lostCount-1)
	} else {
		v.missing.add(1, lostCount)
	}
	v.lost.add(1, lostCount)
}

// lossCount is the loss among some packets.
type lossCount struct{ packetCount, lostCount float64 }

func (c *lossCount) add(packetCount, lostCount float64) {
	c.packetCount, c.lostCount = c.packetCount+packetCount, c.lostCount+lostCount
}

// addVote adds at most maxVoteWeight packets.
func (c *lossCount) addVote(vote lossCount) {
	weight := maxVoteWeight / max(vote.packetCount, -vote.lostCount, maxVoteWeight)
	c.add(weight*vote.packetCount, weight*vote.lostCount)
}

func (c *lossCount) getLoss() float64 { return max(c.lostCount, 0) / max(c.packetCount, 1) }

// Congestion is what most sessions of an event loop measure.
type Congestion struct {
	// Delay is the queueing delay of a round trip, and ReturnDelay that of the packets to the gateway.
	Delay, ReturnDelay time.Duration
	// Loss is the share of the packets that were lost, or whose acknowledgment was.
	Loss float64
	// overflow is the part of Loss that a queue explains.
	overflow float64
	// provenLoss covers only the paths that still deliver.
	provenLoss float64
}

// ballot holds one vote per user for the current round.
type ballot struct {
	round  uint32
	votes  []*Vote
	voters map[wire.UserID]struct{}
	queued queuedUsers
	// values is scratch space.
	values []float64
}

// IsOpen reports whether vote collects the samples of the current round.
func (b *ballot) IsOpen(vote *Vote) bool { return vote.round == b.round+1 }

// OpenVote starts the current round for a session of user. Only the user's first session counts.
func (b *ballot) OpenVote(vote *Vote, user wire.UserID) {
	vote.round, vote.roundSamples = b.round+1, roundSamples{}
	if b.voters == nil {
		b.voters = map[wire.UserID]struct{}{}
	}
	// Overloaded relays lose packets too, but only some of their packets meet a queue.
	if vote.getLevel(vote.meanOverflow) > minCountedLevel {
		b.queued.add(user)
	}
	if vote.hasLongRoute() {
		return
	}
	if b.voters[user] = struct{}{}; len(b.voters) > len(b.votes) {
		b.votes = append(b.votes, vote)
	}
}

func (b *ballot) hasQuorum(sessionCount int) bool {
	return len(b.votes) >= max(minVoterCount, sessionCount/quorumDivisor)
}

func (b *ballot) startRound() {
	clear(b.votes)
	clear(b.voters)
	b.round, b.votes = b.round+1, b.votes[:0]
}

// countVotes returns the median delays and a trimmed mean of the loss. It trims by the loss of earlier rounds,
// so that loss which all voters share keeps its size, and a few bad links or false reports add nothing.
func (b *ballot) countVotes(sessionCount int) Congestion {
	slices.SortStableFunc(b.votes, func(x, y *Vote) int { return cmp.Compare(y.meanDelivery, x.meanDelivery) })
	trustedCount := len(b.votes) - min(max(sessionCount/trimDivisor, minTrimCount), len(b.votes)/2)
	var missing, lost lossCount
	for index, vote := range b.votes {
		if index < trustedCount {
			missing.addVote(vote.missing)
			lost.addVote(vote.lost)
		}
		if vote.missing.packetCount > 0 {
			vote.meanDelivery += (1 - float32(vote.missing.getLoss()) - vote.meanDelivery) / historyRoundCount
		}
	}
	if len(b.votes) < minCertainVoterCount {
		lost = lossCount{}
	}
	return Congestion{
		Delay:       time.Duration(b.findMedian(func(vote *Vote) float64 { return float64(vote.roundDelay) })),
		ReturnDelay: time.Duration(b.findMedian(func(vote *Vote) float64 { return float64(vote.returnDelay) })),
		overflow:    b.findMedian(func(vote *Vote) float64 { return float64(vote.overflowSum) / float64(vote.delayCount) }),
		Loss:        missing.getLoss(),
		provenLoss:  lost.getLoss(),
	}
}

// findMedian returns zero if few voters have a sample, because those may be any minority.
func (b *ballot) findMedian(getValue func(*Vote) float64) float64 {
	b.values = b.values[:0]
	for _, vote := range b.votes {
		if vote.delayCount > 0 {
			b.values = append(b.values, getValue(vote))
		}
	}
	if 4*len(b.values) < len(b.votes) {
		return 0
	}
	slices.Sort(b.values)
	return b.values[(len(b.values)-1)/2]
}
