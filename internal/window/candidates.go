package window

import (
	"cmp"
	"slices"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	maxMembersPerGroup = 2
	// lookupJitter spreads the lookups of senders that lose relays at the same moment.
	lookupJitter = 10 * time.Second
	// minLookupInterval separates the lookups of a window that still delivers.
	minLookupInterval = 25 * time.Second
	// depletedLookupInterval applies instead while isDepleted holds.
	depletedLookupInterval = 2 * time.Second
	// pollInterval separates the lookups of PollForRelays.
	pollInterval = 500 * time.Millisecond
	// lookupRoundTripCount covers TCP, TLS and the request, and has one to spare.
	lookupRoundTripCount = 4
	// refreshInterval is the age at which a busy sender replaces its candidates.
	refreshInterval       = 35 * time.Second
	busyReviewsPerRefresh = 18
	// redrawsPerRefresh is the number of fresh candidates that a busy sender tries at once.
	redrawsPerRefresh = 4
	// largeBatchSize distinguishes a sample of a cell from a list of all its relays.
	largeBatchSize = 48
	// largePublicBatchSize does the same behind a symmetric NAT, where a batch has only the public quarter of the relays.
	largePublicBatchSize = largeBatchSize / 4
	// largeBatchCost is the number of tokens of lookupLimit that a large batch uses. Other lookups use one.
	largeBatchCost = 5
)

var (
	lookupLimit = machine.RateLimit{PerSecond: 0.2, Burst: 16}
	// refreshLimit bounds the refreshes of a sender that stays busy, however slow its cell is.
	refreshLimit      = machine.RateLimit{PerSecond: 1.0 / 120, Burst: 2}
	introductionLimit = machine.RateLimit{PerSecond: 0.2, Burst: 3}
)

// candidateCache holds the unused part of the last lookup, in the directory's weighted random order.
type candidateCache struct {
	candidates []discovery.Candidate
	// isSample is set if the cell has more relays than the last lookup returned.
	isSample    bool
	isLookingUp bool
	isPolling   bool
	lastError   error
	// evictedAt is the time of the last eviction, and polledAt that of the last answer to PollForRelays.
	evictedAt, polledAt machine.Time
	// busyReviewCount counts the busy seconds since the last lookup.
	busyReviewCount int

	// suspendedUntil is the time before which the current rescue does not use the directory, or zero.
	suspendedUntil machine.Time

	lookupAt, requestedAt, firstAnsweredAt, answeredAt, retryAt machine.Time
	lookups, refreshes, introductions                           machine.TokenBucket
}

func (c *candidateCache) getEarliestLookupTime() machine.Time {
	return max(c.retryAt, c.lookups.GetAvailableTime(lookupLimit, largeBatchCost))
}

func (w *Window) isAdmissible(now machine.Time, candidate discovery.Candidate) bool {
	return w.NAT.canReach(candidate.Reachability) && w.findMember(candidate.ID) == nil && !w.isQuarantined(now, candidate.ID)
}

// isDepleted reports whether the window has recently become short of relays in a cell that has no others.
func (w *Window) isDepleted(now machine.Time) bool {
	return !w.cache.isSample && (len(w.members) < w.Policy.GetSize().Min || w.rescueSince != 0) && now.Sub(max(w.cache.evictedAt, w.cache.polledAt)) < initialQuarantine
}

// isQuarantined spares a relay that only detached or was silent while the window has no others.
// Such a relay still gets no data before it has passed its probation.
func (w *Window) isQuarantined(now machine.Time, relay wire.RelayID) bool {
	entry := w.quarantine.find(relay)
	if w.isDepleted(now) {
		entry.until = entry.depletedUntil
	}
	return now < entry.until && (entry.verdict != wire.VerdictDetached || w.GetRescueDuration(now) < rescueLookupDelay)
}

func (w *Window) countGroupMembers(group uint32) int {
	count := 0
	for _, member := range w.members {
		if member.candidate.Group == group {
			count++
		}
	}
	return count
}

// GetLookupError returns the error of the last lookup, or nil.
func (w *Window) GetLookupError() error { return w.cache.lastError }

// hasSustainedDemand reports whether the sender is busy enough to deserve fresh candidates.
// Only fresh ones include the cell's new relays, which have the most spare capacity.
func (w *Window) hasSustainedDemand(now machine.Time) bool {
	return now.Sub(w.lastBusyAt) < idleShrinkDelay && (w.cache.busyReviewCount >= busyReviewsPerRefresh || !w.cache.isSample)
}

func (w *Window) refreshCandidates(now machine.Time) {
	if w.cache.isSample && w.hasSustainedDemand(now) && now.Sub(w.cache.answeredAt) > refreshInterval &&
		w.cache.lookupAt == machine.Never && !w.cache.isLookingUp && w.cache.refreshes.Take(now, refreshLimit, 1) {
		w.requestLookup(now, false)
	}
}

