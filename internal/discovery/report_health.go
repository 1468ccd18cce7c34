package discovery

import (
	"time"

	"lirra.example/lirra/internal/latency"
)

// The lengths of the periods that the operator's figures describe.
const (
	// CurrentRateWindow is that of a user's current rates.
	CurrentRateWindow = 5 * time.Second
	// HealthWindow is that of a CellHealth.
	HealthWindow = 30 * time.Second
)

// CellHealth is the part of a CellSummary that only the operator reads. No decision depends on it, and the feed omits it.
type CellHealth struct {
	// Latency is indexed by latency.Phase.
	Latency [latency.PhaseCount]latency.Percentiles
	// SilentRelayCount counts the relays that are listed and not excluded, and whose heartbeats have stopped.
	SilentRelayCount int
	// PeakRelayCount is the highest CellSummary.CountUsableRelays within HealthWindow.
	PeakRelayCount int
}

// CountUsableRelays returns the number of relays that are neither excluded nor silent.
func (s *CellSummary) CountUsableRelays() int {
	return s.RelayCount - s.ExcludedRelayCount - s.Health.SilentRelayCount
}

func (s *CellSummary) copyWithoutHealth() CellSummary {
	result := *s
	result.Health = CellHealth{}
	return result
}

// Limit names the resource that a user's downloads wait for.
type Limit string

// The values of Limit. docs/diagnosis.md explains them.
const (
	LimitNone      Limit = ""
	LimitLink      Limit = "link"
	LimitLoss      Limit = "loss"
	LimitDistance  Limit = "distance"
	LimitFewRelays Limit = "few relays"
	LimitCell      Limit = "cell"
	LimitGateway   Limit = "gateway"
	LimitOrigin    Limit = "origin"
	LimitReader    Limit = "reader"
)

// Limits lists the values of Limit, except LimitNone.
var Limits = [...]Limit{LimitLink, LimitLoss, LimitDistance, LimitFewRelays, LimitCell, LimitGateway, LimitOrigin, LimitReader}

// Diagnosis describes the last time, within a minute, at which a user's downloads waited for long. It is zero if they did not.
type Diagnosis struct {
	Limit Limit `json:"limit"`
	// RelayCount, RTT and LossFraction describe the healthy paths at that time.
	RelayCount   int           `json:"relay_count"`
	RTT          time.Duration `json:"rtt_ns"`
	LossFraction float64       `json:"loss_fraction"`
}
