package checker

import (
	"fmt"
	"math"
	"time"

	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// The stages of a request, in order. The application and the origin observe them.
const (
	// StageOpen lasts until the application is told that it is connected.
	StageOpen = iota
	StageHandshake
	// StageUpload lasts until the origin has the whole request.
	StageUpload
	// StageOrigin is the origin's connect, round trip and response delay.
	StageOrigin
	StageFirstByte
	StageTransfer
	StageCount
)

// The causes of a request's time. They follow the packet that completed each message.
const (
	// CauseOpen is StageOpen.
	CauseOpen = iota
	// CauseOrigin also includes the origin's part of a handshake, and its slow start.
	CauseOrigin
	CausePropagation
	// CauseUserLink and CauseRelay are queueing, serialization and jitter. The latter includes all other queues before the gateway.
	CauseUserLink
	CauseRelay
	// CausePacing is the wait for pacers, windows and flow control.
	CausePacing
	// CauseOtherFlows is the wait while the session sent other flows, or earlier messages of this one.
	CauseOtherFlows
	// CauseRecovery runs from a packet's first transmission to the one that arrived.
	CauseRecovery
	CauseOther
	CauseCount
)

// StageNames and CauseNames are the keys of result.json.
var (
	StageNames = [StageCount]string{"open", "handshake", "upload", "origin", "first_byte", "transfer"}
	CauseNames = [CauseCount]string{"open", "origin", "propagation", "user_link", "relay", "pacing", "other_flows", "recovery", "other"}
)

// Breakdown splits the completion time of a request in two ways.
type Breakdown struct {
	Stages [StageCount]time.Duration
	// Causes is zero unless the request's packets were traced.
	Causes [CauseCount]time.Duration
}

// The fields of a bin of Output.RequestBins. Times are sums of milliseconds. Failed requests are in the last bin, without times.
const (
	RequestCount = iota
	RequestFailed
	RequestTraced
	RequestBound
	RequestStages
	RequestCauses     = RequestStages + StageCount
	RequestFieldCount = RequestCauses + CauseCount
)

// Probe bins are 4% wide. Request bins are 10% wide, because their number dominates the size of an Output.
const probeBinsPerLogUnit, requestBinsPerLogUnit = 25, 10

func getCompletionBin(outcome *RequestOutcome, binsPerLogUnit float64) int {
	if outcome.FailureReason != "" {
		return math.MaxInt16
	}
	return int(math.Floor(math.Log(max(outcome.Actual.GetTotal().Seconds(), histogramResolution)) * binsPerLogUnit))
}

func formatRequestBinsKey(phaseIndex, classIndex int) string {
	return fmt.Sprint(phaseIndex, "/", classIndex)
}

// GetRequestBins returns the bins of one traffic class in the phase at phaseIndex of ListRunPhases.
func (o *Output) GetRequestBins(phaseIndex, classIndex int) map[int][]int64 {
	return o.RequestBins[formatRequestBinsKey(phaseIndex, classIndex)]
}

// GetMainClassIndex returns the index of the probes, or else 0. The other classes have request bins only in the measurement window.
func GetMainClassIndex(s *scenario.Scenario) int {
	return max(s.FindTrafficClass(scenario.ProbeClassName), 0)
}

func roundToMilliseconds(duration time.Duration) int64 {
	return duration.Round(time.Millisecond).Milliseconds()
}

// roundParts converts parts to milliseconds that sum to their rounded total.
func roundParts(milliseconds []int64, parts []time.Duration) {
	var sum time.Duration
	for index, part := range parts {
		milliseconds[index] = roundToMilliseconds(sum+part) - roundToMilliseconds(sum)
		sum += part
	}
}

func (r *Recorder) recordBreakdown(outcome *RequestOutcome) {
	fields := [RequestFieldCount]int64{RequestCount: 1, RequestFailed: 1}
	if outcome.FailureReason == "" {
		fields[RequestFailed], fields[RequestBound] = 0, roundToMilliseconds(outcome.Bound)
		roundParts(fields[RequestStages:], outcome.Breakdown.Stages[:])
		roundParts(fields[RequestCauses:], outcome.Breakdown.Causes[:])
		if outcome.Breakdown.Causes != [CauseCount]time.Duration{} {
			fields[RequestTraced] = 1
		}
	}
	for phaseIndex, phase := range r.phases {
		if !phase.Window.Contains(r.getSeconds(outcome.Scheduled)) || phaseIndex > 0 && outcome.ClassIndex != GetMainClassIndex(r.scenario) {
			continue
		}
		key, bin := formatRequestBinsKey(phaseIndex, outcome.ClassIndex), getCompletionBin(outcome, requestBinsPerLogUnit)
		if r.output.RequestBins[key] == nil {
			r.output.RequestBins[key] = map[int][]int64{}
		}
		r.output.RequestBins[key][bin] = addVectors(r.output.RequestBins[key][bin], fields[:])
	}
}
