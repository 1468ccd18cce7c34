package checker

import (
	"fmt"
	"math"
	"time"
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

// The fields of a bin of Output.RequestBins. Times are sums of microseconds. Failed requests are in the last bin, without times.
const (
	RequestCount = iota
	RequestFailed
	RequestTraced
	RequestBound
	RequestStages
	RequestCauses     = RequestStages + StageCount
	RequestFieldCount = RequestCauses + CauseCount
)

// binsPerLogUnit makes the bins of completion times 4% wide.
const binsPerLogUnit = 25

func getCompletionBin(outcome *RequestOutcome) int {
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

func (r *Recorder) recordBreakdown(outcome *RequestOutcome) {
	fields := [RequestFieldCount]int64{RequestCount: 1, RequestFailed: 1}
	if outcome.FailureReason == "" {
		fields[RequestFailed], fields[RequestBound] = 0, outcome.Bound.Microseconds()
		for stage, duration := range outcome.Breakdown.Stages {
			fields[RequestStages+stage] = duration.Microseconds()
		}
		for cause, duration := range outcome.Breakdown.Causes {
			if duration > 0 {
				fields[RequestTraced], fields[RequestCauses+cause] = 1, duration.Microseconds()
			}
		}
	}
	for phaseIndex, phase := range r.phases {
		if !phase.Window.Contains(r.getSeconds(outcome.Scheduled)) {
			continue
		}
		key, bin := formatRequestBinsKey(phaseIndex, outcome.ClassIndex), getCompletionBin(outcome)
		if r.output.RequestBins[key] == nil {
			r.output.RequestBins[key] = map[int][]int64{}
		}
		r.output.RequestBins[key][bin] = addVectors(r.output.RequestBins[key][bin], fields[:])
	}
}
