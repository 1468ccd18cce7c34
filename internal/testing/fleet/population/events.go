package population

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// eventTarget is a relay slot or a user slot.
type eventTarget interface {
	startEvent(now machine.Time, event *scenario.Event)
	endEvent(now machine.Time, event *scenario.Event)
	getForwardedBytes() uint64
}

func (r *relaySlot) getForwardedBytes() uint64 { return r.sampler.totalBytes }
func (u *userSlot) getForwardedBytes() uint64  { return u.sampler.totalBytes }

func isPopulationEvent(event *scenario.Event) bool {
	return !IsOperatorAction(event.Action) && event.Action != scenario.ActionScaleArrivalRate
}

// NeedsRanking reports whether an event selects relays or users by their
// traffic. At its time the caller gathers ListTraffic from all populations,
// applies SelectTop, and passes the result to ApplyEvent of each.
func NeedsRanking(event *scenario.Event) bool {
	return isPopulationEvent(event) && event.Selection == scenario.SelectionTopForwardedBytes
}

// IsPermanent reports whether an event lasts until the end of the run. That is
// the meaning of duration_s = 0, except for pauses, restarts and address
// changes, which then take no time.
func IsPermanent(event *scenario.Event) bool {
	switch event.Action {
	case scenario.ActionPauseRelays, scenario.ActionPauseGateways, scenario.ActionRestartUsers, scenario.ActionChangeUserAddress:
		return false
	default:
		return event.DurationS == 0 && !scenario.IsRestartAction(event.Action)
	}
}

// ListTraffic returns the traffic of this population's targets of an event for which NeedsRanking holds.
func (p *Population) ListTraffic(eventIndex int) []Traffic {
	var traffic []Traffic
	for _, index := range p.rankedTargets[eventIndex] {
		if target := p.findTarget(&p.config.Scenario.Events[eventIndex], index); target != nil {
			traffic = append(traffic, Traffic{index, target.getForwardedBytes()})
		}
	}
	return traffic
}

// ApplyEvent starts an event for those of the relays or users at indexes that this population runs.
func (p *Population) ApplyEvent(now machine.Time, eventIndex int, indexes []int) {
	event := &p.config.Scenario.Events[eventIndex]
	for _, index := range indexes {
		target := p.findTarget(event, index)
		if target == nil || p.isFinished {
			continue
		}
		target.startEvent(now, event)
		if !IsPermanent(event) {
			p.scheduleAt(event.AtS+event.DurationS, func(now machine.Time) { target.endEvent(now, event) })
		}
	}
}

func (p *Population) scheduleEvents() {
	s := p.config.Scenario
	p.rankedTargets = make([][]int, len(s.Events))
	for eventIndex := range s.Events {
		event := &s.Events[eventIndex]
		switch {
		case scenario.IsGatewayAction(event.Action):
			p.scheduleAt(event.AtS, func(now machine.Time) { p.classifyUsers(now, eventIndex) })
		case NeedsRanking(event):
			p.rankedTargets[eventIndex] = ListTargets(s, event)
		case isPopulationEvent(event):
			selected := selectRandom(s, eventIndex, ListTargets(s, event))
			p.scheduleAt(event.AtS, func(now machine.Time) { p.ApplyEvent(now, eventIndex, selected) })
		}
	}
}

func (p *Population) findTarget(event *scenario.Event, index int) eventTarget {
	if IsRelayAction(event.Action) {
		return p.relaysByIndex[index]
	}
	return p.usersByIndex[index]
}
