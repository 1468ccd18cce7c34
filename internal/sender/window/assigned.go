package window

import (
	"math"
	"slices"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// agePerExtraAttach is the age of a batch for which AttachProvisionally tries one more candidate, because relays exit.
const agePerExtraAttach = 30 * time.Second

// BuildLookup returns a request for the candidates of gateway.
func (c *Config) BuildLookup(gateway wire.GatewayID) discovery.LookupRequest {
	request := discovery.LookupRequest{Gateway: gateway, CanTraverse: c.Ports != nil && c.NAT.families[wire.IPv4].isSymmetric}
	c.NAT.describeInLookup(&request)
	request.ProtocolVersion = wire.ProtocolVersion
	return c.Policy.PrepareLookup(request)
}

// SetCandidates applies the response to a lookup that the window did not send.
func (w *Window) SetCandidates(now machine.Time, response discovery.LookupResponse) {
	w.handleLookup(now, pendingLookup{requestedAt: now}, response, nil)
}

// StartLookup sends a lookup at once, unless one is pending.
func (w *Window) StartLookup(now machine.Time) {
	if !w.cache.isLookingUp {
		w.lookUp(now, false)
	}
}

// AttachProvisionally attaches public candidates of the given age in parallel, if the window has no members.
// The candidates of the next lookup replace them, because public relays are scarce.
func (w *Window) AttachProvisionally(now machine.Time, candidates []discovery.Candidate, age time.Duration) {
	if len(w.members) > 0 {
		return
	}
	count := min(w.Policy.GetSize().Min+int(age/agePerExtraAttach), maxMemberCount-reconnectBatchSize, len(candidates))
	w.cache.candidates, w.deadline = slices.Clone(candidates[:count]), now
	for range count {
		w.admitCandidate(now, false)
	}
	for _, member := range w.members {
		member.skippedCount = math.MaxInt
	}
}
