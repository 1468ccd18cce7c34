package population

import (
	"cmp"
	"math"
	"slices"

	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/transport"
)

// Traffic is the number of bytes that the relay, user or gateway at Index has forwarded.
type Traffic struct {
	Index          int
	ForwardedBytes uint64
}

// IsRelayAction reports whether an event's action applies to relays.
func IsRelayAction(action string) bool {
	return action == scenario.ActionKillRelays || action == scenario.ActionScaleRelayRate || action == scenario.ActionPauseRelays
}

// IsOperatorAction reports whether an event's action applies to gateways or directories.
func IsOperatorAction(action string) bool {
	return action == scenario.ActionKillDirectories || scenario.IsGatewayAction(action)
}

// GetSelectedCount returns the event's share of targetCount, rounded up.
func GetSelectedCount(event *scenario.Event, targetCount int) int {
	const roundingError = 1e-9
	return int(math.Ceil(event.Share*float64(targetCount) - roundingError))
}

// selectRandom returns the targets that the event at eventIndex selects.
func selectRandom(s *scenario.Scenario, eventIndex int, targets []int) []int {
	selected := s.NewRandom("event", eventIndex).Perm(len(targets))[:GetSelectedCount(&s.Events[eventIndex], len(targets))]
	for position, targetIndex := range selected {
		selected[position] = targets[targetIndex]
	}
	return selected
}

// SelectOperatorNodes returns the indexes of the gateways or directories that the event at eventIndex selects.
// getCounters returns nil for a gateway that is down. If getCounters is nil, every selection is random.
func SelectOperatorNodes(s *scenario.Scenario, eventIndex int, regions OperatorRegions, getCounters func(gatewayIndex int) *transport.Counters) []int {
	event := &s.Events[eventIndex]
	if !scenario.IsGatewayAction(event.Action) {
		return selectRandom(s, eventIndex, listOperatorTargets(s, event, regions.Directories))
	}
	targets := listOperatorTargets(s, event, regions.Gateways)
	if event.Selection != scenario.SelectionTopForwardedBytes || getCounters == nil {
		return selectRandom(s, eventIndex, targets)
	}
	var traffic []Traffic
	for _, index := range targets {
		if counters := getCounters(index); counters != nil {
			traffic = append(traffic, Traffic{Index: index, ForwardedBytes: counters.SentBytes + counters.ReceivedBytes})
		}
	}
	return SelectTop(traffic, GetSelectedCount(event, len(targets)))
}

func listOperatorTargets(s *scenario.Scenario, event *scenario.Event, regionIndexes []int) []int {
	return slices.DeleteFunc(listIndexes(len(regionIndexes)), func(index int) bool {
		return event.Target != scenario.All && event.Target != s.GetRegionName(regionIndexes[index])
	})
}

// SelectTop sorts targets and returns the indexes of the count busiest.
func SelectTop(targets []Traffic, count int) []int {
	slices.SortFunc(targets, func(a, b Traffic) int {
		return cmp.Or(cmp.Compare(b.ForwardedBytes, a.ForwardedBytes), cmp.Compare(a.Index, b.Index))
	})
	indexes := make([]int, min(count, len(targets)))
	for rank := range indexes {
		indexes[rank] = targets[rank].Index
	}
	return indexes
}

// ListTargets returns the indexes of all relays or users that match an event's
// target. A relay class includes the hostile relays that use its link.
func ListTargets(s *scenario.Scenario, event *scenario.Event) []int {
	hostCount, isMatch := s.Population.UserCount, func(index int) bool {
		user := s.GetUser(index)
		return user.Class.Name == event.Target || s.GetRegionName(user.Link.RegionIndex) == event.Target
	}
	if IsRelayAction(event.Action) {
		hostCount, isMatch = s.Population.RelayCount, func(index int) bool {
			relay := s.GetRelay(index)
			return relay.Class.Name == event.Target || relay.Group != nil && relay.Group.Name == event.Target ||
				s.GetRegionName(relay.Link.RegionIndex) == event.Target
		}
	}
	var indexes []int
	for index := range hostCount {
		if event.Target == scenario.All || isMatch(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
