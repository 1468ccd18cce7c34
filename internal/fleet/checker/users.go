package checker

import (
	"math"
	"slices"
	"time"

	"lirra.example/lirra/internal/fleet/scenario"
	"lirra.example/lirra/internal/machine"
)

// starvationBytesPerS is the service rate above which no user counts as starved.
const starvationBytesPerS = 16 * scenario.BytesPerKbit

// userMetric derives one sample for each user from two totals.
type userMetric struct {
	target *accumulator
	// reference holds the offered bytes for UserStarvation and the access link bytes for UserOverheadRate.
	reference, goodput map[int]float64
}

func (r *Recorder) addUserMetric(target *accumulator) {
	addUserTotals := func(quantity Quantity) map[int]float64 {
		source := r.addAccumulator(Query{Quantity: quantity, Scope: target.Scope, Window: target.Window})
		source.userTotals = map[int]float64{}
		return source.userTotals
	}
	switch target.Quantity {
	case UserStarvation:
		r.userMetrics = append(r.userMetrics, userMetric{target, addUserTotals(OfferedBytes), addUserTotals(GoodputBytes)})
	case UserOverheadRate:
		r.userMetrics = append(r.userMetrics, userMetric{target, addUserTotals(accessBytes), addUserTotals(userGoodputBytes)})
	}
}

func (r *Recorder) finishUsers() {
	for _, metric := range r.userMetrics {
		target := metric.target
		scope, seconds := resolveScope(r.scenario, target.Quantity, target.Scope), target.Window.GetSeconds()
		for _, user := range r.users {
			reference, goodput := metric.reference[user.Index], metric.goodput[user.Index]
			switch {
			case target.Quantity == UserOverheadRate:
				if slices.Contains(r.getLinkScopes(user.Index), scope) {
					target.histogram.Add(max(reference-goodput, 0) / seconds)
				}
			case goodput < min(reference/2, starvationBytesPerS*seconds):
				target.histogram.Add(1)
			case reference > 0:
				target.histogram.Add(0)
			}
		}
	}
}

// UserMonitor observes the applications of one user.
type UserMonitor struct {
	scenario.User
	recorder *Recorder
	// classScopes is indexed by traffic class. Each list ends with the user's cell scope.
	classScopes [][]scopeID
	outages     []linkOutage
}

// linkOutage is an outage of a user's own link. Its end is machine.Never while it lasts.
type linkOutage struct{ start, end machine.Time }

// AddUser registers a user whose applications run on this recorder's loop.
func (r *Recorder) AddUser(index int) *UserMonitor {
	user := &UserMonitor{User: r.scenario.GetUser(index), recorder: r}
	scopes := slices.Clip(listUserScopes(r.scenario, index))
	for classIndex := range r.scenario.TrafficClasses {
		user.classScopes = append(user.classScopes, append(scopes, getScopeID(trafficClassScope, classIndex), getCellScope("")))
	}
	r.users = append(r.users, user)
	r.addInterval(UserMilliseconds, r.getLinkScopes(index), r.scenario.Run.GetFullWindow(), 1000, 0)
	return user
}

// SetLinkDown starts or ends an outage of the user's own link, which stall_s excludes.
func (u *UserMonitor) SetLinkDown(now machine.Time, down bool) {
	if count := len(u.outages); count > 0 {
		u.outages[count-1].end = min(u.outages[count-1].end, now)
	}
	if down {
		u.outages = append(u.outages, linkOutage{now, machine.Never})
	}
}

// getUpDuration returns the time from start to end without the outages of the user's own link.
func (u *UserMonitor) getUpDuration(start, end machine.Time) time.Duration {
	duration := end.Sub(start)
	for _, outage := range u.outages {
		duration -= max(min(outage.end, end).Sub(max(outage.start, start)), 0)
	}
	return duration
}

// RecordOffered records application bytes of the generated schedule.
func (u *UserMonitor) RecordOffered(scheduled machine.Time, classIndex int, byteCount int64) {
	u.recorder.addAmount(OfferedBytes, u.classScopes[classIndex], u.Index, u.recorder.getSeconds(scheduled), float64(byteCount))
}

