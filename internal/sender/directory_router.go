package sender

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// A directory that can be reached answers within minForwardDelay, which covers two dead replicas, plus directRoundTripCount.
	minForwardDelay      = 2 * time.Second
	directRoundTripCount = 4
	// directRetryInterval separates the direct attempts of a blocked sender that has a session.
	directRetryInterval = 5 * time.Minute
	// forwardRetryInterval follows a gateway's report that the directories do not serve it either.
	forwardRetryInterval = time.Minute
	// maxForwardCount bounds the sessions that one lookup tries.
	maxForwardCount = 3
	// blockedRefreshInterval is the least time after which a blocked sender renews its standby and its entry relays.
	// With its jitter it is below suspendDelay, so such a sender keeps the session that it may be unable to replace.
	blockedRefreshInterval = 2 * time.Minute
	// After deathsPerRefresh dead members, a similar share of those relays has exited, and the renewal comes earlier.
	deathsPerRefresh = 4
)

// directoryRouter is the discovery.Directory of a sender's exits and windows. It sends each
// request to a directory, or through a session if that fails (docs/blocked-networks.md).
type directoryRouter struct {
	sender  *Sender
	direct  discovery.Directory
	lookups []*routedLookup
	// isBlocked is set from a forwarded lookup's success until a direct lookup is answered.
	isBlocked bool
	// hasDirectAnswer is set once a direct lookup has been answered, and hasDirectFailed if the last one was not.
	hasDirectAnswer, hasDirectFailed bool
	// deliveringSince is zero while no session delivers.
	deliveringSince                          machine.Time
	directRetryAt, forwardRetryAt, refreshAt machine.Time
	// refreshDeathCount is the count of dead members at which a refresh is due.
	refreshDeathCount uint64
}

// routedLookup is a lookup without a result.
type routedLookup struct {
	request discovery.LookupRequest
	// done is nil after its call.
	done func(machine.Time, discovery.LookupResponse, error)
	// startedAt is zero until the next Advance.
	startedAt      machine.Time
	hasTriedDirect bool
	// directError, unless nil, has ended the direct attempt without a directory's answer.
	directError  error
	retryAfter   time.Duration
	forwarded    *forwardedRequest
	forwardCount int
}

// Lookup implements discovery.Directory.
func (r *directoryRouter) Lookup(request discovery.LookupRequest, done func(machine.Time, discovery.LookupResponse, error)) {
	lookup := &routedLookup{request: request, done: done}
	if r.lookups = append(r.lookups, lookup); !r.isBlocked {
		r.startDirect(lookup)
	}
}

// Introduce implements discovery.Directory.
func (r *directoryRouter) Introduce(gateway wire.GatewayID, introductions []discovery.Introduction) {
	s := r.sender
	if !r.isBlocked || s.findForwardingConnection() == nil {
		r.direct.Introduce(gateway, introductions)
		return
	}
	body, _ := json.Marshal(discovery.IntroductionBatch{Gateway: gateway, Introductions: introductions}) // Its fields cannot fail to encode.
	s.host.Post(func(now machine.Time) {
		if forwarder := s.findForwardingConnection(); forwarder != nil {
			s.counters.ForwardedRequests++
			forwarder.forwardRequest(now, discovery.RequestIntroductions, body, nil)
		}
	})
}

// isDirectoryAnswer reports whether a lookup that ended with err was answered under a directory's key. A censor can forge the other errors.
func isDirectoryAnswer(err error) bool {
	refusal, isRefusal := errors.AsType[*discovery.StatusError](err)
	return err == nil || isRefusal && refusal.Code != discovery.ErrNoDirectoryAnswer.Code && refusal.Message != discovery.ErrHandshakeRefused.Message
}

func (r *directoryRouter) startDirect(lookup *routedLookup) {
	lookup.hasTriedDirect = true
	r.direct.Lookup(lookup.request, func(now machine.Time, response discovery.LookupResponse, err error) {
		if r.hasDirectFailed = !isDirectoryAnswer(err); r.hasDirectFailed {
			lookup.directError, lookup.retryAfter = err, response.RetryAfter
			r.advanceLookup(now, lookup, r.sender.findForwardingConnection())
			return
		}
		if r.isBlocked {
			r.sender.config.Logger.Info("a directory answers again")
		}
		r.isBlocked, r.hasDirectAnswer = false, true
		r.finishLookup(now, lookup, response, err)
	})
}

func (r *directoryRouter) startForwarding(now machine.Time, lookup *routedLookup, forwarder *gatewayConnection) {
	r.sender.counters.ForwardedRequests++
	lookup.forwardCount++
	lookup.forwarded = forwarder.forwardRequest(now, discovery.RequestLookup, lookup.request.Append(nil), func(now machine.Time, content []byte, err error) {
		if lookup.forwarded = nil; !errors.Is(err, errForwardInterrupted) {
			r.handleForwardedAnswer(now, lookup, content, err)
		}
	})
}

