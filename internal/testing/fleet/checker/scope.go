package checker

import "lirra.example/lirra/internal/testing/fleet/scenario"

// scopeID is a dense index of "all", the classes and the hostile groups.
type scopeID int32

const scopeAll scopeID = 0

type scopeKind int

const (
	trafficClassScope scopeKind = iota
	relayClassScope
	hostileGroupScope
	userClassScope
	cellScope
	scopeKindCount
)

func getScopeID(kind scopeKind, index int) scopeID {
	return scopeID(1 + index*int(scopeKindCount) + int(kind))
}

// listScopeKinds returns the kinds of scope that can narrow quantity, in the
// order in which they claim an ambiguous name.
func listScopeKinds(quantity Quantity) []scopeKind {
	switch quantity {
	case RelayUplinkBytes, RelayCapacityBytes, RelayMilliseconds, CollapsedMilliseconds, RelayUtilization:
		return []scopeKind{relayClassScope, hostileGroupScope}
	case RelayInputBytes, HostileInputBytes, SwallowedBytes, EvictionSeconds:
		return []scopeKind{hostileGroupScope, relayClassScope, trafficClassScope, userClassScope}
	default:
		return []scopeKind{trafficClassScope, hostileGroupScope, userClassScope}
	}
}

// resolveScope returns scopeAll for a name that cannot narrow quantity.
func resolveScope(s *scenario.Scenario, quantity Quantity, name string) scopeID {
	finders := [scopeKindCount]func(string) int{s.FindTrafficClass, s.FindRelayClass, s.FindHostileGroup, s.FindUserClass}
	for _, kind := range listScopeKinds(quantity) {
		if index := finders[kind](name); index >= 0 && name != scenario.All {
			return getScopeID(kind, index)
		}
	}
	return scopeAll
}

// listUserScopes returns the scopes of a user, apart from traffic classes.
func listUserScopes(s *scenario.Scenario, userIndex int) []scopeID {
	scopes := []scopeID{scopeAll, getScopeID(userClassScope, s.GetUser(userIndex).ClassIndex)}
	for groupIndex := range s.HostileGroups {
		if s.IsVictim(groupIndex, userIndex) {
			scopes = append(scopes, getScopeID(hostileGroupScope, groupIndex))
		}
	}
	return scopes
}

// listLinkScopes returns the scopes of a user's datagrams, which belong to
// every traffic class that selects the user.
func listLinkScopes(s *scenario.Scenario, userIndex int) []scopeID {
	scopes := listUserScopes(s, userIndex)
	for classIndex := range s.TrafficClasses {
		for burstIndex := range max(len(s.TrafficClasses[classIndex].BurstTimesS), 1) {
			if s.IsSelected(classIndex, burstIndex, userIndex) {
				scopes = append(scopes, getScopeID(trafficClassScope, classIndex))
				break
			}
		}
	}
	return scopes
}
