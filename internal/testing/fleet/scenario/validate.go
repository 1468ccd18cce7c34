package scenario

import (
	"cmp"
	"fmt"
	"slices"
)

// maxHostCount bounds the numbers of users, relays and destinations.
const maxHostCount = 10_000_000

// validate checks the constraints between keys. The decoder has checked each value alone.
func (s *Scenario) validate() error {
	return cmp.Or(
		s.validateSizes(),
		validateNames("relay_class", s.RelayClasses, func(class RelayClass) string { return class.Name }),
		validateNames("user_class", s.UserClasses, func(class UserClass) string { return class.Name }),
		validateNames("traffic_class", s.TrafficClasses, func(class TrafficClass) string { return class.Name }),
		validateNames("hostile_group", s.HostileGroups, func(group HostileGroup) string { return group.Name }),
		validateShares("user_class", s.UserClasses, func(class UserClass) float64 { return class.Share }),
		validateShares("destination_class", s.DestinationClasses, func(class DestinationClass) float64 { return class.Share }),
		validateNames("region", s.Regions, func(region Region) string { return region.Name }),
		s.validateRegions(), s.validateHostileGroups(), s.validateSlowGateways(), s.validateSharedLinks(), s.validateEvents(), s.validateCriteria(),
	)
}

func (s *Scenario) validateSizes() error {
	run, population := s.Run, s.Population
	countRange := fmt.Sprintf("a number from 1 to %d", maxHostCount)
	switch {
	case s.SchemaVersion != 1:
		return newValueError("schema_version", s.SchemaVersion, "1")
	case run.MeasureEndS <= run.MeasureStartS:
		return newValueError("run.measure_end_s", run.MeasureEndS, fmt.Sprintf("more than measure_start_s = %v", run.MeasureStartS))
	case run.DrainEndS < run.MeasureEndS:
		return newValueError("run.drain_end_s", run.DrainEndS, fmt.Sprintf("at least measure_end_s = %v", run.MeasureEndS))
	case run.ArrivalEndS != 0 && (run.ArrivalEndS < run.MeasureEndS || run.ArrivalEndS > run.DrainEndS):
		return newValueError("run.arrival_end_s", run.ArrivalEndS,
			fmt.Sprintf("a number from measure_end_s = %v to drain_end_s = %v", run.MeasureEndS, run.DrainEndS))
	case population.UserCount == 0 || population.UserCount > maxHostCount:
		return newValueError("population.user_count", population.UserCount, countRange)
	case population.RelayCount <= 0 || population.RelayCount > maxHostCount:
		return newValueError("population.relay_count", population.RelayCount, countRange)
	case population.RelaysPerGateway == 0:
		return newValueError("population.relays_per_gateway", 0, "at least 1")
	case population.DestinationCount > maxHostCount:
		return newValueError("population.destination_count", population.DestinationCount, countRange)
	case population.RelayCount != s.countRelays():
		return newValueError("population.relay_count", population.RelayCount,
			fmt.Sprintf("%d, the sum of relay_class.honest_count and hostile_group.relay_count", s.countRelays()))
	case len(s.UserClasses) == 0:
		return newValueError("user_class", "[]", "at least one [[user_class]] table")
	}
	return nil
}

func validateNames[T any](path string, items []T, getName func(T) string) error {
	seen := map[string]bool{}
	for index, item := range items {
		name := getName(item)
		if seen[name] {
			return newValueError(formatItemPath(path, index, "")+".name", name, "a unique name")
		}
		seen[name] = true
	}
	return nil
}

func validateShares[T any](path string, items []T, getShare func(T) float64) error {
	var total float64
	for _, item := range items {
		total += getShare(item)
	}
	if total == 0 && len(items) > 1 {
		return newValueError(path+".share", 0, "a positive share in at least one class")
	}
	return nil
}

func (s *Scenario) validateHostileGroups() error {
	remainingUserCount := s.Population.UserCount
	for index, group := range s.HostileGroups {
		path := formatItemPath("hostile_group", index, group.Name)
		if s.FindRelayClass(group.RelayClass) < 0 {
			return newValueError(path+".relay_class", group.RelayClass, "the name of a relay_class")
		}
		if remainingUserCount -= group.ColludingUserCount; remainingUserCount < 0 {
			return newValueError(path+".colluding_user_count", group.ColludingUserCount, "at most user_count in all groups together")
		}
	}
	return nil
}

