package offer

import (
	"math/rand/v2"
	"slices"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// A session gets an offer once it has waited for its relays for minWait since the last one.
	minWait = 120 * time.Millisecond
	// waitTimeConstant is that of the decay of a session's recent wait.
	waitTimeConstant = 4 * time.Second
	// retryInterval follows a draw that found no relay.
	retryInterval = 100 * time.Millisecond
	// An offer fills half of the room that the budget leaves, with up to maxCandidateCount relays. A full window gets one, which replaces its worst.
	maxCandidateCount = 9
	// fastCandidateCount is above one so that the exit of a relay does not always cost another offer.
	fastCandidateCount = 2
	// outcomeTimeout is the time that an offered relay gets to deliver.
	outcomeTimeout = 5 * time.Second
)

var offerLimits = [needCount]machine.RateLimit{
	NeedCapacity:  {PerSecond: 1, Burst: 2},
	NeedFastRelay: {PerSecond: 1.0 / 300, Burst: 2},
}

// Session is the part of a session that offers depend on.
type Session interface {
	// GetOfferAccount returns the account of the session's user.
	GetOfferAccount() *Account
	// CountPaths returns the size of the sender's window, as far as the gateway knows it.
	CountPaths() int
	// GetOutcome returns the state of the path through relay, and whether there is one.
	GetOutcome(relay wire.RelayID) (result Outcome, hasPath bool)
}

// Offer is a set of relays for a sender to attach.
type Offer struct {
	Candidates []discovery.Candidate
	// Budget is the largest window that the gateway permits, or zero if the last budget holds.
	Budget int
}

type pendingOffer struct {
	relay     wire.RelayID
	offeredAt machine.Time
	isCharged bool
}

// Recipient holds the demand and the offers of one session. It belongs to that session's event loop.
type Recipient struct {
	// View limits the relays that may be offered, unless it is nil.
	View *discovery.View

	pending []pendingOffer
	buckets [needCount]machine.TokenBucket
	// recentWait is a decaying sum of the time for which the session has waited for its relays, and
	// unansweredWait the part of the current backlog's wait that followed the last offer.
	recentWait, unansweredWait    time.Duration
	sampledAt, decayedAt, retryAt machine.Time
	// classes are the sender's NAT classes in the report with classSerial, which is zero before the first report.
	classSerial uint64
	classes     wire.ClassPair
	isWaiting   bool
}

// SetClasses applies the sender's report of its NAT classes, unless one with a higher serial has arrived.
func (r *Recipient) SetClasses(serial uint64, classes wire.ClassPair) {
	if serial > r.classSerial {
		r.classSerial, r.classes = serial, classes
	}
}

// GetClasses returns the sender's NAT classes, and whether it has reported them.
func (r *Recipient) GetClasses() (wire.ClassPair, bool) { return r.classes, r.classSerial != 0 }

// RecordState notes whether the session waits for its relays from now on, and reports whether an offer of capacity is due.
// A backlog that waits for the user's own link would gain nothing from further relays.
func (r *Recipient) RecordState(now machine.Time, hasBacklog, waitsForRelays bool) bool {
	if r.isWaiting {
		r.recentWait += now.Sub(r.sampledAt)
		r.unansweredWait += now.Sub(r.sampledAt)
	}
	if r.sampledAt, r.isWaiting = now, waitsForRelays; !hasBacklog {
		r.unansweredWait = 0
	}
	return r.unansweredWait >= minWait && r.isPermitted(now, NeedCapacity)
}

func (r *Recipient) isPermitted(now machine.Time, need Need) bool {
	return now >= r.retryAt && now >= r.buckets[need].GetAvailableTime(offerLimits[need], 1)
}

// TakeOffer draws relays from pool. The result has no candidates if none is available, or the session has had too many.
func (r *Recipient) TakeOffer(now machine.Time, pool *Pool, session Session, need Need, cell CellState, random *rand.Rand) (offer Offer) {
	if r.classSerial == 0 || !r.isPermitted(now, need) {
		return offer
	}
	sought := request{view: r.View, need: need, count: fastCandidateCount, account: session.GetOfferAccount(), classes: r.classes, isKnown: func(id wire.RelayID) bool {
		_, hasPath := session.GetOutcome(id)
		return hasPath || slices.ContainsFunc(r.pending, func(other pendingOffer) bool { return other.relay == id })
	}}
	if need == NeedCapacity {
		offer.Budget = computeBusyBudget(r.recentWait, cell)
		sought.count = min(max((offer.Budget-session.CountPaths())/2, 1), maxCandidateCount)
	}
	selected := pool.draw(now, sought, random)
	if len(selected) == 0 {
		r.retryAt = now.Add(retryInterval)
		return offer
	}
	r.buckets[need].Take(now, offerLimits[need], 1)
	r.unansweredWait = 0
	offer.Candidates = make([]discovery.Candidate, 0, len(selected))
	for _, entry := range selected {
		offer.Candidates = append(offer.Candidates, entry.candidate)
		r.pending = append(r.pending, pendingOffer{entry.candidate.ID, now, entry.isCharged})
	}
	return offer
}

// Update ages the demand and settles the offers that have an outcome. The gateway calls it several times per second.
func (r *Recipient) Update(now machine.Time, pool *Pool, session Session) {
	if r.recentWait > 0 {
		r.recentWait = time.Duration(float64(r.recentWait) * getDecayFactor(now.Sub(r.decayedAt), waitTimeConstant))
	}
	r.decayedAt = now
	r.pending = slices.DeleteFunc(r.pending, func(offer pendingOffer) bool {
		result, _ := session.GetOutcome(offer.relay)
		if result != OutcomeDelivered && now.Sub(offer.offeredAt) < outcomeTimeout {
			return false
		}
		pool.settle(session.GetOfferAccount(), offer, result)
		return true
	})
	if len(r.pending) == 0 {
		r.pending = nil
	}
}
