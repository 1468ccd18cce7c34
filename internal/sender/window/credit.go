package window

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/transport/flows"
)

// A credit pays for every signal of a window. On a congested link it is that of the session, so polls and signals together
// stay at about one per second. Otherwise it is the window's own: attaches that fail, as they often do,
// would leave the session too little to test its paths. See docs/control-loop.md.
// An item is one request, or one batch of a kind that has its own timer: keepalives, introductions, a move or a traversal.

// searchGain is the credit that an answer earns for the members that wait for their first request.
// The search thus grows only while over half of its requests are answered.
const searchGain = 2

// maxUncongestedRTT is the round trip at which flows cannot survive one loss.
const maxUncongestedRTT = flows.StallTimeout / 2

func (w *Window) getCredit() *transport.Credit {
	if w.session != nil && w.IsLinkCongested() {
		return w.session.GetCredit()
	}
	return &w.credit
}

// IsLinkCongested reports whether a queue or a bottleneck explains a lack of answers. A long queue also ends sessions, so the signals' own delay counts too.
func (w *Window) IsLinkCongested() bool {
	return w.session != nil && w.session.IsLinkCongested() || w.SignalRTT.GetLast() > maxUncongestedRTT
}

// TakeCredit pays for one item, and reports whether it may be sent. It leaves a session the reserve for its polls.
func (w *Window) TakeCredit(now machine.Time) bool {
	return w.getCredit().Take(now, !w.IsLinkCongested())
}

func (w *Window) getCreditTime() machine.Time { return w.getCredit().GetTime(!w.IsLinkCongested()) }

// earnCredit applies evidence that the sender's link has room for itemCount more items.
func (w *Window) earnCredit(now machine.Time, itemCount int) {
	if itemCount > 0 && !w.IsLinkCongested() {
		w.credit.Earn(now, itemCount)
	}
}

// refillCredit follows a new address, at which every attachment needs a request.
func (w *Window) refillCredit() {
	if w.credit = (transport.Credit{}); w.session != nil {
		*w.session.GetCredit() = transport.Credit{}
	}
}

// RecordAnswer lets the answer of a relay or directory pay for waiting attaches.
// That ends when a search has lasted so long that the gateway is the likely fault.
func (w *Window) RecordAnswer(now machine.Time) {
	if w.isReconnecting() {
		w.deadline = now
	}
	if waitingCount := w.countMembers((*member).isWaitingForCredit); waitingCount > 0 && w.GetReconnectDuration(now) < gatewayFaultLookupDelay {
		w.earnCredit(now, min(waitingCount, searchGain))
		w.deadline = now
	}
}

func (m *member) isWaitingForCredit() bool { return m.attemptCount == 0 && !m.isAttached }
