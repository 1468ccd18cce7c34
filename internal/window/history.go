package window

import (
	"slices"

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
type History struct{ entries []historyEntry }

// add records a use of relay and returns the relay's budget.
func (h *History) add(relay wire.RelayID) *transport.ProbeBudget {
	added := historyEntry{relay, &transport.ProbeBudget{}}
	if index := slices.IndexFunc(h.entries, func(entry historyEntry) bool { return entry.relay == relay }); index >= 0 {
		added = h.entries[index]
		h.entries = slices.Delete(h.entries, index, index+1)
	} else if len(h.entries) == maxHistoryLength {
		h.entries = slices.Delete(h.entries, 0, 1)
	}
	h.entries = append(h.entries, added)
	return added.budget
}
