package discovery

import (
	"time"

	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/wire"
)

// BacklogPressure is the CellSummary.Pressure from which requests slow down, long before refusals start at 1.
const BacklogPressure = 0.3

// CellSummary describes a cell as a whole.
type CellSummary struct {
	Gateway                                              wire.GatewayID
	RelayCount, UserCount, FlowCount, ExcludedRelayCount int
	Capacity, Load                                       wire.Rate
	RefusedFlowCount, BlackholeCount                     uint64
	Saturated, Draining                                  bool
	// Impaired means that Delay is high, whatever that of the other gateways is.
	Impaired bool
	// LacksRelays means that the cell or its region has under half of the relays that it needs, or that its load depends on distant ones.
	LacksRelays bool
	// Spare means that the gateway stays without users and relays, because its region has too few relays for a further cell.
	Spare bool `json:",omitzero"`
	// Pressure is the number of backlogged sessions, divided by that at which the cell is saturated.
	Pressure float64
	// Delay is placement.Usage.Delay.
	Delay time.Duration
	// Weight is the result of placement.WeightEstimator, or zero during a drain.
	Weight float64
	// SupplyCapacity is the part of Capacity that users can reach. It replaces Capacity in the feed.
	SupplyCapacity wire.Rate
	// SupplyCount is the number of relays that count for balancing.
	SupplyCount int
	// ProtocolVersion is that of the gateway's sessions.
	ProtocolVersion int
	// ArrivalDelay is the longest start delay that the cell's new users have left. A replica sets it in the summary that it returns to the cell's own gateway.
	ArrivalDelay time.Duration `json:"-"`
	Health       CellHealth    `json:",omitzero"`
}

// GetState returns the placement state of a cell that has recently pushed s.
func (s *CellSummary) GetState() placement.State {
	switch {
	case s.Draining:
		return placement.StateDraining
	case s.RelayCount == 0, s.Spare:
		return placement.StateEmpty
	case s.Weight <= 0, s.LacksRelays && s.Pressure > BacklogPressure:
		return placement.StateFull
	case s.LacksRelays:
		return placement.StateShort
	default:
		return placement.StateOpen
	}
}
