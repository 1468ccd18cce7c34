package gateway

import (
	"math"
	"slices"
	"sync"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// activityTimeConstant is that of the exponential decay of a user's sums, and the length of the window of their mean rates.
	activityTimeConstant = time.Minute
	// minBacklogSeconds keeps the start of a short download from counting as a slow user.
	minBacklogSeconds = 2
)

// trafficSample is a session's traffic since its last housekeeping.
type trafficSample struct {
	sentBytes, receivedBytes uint64
	startTime                machine.Time
}

type errorCounter struct {
	reason   wire.Reason
	count    int
	lastTime machine.Time
}

// userActivity is what an operator can ask about one user. It is safe for concurrent use.
type userActivity struct {
	mutex      sync.Mutex
	totalBytes uint64
	errors     []errorCounter
	sessions   sessionSpans
	waits      waitAccount
	// window has the length activityTimeConstant, and currentWindow discovery.CurrentRateWindow.
	window, currentWindow rateWindow
	// These sums have decayed up to decayTime.
	sentBytes, receivedBytes, backloggedBytes, backlogSeconds float64
	decayTime                                                 machine.Time
}

func (a *userActivity) decaySums(now machine.Time) {
	factor := math.Exp(-max(now.Sub(a.decayTime), 0).Seconds() / activityTimeConstant.Seconds())
	a.sentBytes, a.receivedBytes, a.backloggedBytes, a.backlogSeconds = factor*a.sentBytes, factor*a.receivedBytes, factor*a.backloggedBytes, factor*a.backlogSeconds
	a.decayTime = max(a.decayTime, now)
}

func (a *userActivity) addTraffic(now machine.Time, sample trafficSample, isBacklogged bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.decaySums(now)
	a.window.addSample(now, activityTimeConstant, sample)
	a.currentWindow.addSample(now, discovery.CurrentRateWindow, sample)
	a.totalBytes += sample.sentBytes + sample.receivedBytes
	a.sentBytes += float64(sample.sentBytes)
	a.receivedBytes += float64(sample.receivedBytes)
	if isBacklogged {
		a.backloggedBytes += float64(sample.sentBytes)
		a.backlogSeconds += now.Sub(sample.startTime).Seconds()
	}
}

// getRecentBytes returns the traffic of about the last activityTimeConstant, in both directions together.
func (a *userActivity) getRecentBytes(now machine.Time) float64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.decaySums(now)
	return a.sentBytes + a.receivedBytes
}

func (a *userActivity) addError(now machine.Time, reason wire.Reason) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if index := slices.IndexFunc(a.errors, func(counter errorCounter) bool { return counter.reason == reason }); index >= 0 {
		a.errors[index] = errorCounter{reason, a.errors[index].count + 1, now}
	} else {
		a.errors = append(a.errors, errorCounter{reason, 1, now})
	}
}

func (a *userActivity) buildReport(now machine.Time) discovery.UserReport {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.decaySums(now)
	report := discovery.UserReport{TotalBytes: a.totalBytes, Diagnosis: a.waits.getDiagnosis(now)}
	report.DownloadRate, report.UploadRate = a.window.getRates(now, activityTimeConstant)
	report.CurrentDownloadRate, report.CurrentUploadRate = a.currentWindow.getRates(now, discovery.CurrentRateWindow)
	if a.backlogSeconds >= minBacklogSeconds {
		report.BackloggedRate = max(wire.Rate(a.backloggedBytes/a.backlogSeconds), 1)
	}
	for _, counter := range a.errors {
		report.Errors = append(report.Errors, discovery.UserError{Reason: counter.reason.String(), Count: counter.count, LastTime: time.Unix(0, int64(counter.lastTime))})
	}
	return report
}

// recordTraffic moves the session's samples to its user.
func (s *session) recordTraffic(now machine.Time) {
	if s.user != nil && s.traffic.receivedBytes > 0 {
		s.user.activeAt.Store(int64(now))
	}
	if s.user != nil && s.traffic.sentBytes+s.traffic.receivedBytes > 0 {
		s.user.activity.addTraffic(now, s.traffic, s.traffic.startTime != 0 && s.GetBacklogDuration(now) > backlogDelay)
	}
	if s.traffic = (trafficSample{startTime: now}); s.user != nil {
		s.sampleWait(now)
		s.user.activity.sessions.recordReception(s.ID, s.GetLastReceiveTime(), s.placement.isPrimary && !s.placement.user.Preference.IsStrict)
	}
}

// recordError counts the failure of a flow. It ignores wire.ReasonNone.
func (s *session) recordError(now machine.Time, reason wire.Reason) {
	if s.user != nil && reason != wire.ReasonNone {
		s.user.activity.addError(now, reason)
	}
}

// ListUsers describes the users who have a session or have just had one. It is safe for concurrent use.
func (g *Gateway) ListUsers(now machine.Time) []discovery.UserReport {
	g.users.mutex.Lock()
	defer g.users.mutex.Unlock()
	reports := make([]discovery.UserReport, 0, len(g.users.users))
	for id, user := range g.users.users {
		report := user.activity.buildReport(now)
		report.User, report.Gateway, report.FlowCount = id, g.config.ID, int(user.flowCount.Load())
		report.SessionCount, report.HasMainSession = user.activity.sessions.countConcurrent(now, func(id wire.SessionID) bool {
			return slices.ContainsFunc(user.sessions, func(open *session) bool { return open.ID == id })
		})
		reports = append(reports, report)
	}
	return reports
}

// ListRelays describes the registered relays.
func (g *Gateway) ListRelays(now machine.Time) []discovery.RelayReport {
	return g.registry.ListRelays(now)
}
