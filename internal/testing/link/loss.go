package link

import "math/rand/v2"

// burstLoss is a two-state Markov chain that loses every packet in one state
// and none in the other.
type burstLoss struct {
	enterProbability, exitProbability float64
	isLosing                          bool
}

// newBurstLoss returns the chain with the given stationary loss fraction and
// mean run length. Runs are longer if lossFraction cannot be reached otherwise.
func newBurstLoss(lossFraction, burstPackets float64) burstLoss {
	if lossFraction >= 1 {
		return burstLoss{enterProbability: 1}
	}
	odds := lossFraction / (1 - lossFraction)
	exitProbability := 1 / max(burstPackets, 1, odds)
	return burstLoss{enterProbability: odds * exitProbability, exitProbability: exitProbability}
}

func (l *burstLoss) drawLoss(random *rand.Rand) bool {
	switch {
	case l.isLosing:
		l.isLosing = random.Float64() >= l.exitProbability
	case l.enterProbability > 0:
		l.isLosing = random.Float64() < l.enterProbability
	}
	return l.isLosing
}
