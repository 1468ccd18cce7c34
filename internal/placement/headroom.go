package placement

import (
	"cmp"
	"time"

	"lirra.example/lirra/internal/machine"
)

const (
	// fullPressure is the pressure at which the headroom is zero. Requests slow down from there on, long before refusals start at 1.
	fullPressure = 0.3
	// impairedFullPressure applies instead to an impaired gateway, which arriving relays cannot relieve.
	impairedFullPressure = 0.1
	// The headroom falls from 1 to 0 between these fractions of a limit on flows or sessions.
	lowLimitShare, fullLimitShare = 0.7, 0.9
	// MinSupplyRatio is the supply below which a cell has no headroom, and other cells send it registered relays.
	MinSupplyRatio = 0.5
	// From sufficientSupplyRatio on, the supply does not limit the headroom.
	sufficientSupplyRatio = 0.75
	// headroomAveragingTime is the time constant of the mean that bounds the headroom. It keeps
	// users from returning as soon as their departure has ended a long overload.
	headroomAveragingTime = 40 * time.Second
)

// Usage describes the resources of a cell.
type Usage struct {
	// Pressure is the number of backlogged sessions, divided by that at which flows are refused.
	Pressure float64
	// LimitShare is the highest used fraction of a configured limit.
	LimitShare float64
	// SupplyRatio is the cell's share of the relays, divided by its share of the demand.
	SupplyRatio float64
	// IsImpaired means that the gateway's own machine or link limits the cell.
	IsImpaired bool
}

// HeadroomEstimator reduces a gateway's Usage to the one value that it publishes. The headroom is 1 in an idle
// cell and 0 in one that should get no further user. A negative value is the severity of an overload.
type HeadroomEstimator struct {
	// meanUtilization is the mean of 1 minus the headroom, without the supply, up to updatedAt.
	meanUtilization float64
	updatedAt       machine.Time
}

// Update returns the headroom at now.
func (e *HeadroomEstimator) Update(now machine.Time, usage Usage) float64 {
	headroom := min(1-usage.Pressure/fullPressure, (fullLimitShare-usage.LimitShare)/(fullLimitShare-lowLimitShare))
	if usage.IsImpaired {
		headroom = min(headroom, 0, 1-usage.Pressure/impairedFullPressure)
	}
	elapsed := now.Sub(cmp.Or(e.updatedAt, now))
	e.meanUtilization += (1 - headroom - e.meanUtilization) * min(elapsed.Seconds()/headroomAveragingTime.Seconds(), 1)
	e.updatedAt = now
	return min(headroom, max(1-e.meanUtilization, 0), max((usage.SupplyRatio-MinSupplyRatio)/(sufficientSupplyRatio-MinSupplyRatio), 0))
}
