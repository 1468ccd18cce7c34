package sender

import (
	"slices"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// A search turns to the carriers if no entry relay has answered for minContactDelay or two round trips.
	minContactDelay = 400 * time.Millisecond
	// Further contacts follow after half of the search's duration, within these bounds. So does the first one if relays answer and none delivers.
	minContactInterval, maxContactInterval = 5 * time.Second, 2 * time.Minute
)

// BuildContactRequest returns a lookup for relays that any network which passes TCP port 443 can reach without an introduction.
func BuildContactRequest() discovery.LookupRequest {
	request := discovery.LookupRequest{Reachability: wire.ReachabilitySymmetric, NeedsHTTPSPort: true}
	request.ProtocolVersion = wire.ProtocolVersion
	return request
}

// advanceContact asks the carriers for new entry relays while the running search has no session, and returns when it does so next.
func (s *Sender) advanceContact(now machine.Time) machine.Time {
	search := s.entryRelays.search
	if s.config.RequestContact == nil {
		return machine.Never
	}
	dueAt := search.contactAt
	if dueAt == 0 && search.hasAttached {
		dueAt = search.startAt.Add(max(minContactInterval, s.getConnectTimeout(now)))
	} else if dueAt == 0 && len(search.probes) > 0 {
		dueAt = search.startAt.Add(max(minContactDelay, 2*s.signalRTT.Get(now)))
	}
	if now < dueAt {
		return dueAt
	}
	request := BuildContactRequest()
	request.Preference, request.Avoided = *s.exits[0].getPreference(), slices.Clone(search.contactedGateways)
	s.config.RequestContact(request)
	return s.postponeContact(now)
}

func (s *Sender) postponeContact(now machine.Time) machine.Time {
	search := s.entryRelays.search
	search.contactAt = now.Add(s.addJitter(max(min(now.Sub(search.startAt)/2, maxContactInterval), minContactInterval, s.getConnectTimeout(now))))
	return search.contactAt
}

// HandleContact applies a directory's answer that a carrier has brought. Call SetManifest first if it came with a manifest.
func (s *Sender) HandleContact(now machine.Time, response discovery.LookupResponse) {
	e := &s.entryRelays
	if e.cells.RecordLookup(now, response); s.findForwardingConnection() != nil || s.isClosed {
		return
	}
	if e.search == nil {
		// A first start has found the directories silent before this sender made a lookup.
		s.router.hasDirectFailed = s.router.hasDirectFailed || !s.router.hasDirectAnswer
		e.search = &entrySearch{startAt: now, connectedAt: map[wire.GatewayID]machine.Time{}}
	}
	search := e.search
	search.probes, search.roundAt = s.listEntryProbes(), now
	for index := range search.probes {
		// A relay that has just been listed needs no probe.
		probe := &search.probes[index]
		probe.isAnswered = probe.gateway == response.Gateway && slices.ContainsFunc(response.Candidates, func(c discovery.Candidate) bool { return c.ID == probe.candidate.ID })
	}
	search.contactedGateways = append(search.contactedGateways[max(len(search.contactedGateways)-discovery.MaxAvoidedCount+1, 0):], response.Gateway)
	s.postponeContact(now)
}
