package offer

import (
	"math"
	"time"

	"lirra.example/lirra/internal/machine"
)

// Outcome is what a session has made of an offered relay.
type Outcome uint8

// Each outcome repays as many offers as its value.
const (
	// OutcomeNone means that the session has no working path through the relay.
	OutcomeNone Outcome = iota
	// OutcomeAttached means that the sender has confirmed probes on the path.
	OutcomeAttached
	// OutcomeDelivered means that it has also confirmed data.
	OutcomeDelivered
)

const (
	// Offers of a relay stop at maxRelayDebt, and offers to a user at maxUserDebt.
	maxRelayDebt = 3
	maxUserDebt  = 24
	// minDebt bounds what past deliveries earn.
	minDebt = -24
	// debtTimeConstant is that of the exponential decay.
	debtTimeConstant = time.Minute
)

// debt counts the offers that no Outcome has repaid. Only a session that got an offer can
// repay it, so neither a relay's own reports nor users who attach it unasked earn it any.
type debt float64

func (d *debt) decay(elapsed time.Duration) { *d *= debt(getDecayFactor(elapsed, debtTimeConstant)) }

func (d *debt) settle(result Outcome) { *d = max(*d-debt(result), minDebt) }

func getDecayFactor(elapsed, timeConstant time.Duration) float64 {
	return math.Exp(-max(elapsed, 0).Seconds() / timeConstant.Seconds())
}

// Account is the debt of one user, which all of its sessions share. It stops the offers to a user who
// ignores or cannot reach them, because those raise the debts of honest relays. The mutex of the Pool guards it.
type Account struct {
	debt      debt
	decayedAt machine.Time
}

func (a *Account) isInDebt(now machine.Time) bool {
	a.debt.decay(now.Sub(a.decayedAt))
	a.decayedAt = max(a.decayedAt, now)
	return a.debt >= maxUserDebt
}
