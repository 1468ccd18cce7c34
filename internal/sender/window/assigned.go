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
	request := discovery.LookupRequest{Gateway: gateway, CanTraverse: c.Ports != nil && c.NAT.families[wire.IPv4].getReachability() == wire.ReachabilitySymmetric}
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

// AttachProvisionally starts an empty window from public candidates of the given age. Public relays are
// scarce, so it tries them only until one delivers, and the candidates of the next lookup replace them.
func (w *Window) AttachProvisionally(now machine.Time, candidates []discovery.Candidate, age time.Duration) {
	if len(w.members) > 0 {
		return
	}
	w.cache.candidates, w.cache.isProvisional, w.deadline = slices.Clone(candidates), true, now
	// The first reconnect round adds reconnectBatchSize more.
	for range min(reconnectBatchSize/2+int(age/agePerExtraAttach), maxMemberCount-2*reconnectBatchSize) {
		w.admitCandidate(now, false)
	}
}

// discardProvisionalCandidates follows the end of a reconnect, and precedes a new batch.
func (w *Window) discardProvisionalCandidates() {
	if !w.cache.isProvisional {
		return
	}
	w.cache.candidates, w.cache.isProvisional = nil, false
	for _, member := range w.members {
		member.skippedCount = math.MaxInt
	}
}
