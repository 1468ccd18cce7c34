package sender

import (
	"cmp"
	"slices"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// A search starts after minEntrySearchDelay, or directRoundTripCount, without a session or a directory's answer.
	// startSearchDelay applies instead until the first datagram of a directory or relay, which a block would keep away.
	minEntrySearchDelay, startSearchDelay = time.Second, 250 * time.Millisecond
	// A round sends up to probesPerRound probes, which is 40 kbit/s, and attaches up to attachesPerRound relays.
	minRoundInterval = 200 * time.Millisecond
	probesPerRound   = 16
	attachesPerRound = 4
	// A relay is probed again after a third of the search's duration, within these bounds.
	minProbeInterval, maxProbeInterval = 600 * time.Millisecond, 20 * time.Second
	// memberRecordInterval separates the records of the windows' delivering members.
	memberRecordInterval = 5 * time.Second
)

// entryProbe asks one entry relay whether it serves gateway. It is an Attach without a cookie, for which a relay keeps no state.
type entryProbe struct {
	candidate discovery.Candidate
	gateway   wire.GatewayID
	// token was first sent at sentAt.
	token         wire.AttachToken
	sentAt, dueAt machine.Time
	// isAnswered is set from the relay's challenge until a window attaches it.
	isAnswered bool
}

// entrySearch finds a session among the entry relays while the sender has none and no directory answers.
type entrySearch struct {
	startAt, roundAt machine.Time
	probes           []entryProbe
	hasAttached      bool
	// connectedAt holds when the search last connected to each gateway.
	connectedAt map[wire.GatewayID]machine.Time
	// contactAt is zero until the first contact. contactedGateways are the cells that contacts have named, oldest first.
	contactAt         machine.Time
	contactedGateways []wire.GatewayID
}

// entryRelays keeps a sender's way back into the network (docs/blocked-networks.md).
type entryRelays struct {
	cells    discovery.EntryRelays
	recordAt machine.Time
	// unservedSince is zero unless the sender needs a session and has none.
	unservedSince machine.Time
	// search is nil between searches.
	search *entrySearch
	// connection is the search's own. It stays open until another delivers, because the exits' lookups need it.
	connection *gatewayConnection
}

// GetEntryRelays returns a copy of what a later process needs as Config.EntryRelays.
func (s *Sender) GetEntryRelays() discovery.EntryRelays { return s.entryRelays.cells.Clone() }

// advanceEntryRelays returns its next deadline. forwarder is a connection that delivers, or nil.
func (s *Sender) advanceEntryRelays(now machine.Time, forwarder *gatewayConnection) machine.Time {
	e := &s.entryRelays
	if forwarder != nil && now >= e.recordAt {
		e.recordAt = now.Add(memberRecordInterval)
		e.cells.RecordRelays(now, forwarder.gateway.ID, forwarder.window.ListDeliveringCandidates())
	}
	if forwarder != nil || !s.needsSession() {
		s.endEntrySearch(now, forwarder)
		return machine.Never
	}
	e.unservedSince = cmp.Or(e.unservedSince, now)
	if e.search == nil {
		delay := max(minEntrySearchDelay, directRoundTripCount*s.signalRTT.Get(now))
		if s.lastSignalAt == 0 && !s.router.hasDirectAnswer && len(e.cells) > 0 {
			delay = startSearchDelay
		}
		startAt := max(e.unservedSince, s.router.getSilenceStart()).Add(delay)
		if now < startAt {
			return startAt
		}
		e.search = &entrySearch{startAt: now, probes: s.listEntryProbes(), connectedAt: map[wire.GatewayID]machine.Time{}}
	}
	if s.router.getSilenceStart() == machine.Never {
		e.search, e.connection = nil, nil // A directory has answered, and has newer candidates.
		return machine.Never
	}
	if now >= e.search.roundAt {
		e.search.roundAt = now.Add(max(minRoundInterval, s.signalRTT.Get(now)/2))
		s.attachEntryRelays(now)
		s.sendEntryProbes(now)
	}
	return min(e.search.getDeadline(), s.advanceContact(now))
}

func (s *Sender) needsSession() bool {
	return slices.ContainsFunc(s.exits, func(e *exit) bool {
		return e.active != nil && !e.active.isSuspended || e.active == nil && e.searchStart != 0
	})
}

// endEntrySearch gives the search's connection to the exits that have no other, and releases it once no lookup depends on it.
func (s *Sender) endEntrySearch(now machine.Time, forwarder *gatewayConnection) {
	e := &s.entryRelays
	if e.search != nil && e.search.hasAttached && forwarder != nil {
		if s.exits[0].active != nil {
			forwarder.window.StartLookup(now) // The window has only entry relays. Otherwise the assignment brings others.
		}
		for _, exit := range s.exits {
			exit.adoptConnection(e.connection)
		}
		s.host.Wake()
	}
	e.search, e.unservedSince = nil, 0
	isOtherDelivering := func(c *gatewayConnection) bool { return c != e.connection && c.isDelivering() }
	if e.connection != nil && (!e.connection.window.IsDelivering() || slices.ContainsFunc(s.connections, isOtherDelivering)) {
		e.connection = nil
		s.host.Wake()
	}
}