// RefreshManifest contacts a directory soon, because a newer manifest arrives with any lookup.
func (w *Window) RefreshManifest(now machine.Time) {
	if !w.cache.isLookingUp {
		w.cache.lookupAt = min(w.cache.lookupAt, max(now.Add(w.drawJitter(time.Second)), w.cache.retryAt))
		w.deadline = now
	}
}

// PollForRelays looks up without backoff if the window has few relays, none of which delivers, and the cell is small.
// The sender calls it while the relays of a failed gateway may be moving to this cell.
func (w *Window) PollForRelays(now machine.Time) {
	if cache := &w.cache; w.rescueSince != 0 && len(w.members) < w.Policy.GetSize().Min && !cache.isSample && !w.isAwaitingLookup(now) && cache.lastError == nil &&
		cache.answeredAt != 0 && now >= max(cache.answeredAt.Add(pollInterval), cache.retryAt) {
		cache.isPolling, cache.lookupAt, w.deadline = true, now, now
	}
}

// isAwaitingLookup excludes an overdue lookup, because each lost segment of its TCP handshake costs a second or more.
func (w *Window) isAwaitingLookup(now machine.Time) bool {
	return w.cache.isLookingUp && now.Sub(w.cache.requestedAt) < max(pollInterval, lookupRoundTripCount*w.SignalRTT.Get(now))
}

func (w *Window) requestLookup(now machine.Time, isUrgent bool) {
	cache := &w.cache
	earliest := max(now, cache.getEarliestLookupTime())
	if w.session == nil {
		earliest = max(earliest, w.LookupBackoff.retryAt)
	}
	switch {
	case cache.isLookingUp:
	case isUrgent:
		cache.lookupAt = min(cache.lookupAt, earliest.Add(w.drawJitter(min(now.Sub(w.rescueSince)/2, lookupJitter))))
	case w.isDepleted(now) && cache.lookupAt > earliest.Add(2*depletedLookupInterval):
		interval := depletedLookupInterval
		if cache.answeredAt.Sub(cache.polledAt) < depletedLookupInterval {
			// The answer had only the first relays to arrive.
			interval = pollInterval
		}
		cache.lookupAt = max(earliest, cache.answeredAt.Add(interval)).Add(w.drawJitter(interval / 2))
	case cache.lookupAt == machine.Never:
		cache.lookupAt = max(earliest, cache.answeredAt.Add(minLookupInterval)).Add(w.drawJitter(lookupJitter))
	}
}

func (w *Window) lookUp(now machine.Time) {
	w.cache.isLookingUp, w.cache.lookupAt, w.cache.requestedAt = true, machine.Never, now
	w.Counters.Lookups++
	w.Directory.Lookup(w.buildLookup(), w.handleLookup)
}

func (w *Window) buildLookup() discovery.LookupRequest {
	return w.Policy.PrepareLookup(discovery.LookupRequest{Gateway: w.gateway, Reachability: w.NAT.GetReachability()})
}

// addCandidates puts candidates from the gateway before the cached ones.
func (w *Window) addCandidates(now machine.Time, encoded []byte) {
	if added, err := discovery.ParseCandidates(encoded); err == nil {
		merged := slices.Concat(added, w.cache.candidates)
		w.cache.candidates, w.deadline = merged[:min(len(merged), discovery.MaxCandidateCount)], now
	}
}

func (w *Window) handleLookup(now machine.Time, response discovery.LookupResponse, err error) {
	cache := &w.cache
	wasPoll := cache.isPolling
	isSample := len(response.Candidates) >= largeBatchSize || w.NAT.isSymmetric && len(response.Candidates) >= largePublicBatchSize
	if cache.isPolling = false; wasPoll {
		// The caller bounds the polls, so they leave the budget for the lookups that follow.
		cache.polledAt = now
	} else if !isSample || !cache.lookups.Take(now, lookupLimit, largeBatchCost) {
		cache.lookups.Take(now, lookupLimit, 1)
	}
	cache.isLookingUp, cache.lastError, cache.answeredAt = false, err, now
	cache.firstAnsweredAt = cmp.Or(cache.firstAnsweredAt, now)
	w.updateLookupBackoff(now, err)
	cache.retryAt = now.Add(response.RetryAfter + w.drawJitter(response.RetryAfter))
	w.deadline = now
	if len(response.Candidates) == 0 {
		if err != nil && w.IsDelivering() {
			w.Counters.SessionLookups++
			w.session.SendMessage(now, wire.Message{Kind: wire.MessageLookup, Payload: w.buildLookup().Append(nil)})
			cache.busyReviewCount = 0
		}
		return
	}
	cache.isSample = isSample
	cache.candidates = slices.DeleteFunc(response.Candidates, func(candidate discovery.Candidate) bool { return w.findMember(candidate.ID) != nil })
	if w.rescueSince != 0 {
		w.rescueAt = now
	} else if size := w.Policy.GetSize(); cache.isSample && size.Max > size.Base && w.hasSustainedDemand(now) && !w.isSuspended {
		for range min(redrawsPerRefresh, maxMemberCount-len(w.members)) {
			w.admitCandidate(now, false)
		}
	}
	cache.busyReviewCount = 0
}
