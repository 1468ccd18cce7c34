package window

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport"
)

// One credit pays for a window's signals and for its session's polls. See docs/control-loop.md.
// An item is one request, or one batch of a kind that has its own timer: keepalives, introductions, a move or a traversal.

// searchGain is the credit that an answer earns for the members that wait for their first request.
// The search thus grows only while over half of its requests are answered.
const searchGain = 2

func (w *Window) getCredit() *transport.Credit {
	if w.session != nil {
		return w.session.GetCredit()
	}
	return &w.credit
}

// IsLinkCongested reports whether the session's last acknowledgment explains a lack of answers by a queue or a bottleneck.
func (w *Window) IsLinkCongested() bool { return w.session != nil && w.session.IsLinkCongested() }

// TakeCredit pays for one item, and reports whether it may be sent. A search for relays may use the reserve of the polls.
func (w *Window) TakeCredit(now machine.Time) bool {
	return w.getCredit().Take(now, w.isReconnecting() && !w.IsLinkCongested())
}

// earnCredit applies evidence that the sender's link has room for itemCount more items.
func (w *Window) earnCredit(now machine.Time, itemCount int) {
	if itemCount > 0 && !w.IsLinkCongested() {
		w.getCredit().Earn(now, itemCount)
	}
}

// RecordAnswer lets the answer of a relay or directory pay for waiting attaches. It earns
// nothing else, because it does not show that the gateway's link has room for more polls.
func (w *Window) RecordAnswer(now machine.Time) {
	if waitingCount := w.countMembers((*member).isWaitingForCredit); waitingCount > 0 && w.isReconnecting() {
		w.earnCredit(now, min(waitingCount, searchGain))
		w.deadline = now
	}
}

func (m *member) isWaitingForCredit() bool { return m.attemptCount == 0 && !m.isAttached }
