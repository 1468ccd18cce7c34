package sender

import (
	"cmp"
	"slices"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/wire"
)

const (
	// standbyLifetime is the mean age at which a sender that opens flows replaces its standbys' candidates.
	standbyLifetime = 12 * time.Minute
	// activeDuration is the time after an open in which the next one is likely.
	activeDuration = time.Minute
	// maxPromptRTT is the round trip of a signal above which a queue may explain an outage.
	maxPromptRTT = 500 * time.Millisecond
	// minLateDelay is the least silence after an open for which a standby is connected. The outage follows about 0.5 s later.
	minLateDelay = 250 * time.Millisecond
)

// earlyConnectLimit bounds the connects that only a late open causes, because most such opens were merely lost.
var earlyConnectLimit = machine.RateLimit{PerSecond: 1.0 / 30, Burst: 2}

// standby is a gateway that a sender can reach without a directory. It causes no traffic until then.
type standby struct {
	discovery.Batch
	receivedAt machine.Time
}

func (e *exit) setStandbys(now machine.Time, response discovery.LookupResponse) {
	a := &e.assignment
	a.standbys = slices.DeleteFunc([]standby{{response.Standby, now}, {response.SecondStandby, now}}, func(s standby) bool { return s.Gateway == 0 })
	a.refreshAt = now.Add(e.sender.addJitter(standbyLifetime * 4 / 5))
}

func (a *assignment) listStandbys() (gateways placement.Standbys) {
	for index, standby := range a.standbys {
		gateways[index] = standby.Gateway
	}
	return gateways
}

// findStandby returns the index of gateway in standbys, or -1.
func (a *assignment) findStandby(gateway wire.GatewayID) int {
	return slices.IndexFunc(a.standbys, func(s standby) bool { return s.Gateway == gateway })
}

// preferStandby makes gateway the first standby. If it is none, the next open asks a directory for others.
func (a *assignment) preferStandby(gateway wire.GatewayID) {
	if index := a.findStandby(gateway); index < 0 {
		a.refreshAt = 0
	} else {
		a.standbys[0], a.standbys[index] = a.standbys[index], a.standbys[0]
	}
}

// isIdleFailoverDue reports whether an outage for which no open waits justifies a connect to the standby. An answer must have shown
// that the user's own link does not cause it, because a second window would lengthen that link's queue. A likely open ends the delay.
func (e *exit) isIdleFailoverDue(now machine.Time) bool {
	rtt, isAnswered := e.sender.signalRTT.GetSince(now.Add(-e.getSilence(now)))
	if !isAnswered || rtt > max(maxFailoverRTT, 2*e.active.session.GetMinRTT()) {
		return false
	}
	expectsOpen := e.openedAt != 0 && now.Sub(e.openedAt) < activeDuration && rtt < maxPromptRTT
	return expectsOpen || e.active.hasFailed(now, e.active.getIdleFailoverDelay(now))
}

// connectStandby makes the first usable standby the next gateway, and lets the search's lookups avoid the active one.
func (e *exit) connectStandby(now machine.Time) {
	a := &e.assignment
	a.avoid(e.active.gateway.ID)
	for _, standby := range a.standbys {
		if standby.Gateway == e.active.gateway.ID || len(standby.Candidates) == 0 {
			continue
		}
		if e.next = e.connectGateway(now, standby.Gateway); e.next != nil {
			e.next.window.AttachProvisionally(now, standby.Candidates, now.Sub(standby.receivedAt))
			e.searchStart = cmp.Or(e.searchStart, now)
			a.connectAt = e.searchStart
			return
		}
	}
}

// getLateTime returns when an open that the active gateway has left without any packet justifies a connect to the standby, or machine.Never.
// That connect then overlaps the detection of an outage. On a congested link it would only add to the queue.
func (e *exit) getLateTime(now machine.Time) machine.Time {
	if !e.active.isDelivering() || len(e.assignment.standbys) == 0 {
		return machine.Never
	}
	session := e.active.session
	sentAt := e.opens.getUnansweredTime(session.GetLastReceiveTime())
	if sentAt == machine.Never || session.HasBottleneck() || session.AwaitsRestart(now) || session.GetCongestedRTT(now) > 0 {
		return machine.Never
	}
	lateAt := sentAt.Add(max(2*session.GetMinRTT()+wire.MaxAckDelay, minLateDelay))
	if e.next == nil {
		return max(lateAt, e.earlyConnects.GetAvailableTime(earlyConnectLimit, 1))
	}
	return lateAt
}

// lacksCandidates reports whether the next gateway, which is ready, is a standby whose window needs a directory.
// The window of a large cell asks its gateway instead, so the failover of a whole cell costs no lookup.
func (e *exit) lacksCandidates(now machine.Time) bool {
	index := e.assignment.findStandby(e.next.gateway.ID)
	return index >= 0 && !e.next.window.FillFromGateway(now, e.assignment.standbys[index].Candidates)
}

// replaceStandby follows a move from previous to the active gateway. If that was a standby, previous becomes the last one: it may only have paused.
func (e *exit) replaceStandby(now machine.Time, previous *gatewayConnection) {
	a := &e.assignment
	if a.findStandby(e.active.gateway.ID) < 0 {
		return
	}
	a.standbys = slices.DeleteFunc(a.standbys, func(s standby) bool { return s.Gateway == e.active.gateway.ID || s.Gateway == previous.gateway.ID })
	a.standbys = append(a.standbys, standby{discovery.Batch{Gateway: previous.gateway.ID, Candidates: previous.window.ListPublicCandidates()}, now})
}

func (e *exit) refreshStandby(now machine.Time) {
	if a := &e.assignment; now >= a.refreshAt && a.standbys != nil && len(e.sender.config.Manifest.Gateways) > 1 {
		a.refreshAt = now.Add(standbyLifetime)
		if e.sender.findExit(e.active.gateway.ID) == e {
			e.active.window.StartLookup(now)
		} else if !a.isPending {
			e.requestAssignment() // The window's lookups renew only the standbys of the first exit that shares it.
		}
	}
}
