package placement

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// redirectShare is the fraction of a cell's users that may be redirected per second. Each needs one lookup.
	redirectShare = 0.025
	// minRedirectRate is the rate per second that a small cell may use instead.
	minRedirectRate = 8
	// ReturnHeadroom is the headroom from which a cell gets its displaced users back.
	ReturnHeadroom = 0.5
	// returnCheckCount is the number of checks over which the returns are spread evenly. The inflow
	// of a cell is therefore proportional to its absent users, however many gateways have them.
	returnCheckCount = 3
	// sheddingGain is the probability of a busy user's redirect per unit of negative headroom.
	sheddingGain = 0.25
	// isolatedSupplyRatio is the fraction of its relays per user that a gateway without a directory keeps.
	isolatedSupplyRatio = 0.75
	// isolatedProbability makes its users leave faster than its relays do.
	isolatedProbability = 0.05
)

// Activity is what a user has done since the previous check.
type Activity uint8

// The activities.
const (
	ActivityIdle Activity = iota
	// ActivityBusy users open flows and wait for relays. Open flows cannot move, so a cell gains most from these users.
	ActivityBusy
	// ActivityRefused users have just been refused a flow.
	ActivityRefused
)

// User is a Redirector's state for one session.
type User struct {
	ID         wire.UserID
	Preference Preference
	// homeManifest is a manifest in which the gateway precedes all others for this user, or nil.
	homeManifest        *identity.Manifest
	deferredReturnCount int
}

// Fleet is a gateway's view of all cells.
type Fleet struct {
	Manifest *identity.Manifest
	// Own has the gateway's current state. Others has the cells that a directory reports.
	Own    Cell
	Others []Cell
	// IsIsolated means that no directory answers.
	IsIsolated bool
	// IsImpaired is Usage.IsImpaired.
	IsImpaired bool
	// UserCount and RelayCount describe Own.
	UserCount, RelayCount int
}

type fleetSnapshot struct {
	Fleet
	// cells holds Others, and Own in StateOpen. manifestCells holds all cells in that state.
	cells, manifestCells []Cell
	// spareRatio is the sum of the positive headroom per overloaded cell.
	spareRatio float64
	// relaysPerUser is the last value before an isolation.
	relaysPerUser float64
}

// Redirector decides when a gateway asks a user to get a new assignment from a directory.
// SetFleet needs one caller. The other methods are safe for concurrent use.
type Redirector struct {
	snapshot               atomic.Pointer[fleetSnapshot]
	mutex                  sync.Mutex
	budget, sheddingBudget machine.TokenBucket
}

// SetFleet replaces the view, and retains fleet.Others.
func (r *Redirector) SetFleet(fleet Fleet) {
	snapshot := &fleetSnapshot{Fleet: fleet, cells: append(fleet.Others, Cell{Gateway: fleet.Own.Gateway, Region: fleet.Own.Region})}
	previous := r.snapshot.Load()
	if previous != nil && previous.Manifest == fleet.Manifest {
		snapshot.manifestCells = previous.manifestCells
	} else {
		snapshot.manifestCells = ListCells(fleet.Manifest)
	}
	if !fleet.IsIsolated && fleet.UserCount > 0 {
		snapshot.relaysPerUser = float64(fleet.RelayCount) / float64(fleet.UserCount)
	} else if previous != nil {
		snapshot.relaysPerUser = previous.relaysPerUser
	}
	spareHeadroom, overloadedCount := 0.0, 1.0
	for _, cell := range fleet.Others {
		switch cell.State {
		case StateOpen:
			spareHeadroom += cell.Headroom
		case StateOverloaded:
			overloadedCount++
		default:
		}
	}
	snapshot.spareRatio = spareHeadroom / overloadedCount
	r.snapshot.Store(snapshot)
}

// CanShed reports whether the other cells have the headroom to end an overload of this one.
func (r *Redirector) CanShed() bool {
	snapshot := r.snapshot.Load()
	return snapshot != nil && snapshot.spareRatio >= ReturnHeadroom
}

// HasOtherCell reports whether another live cell can serve user.
func (r *Redirector) HasOtherCell(user *User) bool {
	snapshot := r.snapshot.Load()
	if snapshot == nil {
		return false
	}
	cell := SelectCell(snapshot.Others, uint64(user.ID), user.Preference)
	return cell.Gateway != 0 && cell.State <= StateEmpty
}

// CheckUser reports whether user should be redirected now. A gateway calls it for each user every 5 s, and more often after a refusal.
func (r *Redirector) CheckUser(now machine.Time, user *User, activity Activity, random *rand.Rand) (cause wire.RedirectCause, isRedirected bool) {
	snapshot := r.snapshot.Load()
	if snapshot == nil {
		return 0, false
	}
	cause, probability := snapshot.evaluateUser(user, activity)
	if probability <= 0 || random.Float64() >= probability {
		return 0, false
	}
	rate := max(redirectShare*float64(snapshot.UserCount), minRedirectRate)
	limit := machine.RateLimit{PerSecond: rate, Burst: max(rate/4, minRedirectRate)}
	// The overloaded cells divide the spare headroom. The lower bound is for cells in StateFull.
	sheddingLimit := machine.RateLimit{PerSecond: rate * min(max(snapshot.spareRatio/ReturnHeadroom, redirectShare), 1), Burst: limit.Burst}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sheddingBudget.ClampDeficit(now, sheddingLimit)
	return cause, (cause != wire.RedirectOverload || r.sheddingBudget.Take(now, sheddingLimit, 1)) && r.budget.Take(now, limit, 1)
}

// evaluateUser returns the probability with which user is redirected at this check.
func (s *fleetSnapshot) evaluateUser(user *User, activity Activity) (cause wire.RedirectCause, probability float64) {
	if s.IsIsolated {
		// Relays stop arriving only if the other gateways reach a directory, and then the users do too.
		if float64(s.RelayCount) < isolatedSupplyRatio*s.relaysPerUser*float64(s.UserCount) {
			return wire.RedirectReturn, isolatedProbability
		}
		return 0, 0
	}
	if !s.isHome(user) {
		if best := SelectCell(s.cells, uint64(user.ID), user.Preference); best.Gateway != s.Own.Gateway && best.State == StateOpen && best.Headroom >= ReturnHeadroom {
			user.deferredReturnCount++
			return wire.RedirectReturn, 1 / float64(max(returnCheckCount+1-user.deferredReturnCount, 1))
		}
	}
	if s.Own.State != StateOverloaded {
		return 0, 0
	}
	switch best := SelectCell(s.Others, uint64(user.ID), user.Preference); {
	case best.Gateway == 0 || best.State > StateFull:
		return 0, 0
	case activity == ActivityRefused:
		return wire.RedirectOverload, 1
	case activity == ActivityBusy:
		return wire.RedirectOverload, sheddingGain * -s.Own.Headroom
	case s.IsImpaired:
		return wire.RedirectOverload, sheddingGain * (-s.Own.Headroom - 1)
	default:
		// Idle users cause no shortage of relays, and arriving relays would follow them.
		return 0, 0
	}
}

// isHome reports whether no cell can precede the gateway's own for user. A positive result costs no hash until the next manifest.
func (s *fleetSnapshot) isHome(user *User) bool {
	if user.homeManifest != s.Manifest && SelectCell(s.manifestCells, uint64(user.ID), user.Preference).Gateway == s.Own.Gateway {
		user.homeManifest = s.Manifest
	}
	return user.homeManifest == s.Manifest
}