func (s *Scenario) validateEvents() error {
	for index, event := range s.Events {
		path := formatItemPath("event", index, "")
		found, expected := false, `"all"`
		switch event.Action {
		case ActionKillRelays, ActionScaleRelayRate, ActionPauseRelays:
			found = s.FindRelayClass(event.Target) >= 0 || s.FindHostileGroup(event.Target) >= 0
			expected += " or the name of a relay_class or hostile_group"
		case ActionScaleArrivalRate:
			found = s.FindTrafficClass(event.Target) >= 0 || s.FindUserClass(event.Target) >= 0
			expected += " or the name of a traffic_class or user_class"
		case ActionBlockDirectory:
			found = s.FindUserClass(event.Target) >= 0 || s.FindRelayClass(event.Target) >= 0
			expected += " or the name of a user_class or relay_class"
		case ActionChangeUserAddress, ActionRestartUsers:
			found = s.FindUserClass(event.Target) >= 0
			expected += " or the name of a user_class"
		}
		if !found && event.Target != All && s.FindRegion(event.Target) < 0 {
			return newValueError(path+".target", event.Target, expected+", or the name of a region")
		}
		if event.Action == ActionKillRelays && event.Value != 0 && event.Value != 1 {
			return newValueError(path+".value", event.Value, "1 (same identity) or 0 (new identity)")
		}
	}
	return nil
}

func (s *Scenario) validateCriteria() error {
	for index, criterion := range s.Criteria {
		path, scope := formatItemPath("criterion", index, ""), criterion.Scope
		switch {
		case scope != All && max(s.FindTrafficClass(scope), s.FindRelayClass(scope), s.FindHostileGroup(scope), s.FindUserClass(scope)) < 0:
			return newValueError(path+".scope", scope, `"all" or the name of a traffic_class, relay_class, user_class or hostile_group`)
		case criterion.WindowS[0] >= s.Run.DrainEndS:
			return newValueError(path+".window_s", criterion.WindowS, fmt.Sprintf("a start before drain_end_s = %v", s.Run.DrainEndS))
		case criterion.RelativeToIdeal && criterion.Metric != "completion_s":
			return newValueError(path+".relative_to_ideal", true, `false unless metric = "completion_s"`)
		case criterion.RelativeToWindowS != Window{} && (criterion.Metric != "completion_s" || criterion.RelativeToIdeal):
			return newValueError(path+".relative_to_window_s", criterion.RelativeToWindowS, `no value unless metric = "completion_s" without relative_to_ideal`)
		case criterion.Cells == "":
		case criterion.Cells != CellsTargeted && criterion.Cells != CellsOther:
			return newValueError(path+".cells", criterion.Cells, `"targeted" or "other"`)
		case !slices.Contains(cellMetrics, criterion.Metric):
			return newValueError(path+".cells", criterion.Cells, fmt.Sprintf(`no value unless metric is one of %q`, cellMetrics))
		case !s.hasKnownGatewayTargets(criterion.WindowS):
			return newValueError(path+".cells", criterion.Cells, `no value unless window_s starts at or after a gateway event and none selects by top_forwarded_bytes`)
		}
	}
	return nil
}

// cellMetrics are the metrics that Criterion.Cells can narrow.
var cellMetrics = []string{"completion_s", "refusal_s", "failed_request_fraction", "late_request_fraction", "broken_flow_fraction"}

// hasKnownGatewayTargets reports whether every worker can tell which gateways are targeted throughout window.
func (s *Scenario) hasKnownGatewayTargets(window Window) bool {
	events := slices.DeleteFunc(slices.Clone(s.Events), func(event Event) bool { return !IsGatewayAction(event.Action) })
	return slices.ContainsFunc(events, func(event Event) bool { return event.AtS <= window[0] }) &&
		!slices.ContainsFunc(events, func(event Event) bool { return event.Selection == SelectionTopForwardedBytes })
}
