package sender

import (
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
)

// minOwnSilence is the least time for which the start of a reconnect must draw no answer to show a fault of the user's own link.
const minOwnSilence = 200 * time.Millisecond

// ownFault is an exit's evidence that the user's link, and not the gateway, explains the current outage.
type ownFault struct {
	// gateway last delivered while the sender's public IP address was address.
	gateway *gatewayConnection
	address netip.Addr
	// silence is the time for which the start of the reconnect has drawn no answer.
	silence time.Duration
	// recoveredAt is when the next gateway showed that the link works again, or zero.
	recoveredAt machine.Time
}

// updateOwnFault reports whether the active gateway still gets time to deliver again after a fault of the user's link.
// The exit calls it at least every searchCheckInterval during an outage.
func (e *exit) updateOwnFault(now machine.Time) (isRecovering bool) {
	s, fault, address := e.sender, &e.ownFault, e.sender.nat.GetAddress().Addr()
	if e.active != fault.gateway || e.active.isDelivering() && e.searchStart == 0 || e.active.isSuspended {
		*fault = ownFault{gateway: e.active, address: address}
	}
	if e.isLinkSilent(now) && s.unansweredSince != 0 {
		// A session without credit may have sent nothing but the address request.
		fault.silence = max(fault.silence, min(e.getSilence(now), now.Sub(s.unansweredSince)))
	}
	// The next gateway's attaches have measured the round trip, which explains the silence if the link is only slow.
	hasNewAddress := fault.address.IsValid() && address.IsValid() && address != fault.address
	if !e.next.isReady() || !hasNewAddress && fault.silence <= max(minOwnSilence, 2*s.signalRTT.Get(now)) {
		fault.recoveredAt = 0
		return false
	}
	if fault.recoveredAt == 0 {
		if fault.recoveredAt = now; e.active.session == nil {
			e.active.window.StartLookup(now) // An outage that has ended the session has also used up the window's budget of lookups.
		}
	}
	// A short silence needs only the next poll, and may also have been a burst of loss.
	elapsed := now.Sub(fault.recoveredAt)
	return elapsed < minConnectTimeout && (hasNewAddress || elapsed < 2*fault.silence)
}
