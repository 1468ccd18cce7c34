package gateway

import (
	"math"
	"slices"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/latency"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// This file names the resource that a user's downloads wait for. It only reads the state of sessions and flows. See docs/diagnosis.md.
const (
	// waitSampleInterval is the time between two looks at a session, and the wait that each accounts for.
	waitSampleInterval = time.Second
	// waitTimeConstant is that of the exponential decay of a user's waits. A limit is named from minWaitSeconds on.
	waitTimeConstant = 5 * time.Second
	minWaitSeconds   = 2
	// A user's relays are full if those with a queue have over minBusyShare of their rate.
	minBusyShare = 0.5
	// From limitingLossFraction and limitingRTT on, loss and distance explain a wait.
	limitingLossFraction = 0.04
	limitingRTT          = 400 * time.Millisecond
)

// waitAccount divides a user's recent waiting time among discovery.Limits.
type waitAccount struct {
	// seconds has decayed up to decayTime.
	seconds                  [len(discovery.Limits)]float32
	diagnosis                discovery.Diagnosis
	decayTime, diagnosisTime machine.Time
}

func (a *userActivity) addWait(now machine.Time, limit discovery.Limit, duration time.Duration, paths transport.PathSummary) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.waits.addWait(now, limit, duration, paths)
}

func (a *waitAccount) addWait(now machine.Time, limit discovery.Limit, duration time.Duration, paths transport.PathSummary) {
	factor := float32(math.Exp(-max(now.Sub(a.decayTime), 0).Seconds() / waitTimeConstant.Seconds()))
	for index := range a.seconds {
		a.seconds[index] *= factor
	}
	a.decayTime = max(a.decayTime, now)
	// One long wait must not outweigh what follows it for longer than a series of samples would.
	index := slices.Index(discovery.Limits[:], limit)
	a.seconds[index] = min(a.seconds[index]+float32(duration.Seconds()), float32((waitTimeConstant + waitSampleInterval).Seconds()))
	if a.seconds[index] >= max(minWaitSeconds, slices.Max(a.seconds[:])) {
		a.diagnosis, a.diagnosisTime = discovery.Diagnosis{Limit: limit, RelayCount: paths.PathCount, RTT: paths.RTT, LossFraction: paths.LossFraction}, now
	}
}

func (a *waitAccount) getDiagnosis(now machine.Time) discovery.Diagnosis {
	if now.Sub(a.diagnosisTime) > activityTimeConstant {
		return discovery.Diagnosis{}
	}
	return a.diagnosis
}

// waitSampler is a session's state between two calls of sampleWait.
type waitSampler struct {
	// transfer is the long stream that read last, or nil. It stands for all of them, so that a sample visits no idle flow.
	transfer           *flows.Flow
	sampleAt           machine.Time
	hasWaitedForOrigin bool
}

// HandleTransferRead implements flows.TimingObserver.
func (s *session) HandleTransferRead(flow *flows.Flow, hasWaitedForOrigin bool) {
	s.waits.transfer, s.waits.hasWaitedForOrigin = flow, s.waits.hasWaitedForOrigin || hasWaitedForOrigin
}

// HandlePhaseEnded implements flows.TimingObserver.
func (s *session) HandlePhaseEnded(now machine.Time, phase latency.Phase, duration time.Duration) {
	s.shard.totals.Latency[phase].Record(duration)
	if duration <= backlogDelay {
		return
	}
	limit, paths := discovery.LimitOrigin, s.SummarizePaths(now)
	if phase == latency.Delivery {
		limit = s.findNetworkLimit(paths)
	} else if phase == latency.Connect && len(s.shard.openQueue.opens) > 0 || s.isRateLimited() {
		limit = discovery.LimitGateway
	}
	s.user.activity.addWait(now, limit, duration, paths)
}

// sampleWait runs at each housekeeping.
func (s *session) sampleWait(now machine.Time) {
	if now < s.waits.sampleAt {
		return
	}
	wait, isBacklogged := flows.WaitsForNothing, s.isBacklogged(now)
	if s.waits.transfer != nil {
		wait = s.waits.transfer.GetSendWait()
	}
	// A stream without a recent late read may have completed its response.
	if wait == flows.WaitsForNothing || wait == flows.WaitsForSocket && !s.waits.hasWaitedForOrigin && !s.isRateLimited() {
		wait, s.waits.transfer = flows.WaitsForNothing, nil
	}
	s.waits.sampleAt, s.waits.hasWaitedForOrigin = now.Add(waitSampleInterval), false
	if wait == flows.WaitsForNothing && !isBacklogged || s.GetOutageStart() != 0 || now.Sub(s.GetLastReceiveTime()) > activeTimeout {
		return
	}
	var limit discovery.Limit
	paths := s.SummarizePaths(now)
	switch {
	case isBacklogged:
		limit = s.findNetworkLimit(paths)
	case wait == flows.WaitsForReader:
		limit = discovery.LimitReader
	case wait == flows.WaitsForConfirmations:
		// A reader grants credit in steps, so that much of it may be in flight for a moment.
		limit = findPathLimit(paths, discovery.LimitReader)
	case wait == flows.WaitsForMemory, s.isRateLimited():
		limit = discovery.LimitGateway
	case wait == flows.WaitsForSocket:
		limit = discovery.LimitOrigin
	default:
		return // A burst that the paths take within backlogDelay shows no limit.
	}
	s.user.activity.addWait(now, limit, waitSampleInterval, paths)
}

func (s *session) isRateLimited() bool { return s.limiter != nil && len(s.limiter.waiting) > 0 }

// findNetworkLimit returns why data waits between the gateway and the sender.
func (s *session) findNetworkLimit(paths transport.PathSummary) discovery.Limit {
	pathLimit, busyShare := findPathLimit(paths, discovery.LimitLink), float64(paths.BusyRelayRate)/float64(max(paths.RelayRate, 1))
	isCellBusy := s.Resources.IsCapacityScarce || 2*s.GetDeliveryRate() < wire.Rate(s.shard.gateway.health.busyCellLoad.Load())
	switch {
	case s.HasBottleneck(), s.shard.totals.delay > impairedDelay:
		return discovery.LimitGateway
	case busyShare <= minBusyShare:
		return pathLimit
	case isCellBusy && (s.WaitsForRelays() || !s.IsAccessLimited()):
		return discovery.LimitCell
	case s.WaitsForRelays() && pathLimit != discovery.LimitLoss:
		return discovery.LimitFewRelays
	default:
		return pathLimit
	}
}

// findPathLimit returns otherwise unless loss or distance explain a wait.
func findPathLimit(paths transport.PathSummary, otherwise discovery.Limit) discovery.Limit {
	switch {
	case paths.LossFraction >= limitingLossFraction:
		return discovery.LimitLoss
	case paths.RTT >= limitingRTT && !paths.IsLinkFull:
		return discovery.LimitDistance
	default:
		return otherwise
	}
}
