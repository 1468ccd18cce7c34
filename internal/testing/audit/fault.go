package audit

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// Role is a node's function.
type Role string

// The roles.
const (
	RoleSender    Role = "sender"
	RoleRelay     Role = "relay"
	RoleGateway   Role = "gateway"
	RoleDirectory Role = "directory"
	RoleOrigin    Role = "origin"
)

// Action is what a fault does to a node.
type Action string

// The actions. ActionKill, ActionPowerLoss and ActionDrain, a SIGTERM, end with a restart on the same state.
const (
	ActionKill          Action = "kill"
	ActionPowerLoss     Action = "power-loss"
	ActionRestartEmpty  Action = "restart-empty"
	ActionRestartOld    Action = "restart-old"
	ActionPause         Action = "pause"
	ActionPartition     Action = "partition"
	ActionDropInbound   Action = "drop-inbound"
	ActionDropOutbound  Action = "drop-outbound"
	ActionBlackhole     Action = "blackhole"
	ActionRevoke        Action = "revoke"
	ActionOverload      Action = "overload"
	ActionDrain         Action = "drain"
	ActionChangeAddress Action = "change-address"
	ActionFlushNAT      Action = "flush-nat"
	ActionRandomLoss    Action = "random-loss"
	ActionBlockUDP      Action = "block-udp"
)

// AllHosts is the Host of a fault that affects every node of its role.
const AllHosts = "all"

var (
	faultRoles = []Role{RoleSender, RoleRelay, RoleGateway, RoleDirectory}
	actions    = []Action{
		ActionKill, ActionPowerLoss, ActionRestartEmpty, ActionRestartOld, ActionPause, ActionPartition,
		ActionDropInbound, ActionDropOutbound, ActionBlackhole, ActionRevoke, ActionOverload,
		ActionDrain, ActionChangeAddress, ActionFlushNAT, ActionRandomLoss, ActionBlockUDP,
	}
)

// Fault is one line of a fault log.
type Fault struct {
	Start, End Seconds
	Role       Role
	// Host is AllHosts, a client's name or an IP address. A gateway's host name matches every gateway.
	Host   string
	Action Action
	// EarlyBytes entered a blackhole within EvictionLimit of Start, and LateBytes after it.
	// For ActionRandomLoss, EarlyBytes counts all dropped bytes.
	EarlyBytes, LateBytes int64
	// LateUserBytes is the largest UDP payload total, of any packet size, that one blackhole got from or for one sender after EvictionLimit.
	LateUserBytes int64
	// LateExcessBytes of large packets, in both directions, exceeded the token bucket of their sender and blackhole after EvictionLimit.
	LateExcessBytes int64
}

// String returns the line that ParseFaults reads.
func (f Fault) String() string {
	line := fmt.Sprintf("%.3f %.3f %s %s %s", f.Start, f.End, f.Role, f.Host, f.Action)
	if f.hasByteCounts() {
		line += fmt.Sprintf(" %d %d %d %d", f.EarlyBytes, f.LateBytes, f.LateUserBytes, f.LateExcessBytes)
	}
	return line
}

// ParseFaults reads lines of the form START END ROLE HOST ACTION.
func ParseFaults(text string) (faults []Fault, err error) {
	for index, line := range strings.Split(text, "\n") {
		if strings.TrimSpace(line) == "" {
			continue
		}
		var f Fault
		count, _ := fmt.Sscan(line, &f.Start, &f.End, &f.Role, &f.Host, &f.Action, &f.EarlyBytes, &f.LateBytes, &f.LateUserBytes, &f.LateExcessBytes)
		isValid := count == len(strings.Fields(line)) && f.Start <= f.End && slices.Contains(faultRoles, f.Role) && slices.Contains(actions, f.Action)
		if !isValid {
			return nil, fmt.Errorf("fault line %d is %q, expected START END ROLE HOST ACTION with Unix seconds, a role in %v and an action in %v",
				index+1, line, faultRoles, actions)
		}
		faults = append(faults, f)
	}
	return faults, nil
}

func (f Fault) hasByteCounts() bool {
	return f.Action == ActionBlackhole || f.Action == ActionRandomLoss
}

func (f Fault) isCrash() bool {
	return f.Action == ActionKill || f.Action == ActionPowerLoss || f.Action == ActionRestartEmpty || f.Action == ActionRestartOld
}

func (f Fault) isUserLinkOutage() bool {
	return f.Role == RoleSender && (f.Action == ActionPartition || f.Action == ActionDropInbound || f.Action == ActionDropOutbound)
}

// isOutage reports whether the documents allow the fault to break or refuse flows.
func (f Fault) isOutage() bool {
	switch {
	case f.Action == ActionOverload, f.Action == ActionChangeAddress, f.Action == ActionFlushNAT, f.Action == ActionRandomLoss, f.Role == RoleDirectory,
		f.Action == ActionBlockUDP && f.Role == RoleSender,
		f.Action == ActionPause && f.End-f.Start <= harmlessPause,
		f.Action == ActionDrain && f.End-f.Start < drainTimeout && f.Role != RoleSender && f.Host != AllHosts:
		return false
	default:
		return f.Role != RoleRelay || f.Host == AllHosts
	}
}

func (f Fault) matchesFlow(observed flow) bool {
	_, err := netip.ParseAddr(f.Host)
	switch {
	case f.Role == RoleSender:
		return f.Host == AllHosts || f.Host == observed.client.Client
	case f.Role == RoleGateway && err == nil && observed.origin.Gateway != "":
		return f.Host == observed.origin.Gateway
	default:
		return true
	}
}

// overlapsFlow reports whether the fault concerns a flow that was open between Start and end.
func (f Fault) overlapsFlow(observed flow, end Seconds) bool {
	client := observed.client
	return f.matchesFlow(observed) && client.StartTime <= end && (client.EndTime == 0 || client.EndTime >= f.Start)
}

// getRecoveryDeadline returns the time from which new flows must work again.
func (f Fault) getRecoveryDeadline() Seconds {
	if f.Role == RoleGateway && f.Host != AllHosts {
		return f.Start + stallLimit
	}
	if f.Role == RoleSender {
		return f.End + senderRecoveryLimit
	}
	return f.End + stallLimit
}