func (e *exit) adoptConnection(connection *gatewayConnection) {
	switch {
	case !connection.isReady() || !e.admitsGateway(connection.gateway) || e.active == connection:
	case e.active == nil:
		e.active, e.isRedirected, e.assignment.usesFallback = connection, true, true // The search for an assignment continues.
	case e.searchStart != 0:
		e.next = connection
	}
}

// listEntryProbes alternates between the cells, because the gateway of one may be the cause of the search.
func (s *Sender) listEntryProbes() (probes []entryProbe) {
	for rank, hasMore := 0, true; hasMore; rank++ {
		hasMore = false
		for _, cell := range s.entryRelays.cells {
			if rank < len(cell.Relays) {
				probes, hasMore = append(probes, entryProbe{candidate: cell.Relays[rank].Candidate, gateway: cell.Gateway}), true
			}
		}
	}
	return probes
}

func (e *entrySearch) getDeadline() machine.Time {
	deadline := machine.Never
	for index := range e.probes {
		if deadline = min(deadline, e.probes[index].dueAt); e.probes[index].isAnswered {
			return e.roundAt
		}
	}
	return max(deadline, e.roundAt)
}

// sendEntryProbes sends the probes that have been due for the longest time.
func (s *Sender) sendEntryProbes(now machine.Time) {
	search := s.entryRelays.search
	interval := max(min(now.Sub(search.startAt)/3, maxProbeInterval), minProbeInterval, 2*s.signalRTT.Get(now))
	for range probesPerRound {
		var probe *entryProbe
		for index := range search.probes {
			if other := &search.probes[index]; !other.isAnswered && other.dueAt <= now && (probe == nil || other.dueAt < probe.dueAt) {
				probe = other
			}
		}
		if probe == nil {
			return
		}
		if probe.dueAt = now.Add(interval); probe.token == 0 {
			probe.token, probe.sentAt = wire.AttachToken(s.windowConfig.Random.Uint64()), now
		} else {
			probe.sentAt = 0 // The answer may be to either transmission.
		}
		request := wire.Signal{Type: wire.TypeAttach, Token: probe.token, Gateway: probe.gateway}
		s.windowConfig.SendToRelay(s.nat.SelectPublicAddress(probe.candidate), probe.candidate.Key, request)
	}
}

// handleEntrySignal reports whether signal answers a probe of the running search.
func (s *Sender) handleEntrySignal(now machine.Time, signal wire.Signal) bool {
	search := s.entryRelays.search
	if search == nil || signal.Token == 0 {
		return false
	}
	index := slices.IndexFunc(search.probes, func(probe entryProbe) bool { return probe.token == signal.Token })
	if index < 0 {
		return false
	}
	probe, gateways := &search.probes[index], s.config.Manifest.Gateways
	if probe.token = 0; probe.sentAt != 0 {
		s.signalRTT.AddSample(now, probe.sentAt)
	}
	switch isListed := s.config.Manifest.FindGateway(probe.gateway) != nil; {
	case signal.Type == wire.TypeChallenge && isListed:
		probe.isAnswered = true
	case len(gateways) > 0 && (!isListed || signal.Type == wire.TypeDetached && signal.Cause == wire.DetachWrongGateway):
		// The relay runs, and does not say to which cell it has moved. The search's duration paces the attempts.
		probe.gateway = gateways[s.windowConfig.Random.IntN(len(gateways))].ID
		probe.dueAt = min(probe.dueAt, now.Add(now.Sub(search.startAt)/20))
	}
	return true
}

// attachEntryRelays passes the relays that have answered to the windows of their cells.
func (s *Sender) attachEntryRelays(now machine.Time) {
	e := &s.entryRelays
	if e.connection == nil || e.connection.hasFailed(now, 0) {
		s.connectEntryCell(now)
	}
	for _, connection := range s.connections {
		quota := attachesPerRound
		for index := range e.search.probes {
			probe := &e.search.probes[index]
			if quota == 0 || !probe.isAnswered || probe.gateway != connection.gateway.ID || connection.isSuspended || connection.isUnlisted {
				continue
			}
			if probe.isAnswered, probe.dueAt = false, now.Add(s.getConnectTimeout(now)); connection.window.AttachEntryRelay(now, probe.candidate) {
				quota, e.search.hasAttached = quota-1, true
				s.host.Wake()
			}
		}
	}
}

// connectEntryCell connects to the answering cell that has waited longest for that, unless an exit is already trying it.
func (s *Sender) connectEntryCell(now machine.Time) {
	e := &s.entryRelays
	var selected wire.GatewayID
	for index := range e.search.probes {
		probe := &e.search.probes[index]
		isConnecting := func(c *gatewayConnection) bool {
			return c.gateway.ID == probe.gateway && !c.isSuspended && !c.isUnlisted
		}
		if probe.isAnswered = probe.isAnswered && s.config.Manifest.FindGateway(probe.gateway) != nil; probe.isAnswered && !slices.ContainsFunc(s.connections, isConnecting) &&
			(selected == 0 || e.search.connectedAt[probe.gateway] < e.search.connectedAt[selected]) {
			selected = probe.gateway
		}
	}
	if selected != 0 {
		e.connection, e.search.connectedAt[selected] = s.connect(now, selected), now
	}
}
