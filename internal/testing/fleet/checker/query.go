package checker

import (
	"fmt"
	"math"

	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// Quantity identifies something that a Recorder sums or samples.
type Quantity uint8

// Quantities that are summed into series. Their values appear in encoded
// outputs, so a change of order needs a new OutputVersion.
const (
	IntegrityErrors Quantity = iota
	SilentTruncations
	Requests
	FailedRequests
	LateRequests
	AcceptedFlows
	BrokenFlows
	OpenFlowMilliseconds
	OfferedBytes
	GoodputBytes
	MultiFlowSessions
	MultiAddressSessions
	UserMilliseconds
	userGoodputBytes
	accessBytes
	DirectoryRequests
	DirectoryBytes
	OfferBytes
	RelayInputBytes
	HostileInputBytes
	SwallowedBytes
	RelayUplinkBytes
	RelayCapacityBytes
	RelayMilliseconds
	CollapsedMilliseconds
	OperatorWireBytes
	OperatorCPUMicroseconds
	OperatorRSSByteSeconds
	SystemRSSByteSeconds

	// The remaining quantities are sampled into histograms.

	OvercountedBytes
	StallSeconds
	CompletionSeconds
	IdealSeconds
	// IdealRatio is a request's completion time divided by its own ideal time.
	IdealRatio
	RefusalSeconds
	EvictionSeconds
	RelayUtilization
	UserStarvation
	UserOverheadRate
	GeneratorLagSeconds
	LinkLagSeconds
	// SourceFlows is counted by source address instead.
	SourceFlows
	// ProxyStallSeconds is StallSeconds without the hop between an origin proxy and the origin.
	ProxyStallSeconds
	// BoundSeconds is the lower bound on a request's completion time, and BoundRatio that time divided by it.
	BoundSeconds
	BoundRatio
	// NetworkRTTSeconds is the round trip of a probe between two machines.
	NetworkRTTSeconds
	quantityCount
)

// IsSampled reports whether the quantity is kept as a histogram rather than a series.
func (q Quantity) IsSampled() bool { return q >= OvercountedBytes }

// Query selects the observations of one quantity. A Recorder keeps only the
// queries of ListQueries, which bounds its output.
type Query struct {
	Quantity Quantity
	// Scope is "all" or the name of a class or hostile group.
	Scope string
	// Cells narrows Scope like scenario.Criterion.Cells. It is empty for all users.
	Cells  string
	Window scenario.Window
	// BucketS is the width of a series' buckets; 0 gives one bucket for the whole window.
	BucketS float64
	// IsCoarse rounds samples to steps of 5%, which makes a histogram several times smaller.
	IsCoarse bool
}

func (q Query) getKey() string {
	return fmt.Sprintf("%d/%s/%v-%v/%v/%t", q.Quantity, q.Scope, q.Window[0], q.Window[1], q.BucketS, q.IsCoarse) + q.Cells
}

// GetBucketCount returns the length of the query's series.
func (q Query) GetBucketCount() int {
	if q.BucketS == 0 {
		return 1
	}
	return max(int(math.Ceil(q.Window.GetSeconds()/q.BucketS-1e-9)), 1)
}

// GetBucketWindow returns the part of the run that the bucket at index covers.
func (q Query) GetBucketWindow(index int) scenario.Window {
	if q.BucketS == 0 {
		return q.Window
	}
	start := q.Window[0] + float64(index)*q.BucketS
	return scenario.Window{start, min(start+q.BucketS, q.Window[1])}
}

// NewSummaryQuery returns the query for a total over the measurement window.
func NewSummaryQuery(s *scenario.Scenario, quantity Quantity, scope string) Query {
	return Query{Quantity: quantity, Scope: scope, Window: s.Run.GetMeasurementWindow()}
}

// NewRunQuery returns the query for a total over the whole run and fleet.
func NewRunQuery(s *scenario.Scenario, quantity Quantity) Query {
	return Query{Quantity: quantity, Scope: scenario.All, Window: s.Run.GetFullWindow()}
}

// maxTimelineBucketCount bounds the report's series. Longer runs get wider buckets.
const maxTimelineBucketCount = 600

// NewTimelineQuery returns the query for a plot over the whole run.
func NewTimelineQuery(s *scenario.Scenario, quantity Quantity) Query {
	query := NewRunQuery(s, quantity)
	query.BucketS = math.Ceil(s.Run.DrainEndS / maxTimelineBucketCount)
	return query
}

// ListQueries returns the queries of the time table, the criteria, the summary and the report, with duplicates.
func ListQueries(s *scenario.Scenario) []Query {
	queries := listRunPhaseQueries(s)
	for _, criterion := range s.Criteria {
		measurement := PlanMeasurement(s, criterion)
		queries = append(queries, measurement.Numerator)
		if measurement.Denominator != (Query{}) {
			queries = append(queries, measurement.Denominator)
		}
	}
	addSummaries := func(scope string, quantities ...Quantity) {
		for _, quantity := range quantities {
			queries = append(queries, NewSummaryQuery(s, quantity, scope))
		}
	}
	addSummaries(scenario.All, Requests, FailedRequests, OfferedBytes, GoodputBytes, OpenFlowMilliseconds, RelayInputBytes,
		SwallowedBytes, OfferBytes, DirectoryRequests, DirectoryBytes, OperatorWireBytes, OperatorCPUMicroseconds, OperatorRSSByteSeconds)
	for _, class := range s.TrafficClasses {
		addSummaries(class.Name, Requests, FailedRequests, LateRequests, OfferedBytes, GoodputBytes, CompletionSeconds)
	}
	if s.FindTrafficClass(scenario.ProbeClassName) >= 0 {
		addSummaries(scenario.ProbeClassName, IdealSeconds, IdealRatio)
	}
	for _, class := range s.RelayClasses {
		addSummaries(class.Name, RelayUplinkBytes, RelayCapacityBytes, RelayMilliseconds, CollapsedMilliseconds)
	}
	for _, quantity := range []Quantity{IntegrityErrors, SilentTruncations, AcceptedFlows, BrokenFlows, OvercountedBytes,
		StallSeconds, ProxyStallSeconds, EvictionSeconds, GeneratorLagSeconds, LinkLagSeconds} {
		queries = append(queries, NewRunQuery(s, quantity))
	}
	for _, quantity := range []Quantity{OfferedBytes, GoodputBytes, FailedRequests, DirectoryRequests, RelayInputBytes,
		HostileInputBytes, SwallowedBytes} {
		queries = append(queries, NewTimelineQuery(s, quantity))
	}
	return queries
}
