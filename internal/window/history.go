package window

import (
	"slices"

	"lirra.example/lirra/internal/wire"
)

const maxHistoryLength = 512

// History lists the relays through which a sender most recently had a path, in
// any of its windows. A path can end, by a redraw or with its session, before
// the verdict on it, so every later path through the same relay starts on probation.
type History struct{ relays []wire.RelayID }

// add records a new path and reports whether relay has had one before.
func (h *History) add(relay wire.RelayID) bool {
	index := slices.Index(h.relays, relay)
	if index >= 0 || len(h.relays) == maxHistoryLength {
		h.relays = slices.Delete(h.relays, max(index, 0), max(index, 0)+1)
	}
	h.relays = append(h.relays, relay)
	return index >= 0
}