func (r *directoryRouter) handleForwardedAnswer(now machine.Time, lookup *routedLookup, content []byte, err error) {
	var response discovery.LookupResponse
	if refusal, isRefusal := errors.AsType[*discovery.StatusError](err); isRefusal {
		response.RetryAfter = refusal.RetryAfter
	} else {
		response, err = discovery.ParseLookupResponse(content)
	}
	switch {
	case isDirectoryAnswer(err):
		r.recordBlock(now, lookup)
	case r.isBlocked:
		r.directRetryAt = now // The gateway may be cut off from directories that the sender reaches again.
	default:
		// The directories are probably down or overloaded for everyone, so the direct attempt decides.
		r.forwardRetryAt = now.Add(r.sender.addJitter(forwardRetryInterval))
		return
	}
	response.IsForwarded = true
	r.finishLookup(now, lookup, response, err)
}

func (r *directoryRouter) recordBlock(now machine.Time, forwarded *routedLookup) {
	if !r.isBlocked {
		r.sender.config.Logger.Warn("no directory answers from this network; asking through the relays")
	}
	if r.isBlocked = true; forwarded.hasTriedDirect {
		r.directRetryAt = now.Add(directRetryInterval)
	}
	r.postponeRefresh(now)
}

func (r *directoryRouter) postponeRefresh(now machine.Time) {
	r.refreshAt, r.refreshDeathCount = now.Add(r.sender.addJitter(blockedRefreshInterval)), r.sender.counters.Window.DeadEvictions+deathsPerRefresh
}

func (r *directoryRouter) finishLookup(now machine.Time, lookup *routedLookup, response discovery.LookupResponse, err error) {
	if done := lookup.done; done != nil {
		lookup.done = nil
		lookup.forwarded.cancelRequest(now)
		r.sender.entryRelays.cells.RecordLookup(now, response)
		done(now, response, err)
	}
}

// getForwardTime returns when lookup should leave through forwarder, which may be nil, or machine.Never.
func (r *directoryRouter) getForwardTime(now machine.Time, lookup *routedLookup, forwarder *gatewayConnection) machine.Time {
	switch {
	case forwarder == nil || lookup.forwardCount == maxForwardCount || !r.isBlocked && now < r.forwardRetryAt:
		return machine.Never
	case r.isBlocked && now < r.directRetryAt:
		return now
	case lookup.directError != nil && (r.deliveringSince == 0 || r.deliveringSince > lookup.startedAt):
		return machine.Never // An outage of the sender's own link explains the error.
	case lookup.directError != nil:
		return now
	}
	start := lookup.startedAt
	if r.hasDirectAnswer {
		start = max(start, r.deliveringSince)
	}
	rtt := max(r.sender.signalRTT.GetLast(), forwarder.session.GetMinRTT(), forwarder.session.GetCongestedRTT(now))
	return start.Add(minForwardDelay + directRoundTripCount*rtt)
}

// advanceLookup starts the attempts of lookup that are due, and returns the time of the next.
func (r *directoryRouter) advanceLookup(now machine.Time, lookup *routedLookup, forwarder *gatewayConnection) machine.Time {
	lookup.startedAt = cmp.Or(lookup.startedAt, now)
	if lookup.forwarded != nil && lookup.forwarded.connection.isInOutage() {
		lookup.forwarded.cancelRequest(now)
		lookup.forwarded = nil
	}
	if lookup.done == nil || lookup.forwarded != nil {
		return machine.Never
	}
	switch forwardAt := r.getForwardTime(now, lookup, forwarder); {
	case now >= forwardAt:
		r.startForwarding(now, lookup, forwarder)
	case lookup.directError != nil:
		r.finishLookup(now, lookup, discovery.LookupResponse{RetryAfter: lookup.retryAfter}, lookup.directError)
		r.sender.host.Wake()
	case !lookup.hasTriedDirect:
		r.startDirect(lookup)
		fallthrough
	default:
		return forwardAt
	}
	return machine.Never
}

// advanceRequests must follow the Advance of the exits and windows, which make lookups. It returns its next deadline.
func (r *directoryRouter) advanceRequests(now machine.Time, forwarder *gatewayConnection) machine.Time {
	deadline := machine.Never
	if r.deliveringSince = cmp.Or(r.deliveringSince, now); forwarder == nil {
		r.deliveringSince = 0
	} else if r.isBlocked {
		if e := r.sender.exits[0]; now >= r.refreshAt || r.sender.counters.Window.DeadEvictions >= r.refreshDeathCount {
			if r.postponeRefresh(now); !e.assignment.isPending {
				e.requestAssignment()
			}
		}
		deadline = r.refreshAt
	}
	for _, lookup := range r.lookups {
		deadline = min(deadline, r.advanceLookup(now, lookup, forwarder))
	}
	r.lookups = slices.DeleteFunc(r.lookups, func(lookup *routedLookup) bool { return lookup.done == nil })
	return deadline
}

// getSilenceStart returns from when the directories have left the sender without an answer, or machine.Never.
func (r *directoryRouter) getSilenceStart() machine.Time {
	switch {
	case r.isBlocked || r.hasDirectFailed:
		return 0
	case len(r.lookups) > 0:
		return r.lookups[0].startedAt
	default:
		return machine.Never
	}
}
