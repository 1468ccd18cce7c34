package window

import (
	"slices"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

// maxHistoryLength covers over four hours of a sender that is always busy.
const maxHistoryLength = 8192

type historyEntry struct {
	relay  wire.RelayID
	budget *transport.ProbeBudget
}

// History lists the relays through which a sender most recently had a path, in
// any of its windows. A path can end, by a redraw or with its session, before
// the verdict on it, so all paths through one relay share a probe budget.
//
// A sender cannot tell which relays have exited, so it keeps only the ID of a relay whose budget has expired.
type History struct {
	entries []historyEntry
	// unprovenRelays may have dropped a packet, and provenRelays have no known loss.
	unprovenRelays, provenRelays relayQueue
}

// getBudget returns the budget of relay for a new path or a handshake.
func (h *History) getBudget(now machine.Time, relay wire.RelayID) *transport.ProbeBudget {
	if index := slices.IndexFunc(h.entries, func(entry historyEntry) bool { return entry.relay == relay }); index >= 0 {
		return h.entries[index].budget
	}
	h.releaseExpiredBudgets(now)
	budget := &transport.ProbeBudget{}
	if isUnproven := h.unprovenRelays.remove(relay); isUnproven || h.provenRelays.remove(relay) {
		budget = transport.NewExpiredProbeBudget(now, isUnproven)
	}
	h.entries = append(h.entries, historyEntry{relay, budget})
	return budget
}

func (h *History) releaseExpiredBudgets(now machine.Time) {
	h.entries = slices.DeleteFunc(h.entries, func(entry historyEntry) bool {
		switch {
		case !entry.budget.IsExpired(now):
			return false
		case entry.budget.IsUnproven():
			h.unprovenRelays.push(entry.relay)
		default:
			h.provenRelays.push(entry.relay)
		}
		return true
	})
}

// relayQueue holds the newest maxHistoryLength relays, oldest first.
type relayQueue []wire.RelayID

func (q *relayQueue) push(relay wire.RelayID) {
	if len(*q) == maxHistoryLength {
		*q = slices.Delete(*q, 0, 1)
	}
	*q = append(*q, relay)
}

// remove reports whether the queue held relay.
func (q *relayQueue) remove(relay wire.RelayID) bool {
	index := slices.Index(*q, relay)
	if index >= 0 {
		*q = slices.Delete(*q, index, index+1)
	}
	return index >= 0
}
