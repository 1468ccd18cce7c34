package volunteer

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/wire"
)

const (
	// connectTimeout is how long a relay that has seen no error reports StateConnecting.
	connectTimeout = 10 * time.Second
	// maxUnansweredIntroductionCount is the number of consecutive users who may
	// fail to reach the relay before it reports StateNotReachable.
	maxUnansweredIntroductionCount = 16
)

// State summarizes a Status. Its values are suitable for display.
type State string

// The states.
const (
	StateConnecting State = "connecting"
	// StateNoNetwork means that no gateway accepts the relay. See Status.LastError.
	StateNoNetwork State = "cannot reach the network"
	// StateNotReachable means that the relay is registered and has no user, and
	// that its NAT or firewall blocks most users.
	StateNotReachable State = "not reachable from outside"
	// StateNoDemand means that users can reach the relay, but none needs it.
	StateNoDemand       State = "no demand"
	StateRelaying       State = "relaying"
	StatePaused         State = "paused"
	StateDataCapReached State = "data cap reached"
	StateStopped        State = "stopped"
)

// Status is a snapshot of a Relay. The counters are totals since Start.
type Status struct {
	State State `json:"state"`
	// LastError explains StateNoNetwork, or a pause that Pause did not cause.
	LastError  string `json:"last_error,omitempty"`
	RelayID    string `json:"relay_id"`
	Registered bool   `json:"registered"`
	// Gateway is the name of the relay's gateway.
	Gateway string `json:"gateway,omitempty"`
	// Reachability is the gateway's test result: public, cone, symmetric or unknown.
	Reachability  string `json:"reachability"`
	ListenAddress string `json:"listen_address"`
	// PublicAddress is the relay's address as the gateway sees it.
	PublicAddress string `json:"public_address,omitempty"`
	// IPv6Address and IPv6Reachability are empty unless the relay is listed in IPv6.
	IPv6Address      string `json:"ipv6_address,omitempty"`
	IPv6Reachability string `json:"ipv6_reachability,omitempty"`
	// PortMapping is the router's answer, or empty if it was not asked.
	PortMapping string `json:"port_mapping,omitempty"`
	// Warnings holds what the owner should know although the relay works, such as a required upgrade.
	Warnings []string `json:"warnings,omitempty"`

	ActiveUserCount int `json:"active_user_count"`
	// ServedUserCount counts a user once per address. The relay remembers at least the last 1,024.
	ServedUserCount uint64 `json:"served_user_count"`
	// ForwardedBytes is the UDP payload relayed in both directions.
	ForwardedBytes   uint64 `json:"forwarded_bytes"`
	ForwardedPackets uint64 `json:"forwarded_packets"`
	// DroppedPackets exceeded the rate limit's queue or the data cap.
	DroppedPackets uint64 `json:"dropped_packets"`
	// RejectedPackets were malformed or came from neither a user nor the gateway.
	RejectedPackets uint64 `json:"rejected_packets"`
	// RefusedAttachCount counts the requests above the limit of simultaneous users.
	RefusedAttachCount uint64 `json:"refused_attach_count"`

	RateBytesPerSecond int64 `json:"rate_bytes_per_second"`
	DataCapBytes       int64 `json:"data_cap_bytes"`
	// DataUsedBytes covers the current period over all runs. It is zero without a cap.
	DataUsedBytes    int64     `json:"data_used_bytes"`
	DataCapResetTime time.Time `json:"data_cap_reset_time,omitzero"`
	DataCapPeriod    Period    `json:"data_cap_period"`
}

// GetStatus returns the current Status, also after the relay has stopped.
func (r *Relay) GetStatus() Status {
	var status Status
	if !r.loop.Call(func(now machine.Time) { status = r.buildStatus(now) }) {
		<-r.done
		status = r.buildStatus(netio.Now())
		status.State, status.Registered, status.ActiveUserCount = StateStopped, false, 0
	}
	return status
}

func (r *Relay) buildStatus(now machine.Time) Status {
	core := r.core.GetStatus(now)
	status := Status{
		Warnings:           append(r.listManifestWarnings(), r.state.settings.listWarnings()...),
		RelayID:            core.ID.String(),
		Registered:         core.Registered,
		Gateway:            core.GatewayName,
		Reachability:       core.Reachability.String(),
		ListenAddress:      r.config.ListenAddress.String(),
		PortMapping:        r.portMapping,
		ActiveUserCount:    core.AttachmentCount,
		ServedUserCount:    core.Counters.ServedSenderCount,
		ForwardedBytes:     core.Counters.ForwardedBytes,
		ForwardedPackets:   core.Counters.ForwardedPackets,
		DroppedPackets:     core.Counters.DroppedPackets,
		RejectedPackets:    core.Counters.RejectedPackets,
		RefusedAttachCount: core.Counters.RefusedAttachCount,
		RateBytesPerSecond: r.config.RateBytesPerSecond,
		DataCapBytes:       r.config.DataCapBytes,
		DataCapPeriod:      r.config.DataCapPeriod,
		DataCapResetTime:   r.dataCap.allowance.ResetTime,
	}
	if core.ObservedAddress.IsValid() {
		status.PublicAddress = core.ObservedAddress.String()
	}
	if endpoint := core.IPv6Endpoint; endpoint.Address.IsValid() {
		status.IPv6Address, status.IPv6Reachability = endpoint.Address.String(), endpoint.Reachability.String()
	}
	if core.HasTemporaryKey {
		status.Warnings = append(status.Warnings, "another running relay has the same identity, so this one uses a temporary one: delete the copied "+keyFileName+" on one host")
	}
	if r.state.ledger != nil {
		status.DataUsedBytes = int64(r.dataCap.allowance.UsedBytes + core.Counters.TrafficBytes - r.dataCap.counter)
	}
	if r.dataCap.err != nil {
		core.LastError = r.dataCap.err.Error()
	} else if r.state.manifests.Get() == nil && now.Sub(r.joinTime) >= connectTimeout {
		core.LastError = r.describeMissingManifest()
	}
	status.State, status.LastError = computeState(core, r.dataCap.allowance.Exhausted && !r.isPaused, now.Sub(r.joinTime)), core.LastError
	return status
}

func computeState(core relay.Status, isCapped bool, sinceJoin time.Duration) State {
	switch {
	case isCapped:
		return StateDataCapReached
	case core.Paused:
		return StatePaused
	case core.Registered && core.AttachmentCount > 0:
		return StateRelaying
	case core.Reachability == wire.ReachabilityUnknown && core.LastError == "" && sinceJoin < connectTimeout:
		return StateConnecting
	case !core.Registered:
		return StateNoNetwork
	case core.Reachability == wire.ReachabilitySymmetric && !core.IPv6Endpoint.Address.IsValid() || core.UnansweredIntroductionCount > maxUnansweredIntroductionCount:
		return StateNotReachable
	default:
		return StateNoDemand
	}
}