// Phases splits the time of a request.
type Phases struct {
	// Connect runs from the scheduled time until the application can send the request.
	Connect time.Duration
	// FirstByte runs from then until the first response byte.
	FirstByte time.Duration
	// Transfer runs from then until the last response byte.
	Transfer time.Duration
}

// GetTotal returns the completion time.
func (p Phases) GetTotal() time.Duration { return p.Connect + p.FirstByte + p.Transfer }

// RequestOutcome describes the first attempt of a request.
type RequestOutcome struct {
	ClassIndex int
	Scheduled  machine.Time
	// FailureReason is empty if the request succeeded.
	FailureReason string
	// Interval is the request's draw of request_interval_s. With 0, only a failure is late.
	Interval      time.Duration
	ByteCount     int64
	Actual, Ideal Phases
}

// RecordRequest records a finished or failed request.
func (u *UserMonitor) RecordRequest(outcome RequestOutcome) {
	r, scopes := u.recorder, u.classScopes[outcome.ClassIndex]
	seconds, completion := r.getSeconds(outcome.Scheduled), outcome.Actual.GetTotal()
	hasFailed := outcome.FailureReason != ""
	r.addAmount(Requests, scopes, u.Index, seconds, 1)
	r.addSample(IdealSeconds, scopes, seconds, outcome.Ideal.GetTotal().Seconds())
	if hasFailed || (outcome.Interval > 0 && completion > outcome.Interval) {
		r.addAmount(LateRequests, scopes, u.Index, seconds, 1)
	}
	if hasFailed {
		r.progress.FailedRequestCount++
		r.output.FailureReasons[outcome.FailureReason]++
		r.addAmount(FailedRequests, scopes, u.Index, seconds, 1)
		r.addSample(CompletionSeconds, scopes, seconds, math.Inf(1))
		return
	}
	r.progress.CompletedRequestCount++
	r.addSample(CompletionSeconds, scopes, seconds, completion.Seconds())
	if !r.scenario.Run.GetMeasurementWindow().Contains(seconds) {
		return
	}
	transfers := r.output.Transfers
	transfers[outcome.ClassIndex] = addVectors(transfers[outcome.ClassIndex], []int64{outcome.ByteCount, completion.Microseconds()})
	if r.scenario.TrafficClasses[outcome.ClassIndex].Name == scenario.ProbeClassName {
		u.recordProbe(outcome)
	}
}

// ProbeField is an index into a bin of Output.ProbeBins.
type ProbeField = int

// The fields of a probe bin. Each of ProbeActual and ProbeIdeal starts three
// sums of microseconds in the order of Phases. ProbeNAT starts one count for
// each scenario.NAT, and ProbeUserClass one for each user class.
const (
	ProbeCount     ProbeField = 0
	ProbeActual    ProbeField = 1
	ProbeIdeal     ProbeField = 4
	ProbeNAT       ProbeField = 7
	ProbeUserClass ProbeField = 10
)

// probeBinsPerLogUnit makes probe bins 4% wide.
const probeBinsPerLogUnit = 25

func (u *UserMonitor) recordProbe(outcome RequestOutcome) {
	fields := make([]int64, ProbeUserClass+u.ClassIndex+1)
	fields[ProbeCount], fields[ProbeNAT+int(u.Link.NAT)], fields[ProbeUserClass+u.ClassIndex] = 1, 1, 1
	setPhases := func(first ProbeField, phases Phases) {
		copy(fields[first:], []int64{phases.Connect.Microseconds(), phases.FirstByte.Microseconds(), phases.Transfer.Microseconds()})
	}
	setPhases(ProbeActual, outcome.Actual)
	setPhases(ProbeIdeal, outcome.Ideal)
	bin := int(math.Floor(math.Log(max(outcome.Actual.GetTotal().Seconds(), histogramResolution)) * probeBinsPerLogUnit))
	u.recorder.output.ProbeBins[bin] = addVectors(u.recorder.output.ProbeBins[bin], fields)
}
