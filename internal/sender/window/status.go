package window

import (
	"slices"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport"
)

// RelayStatus is a snapshot of one member.
type RelayStatus struct {
	Relay string `json:"relay"`
	transport.PathStatus
}

// Eviction records why a relay left the window.
type Eviction struct {
	Time    machine.Time `json:"time_unix_ns"`
	Relay   string       `json:"relay"`
	Verdict string       `json:"verdict"`
}

// GetStatus returns the members and the most recent evictions.
func (w *Window) GetStatus(now machine.Time) ([]RelayStatus, []Eviction) {
	relays := make([]RelayStatus, len(w.members))
	for index, member := range w.members {
		relays[index] = RelayStatus{Relay: member.candidate.ID.String(), PathStatus: transport.PathStatus{State: "attaching"}}
		if member.path != nil {
			relays[index].PathStatus = member.path.GetStatus(now)
		}
	}
	return relays, slices.Clone(w.evictions)
}
