package window

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

// restartGrace is the time that a restarted gateway gets for a handshake through the current members.
const restartGrace = 1500 * time.Millisecond

// ExpectRestart follows SetSession(nil) for a session whose gateway has reported its own restart through a member. That shows
// the sender's link, address and relays to work, so a search by all the cell's users would only delay their handshakes.
func (w *Window) ExpectRestart(now machine.Time) {
	if !w.isReconnecting() {
		w.reconnect.since = now
	}
	w.reconnect.nextRoundAt, w.cache.lookupAt = now.Add(restartGrace), machine.Never
}
