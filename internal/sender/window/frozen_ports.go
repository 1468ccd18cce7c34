package window

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// Some filters stop a 5-tuple after a number of bytes. Its relay then seems dead, but answers at another
// port of the sender. When enough relays do, the sender moves to that port, as it would to a new address.
const (
	// frozenAnswerCount consecutive answers at the spare port, without one at the default port, are no coincidence of losses.
	frozenAnswerCount = 3
	// A move needs minFrozenCount relays within frozenCountLifetime, and one in frozenShareDivisor of the public members, so a few cannot force one.
	minFrozenCount      = 2
	frozenShareDivisor  = 3
	frozenCountLifetime = time.Minute
)

// portTrial asks one silent member from the spare port.
type portTrial struct {
	startedAt   machine.Time
	answerCount int
}

// frozenRelays counts the relays that have passed a portTrial from since on.
type frozenRelays struct {
	since machine.Time
	count int
}

func (m *member) getLastArrivalTime() machine.Time {
	if m.path == nil {
		return m.receiptAt
	}
	return max(m.receiptAt, m.path.GetLastReceiveTime())
}

// canTryPort reports whether m would answer at another port without an introduction.
func (m *member) canTryPort() bool {
	return m.isAttached && m.candidate.Reachability == wire.ReachabilityPublic
}

// startPortTrials tests each member once per silence, if it has delivered before and has left an Attach unanswered.
func (w *Window) startPortTrials(now machine.Time) {
	for _, m := range w.members {
		arrivalTime := m.getLastArrivalTime()
		if w.Ports != nil && m.canTryPort() && m.path != nil && m.path.GetLastReceiveTime() != 0 && m.portTrial.startedAt <= arrivalTime &&
			m.unansweredSince > arrivalTime && now.Sub(m.unansweredSince) >= w.getAttachInterval(now) && !w.IsLinkCongested() && w.TakeCredit(now) {
			m.portTrial = portTrial{startedAt: now}
			w.sendFromSparePort(m)
		}
	}
}

// getSpareToken tells the answers at the spare port from the others.
func (m *member) getSpareToken() wire.AttachToken { return ^m.token }

func (w *Window) sendFromSparePort(m *member) {
	w.Masks.SetRelayKey(m.address, m.candidate.Key)
	w.Ports.SendFromSparePort(m.address, wire.Signal{Type: wire.TypeAddressRequest, Token: m.getSpareToken()}.Append(nil))
}

// handleSpareAnswer continues the trial of m. Each answer pays for the next pair of requests.
func (w *Window) handleSpareAnswer(now machine.Time, m *member) {
	trial := &m.portTrial
	if trial.startedAt <= m.getLastArrivalTime() || trial.answerCount == frozenAnswerCount {
		return
	}
	if trial.answerCount++; trial.answerCount < frozenAnswerCount {
		w.sendSignal(m, wire.Signal{Type: wire.TypeAddressRequest})
		w.sendFromSparePort(m)
		return
	}
	if now.Sub(w.frozen.since) > frozenCountLifetime {
		w.frozen = frozenRelays{since: now}
	}
	if w.frozen.count++; w.frozen.count >= max(minFrozenCount, w.countMembers((*member).canTryPort)/frozenShareDivisor) {
		w.moveToSparePort(now)
	}
}

// moveToSparePort moves all attachments, because the others are probably near their limit too.
func (w *Window) moveToSparePort(now machine.Time) {
	w.Ports.UseSparePort()
	w.NAT.Invalidate()
	w.Counters.PortChanges++
	w.frozen, w.deadline = frozenRelays{}, now
	w.refillCredit()
	w.renewalRounds.Take(now, renewalRoundLimit, 1)
	for _, m := range w.members {
		if m.portTrial.answerCount = frozenAnswerCount; m.isAttached && !w.isTraversed(m) {
			w.sendAttach(now, m, nil)
		}
	}
}
