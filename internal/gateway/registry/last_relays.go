package registry

import (
	"slices"

	"lirra.example/lirra/internal/gateway/relaystate"
)

// postponeLastRelays returns candidates with each attached user's last relay at the end.
// A user behind a firewall may reach none of the cell's other relays.
func postponeLastRelays(candidates []moveCandidate) []moveCandidate {
	var needed, spare []moveCandidate
	hasRelay := map[*relaystate.User]bool{}
	for _, candidate := range slices.Backward(candidates) {
		userCount := len(hasRelay)
		for _, user := range candidate.relay.State.ListAttachedUsers() {
			hasRelay[user] = true
		}
		if len(hasRelay) > userCount {
			needed = append(needed, candidate)
		} else {
			spare = append(spare, candidate)
		}
	}
	ordered := slices.Concat(needed, spare)
	slices.Reverse(ordered)
	return ordered
}
