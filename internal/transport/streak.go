package transport

const (
	// A lost data packet adds lossWeight to a streak's score and a confirmed one
	// subtracts 1, so a streak lasts while over a third of the data is lost.
	lossWeight     = 2
	maxStreakScore = 12
	// maxStreakRecoveries is how often probes may restore a path within one streak.
	maxStreakRecoveries = 3
	// evictionLoss is the loss, beyond that of the session's other paths, that fails a path.
	evictionLoss = 0.17
)

// lossStreak finds a relay that passes probes and drops data. Such a path gets too
// few packets for its loss fraction to rise in time, and never fails its probe rounds.
type lossStreak struct {
	score, recoveryCount int8
	// hasNewLoss is set if data was lost since the last recovery. A path also becomes suspect without that.
	hasNewLoss bool
}

func (l *lossStreak) recordOutcome(isConfirmed bool) {
	if !isConfirmed {
		l.score, l.hasNewLoss = min(l.score+lossWeight, maxStreakScore), true
	} else if l.score--; l.score <= 0 {
		*l = lossStreak{}
	}
}

func (l *lossStreak) recordRecovery() {
	if l.hasNewLoss {
		l.recoveryCount, l.hasNewLoss = min(l.recoveryCount+1, maxStreakRecoveries), false
	}
}

// hasPersistentLoss reports whether path loses data that the session's other paths deliver.
func (s *Session) hasPersistentLoss(path *Path) bool {
	return path.window.HasSustainedLoss() && path.window.LossFraction > evictionLoss+2*s.getMeanLoss(path) ||
		path.state == pathSuspect && path.streak.recoveryCount == maxStreakRecoveries && s.getMeanLoss(path) < evictionLoss
}

// getMeanLoss returns the mean loss of the healthy paths other than excluded, or 1 if there are none.
func (s *Session) getMeanLoss(excluded *Path) float32 {
	var sum, count float32
	for _, path := range s.paths {
		if path != excluded && path.state == pathActive {
			sum += path.window.LossFraction
			count++
		}
	}
	if count == 0 {
		return 1
	}
	return sum / count
}
