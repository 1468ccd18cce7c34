package gateway

import (
	"math"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// Young flows pass older ones in the scheduler, so a saturated cell must limit their share. See docs/overload.md.
const (
	// Young flows get minYoungShare of the data while a waiting response gets less than targetResponseRate, and more above that.
	minYoungShare      = 0.42
	targetResponseRate = 1 * wire.Mbit
	// Beyond maxShortPressure, short messages themselves exceed the capacity.
	maxShortPressure = 1.5
	// A user's recent bytes and opens rank it from 0 at lightestUsage of the mean to 1 at heaviestUsage.
	lightestUsage, heaviestUsage = 0.25, 32
	// rankedBurstShare is the part of the bucket that must be full for a user of rank 1.
	rankedBurstShare = 0.75
	// nominalFlowBytes stands for the unknown size of a new flow.
	nominalFlowBytes = 64 << 10
	// smallFlowBytes is the traffic that each recent flow of an idle user may add.
	smallFlowBytes = 4 << 10
	// While the load is below minSessionRate per backlogged session, one with maxUnfinishedCount unfinished flows gets no more.
	minSessionRate     = 400 * wire.Kbit
	maxUnfinishedCount = 4
	// maxLockout is the time after which a user has an isolated open, however heavy it is and however often it retries.
	maxLockout       = 10 * time.Second
	minRetryInterval = 500 * time.Millisecond
	// burstDuration covers the opens of one page. Only the first of them may use the last token of isolatedOpenLimit.
	burstDuration = 250 * time.Millisecond
	minOpenRate   = 1
	minOpenBurst  = 16
)

var (
	// An open within isolatedOpenLimit is admitted beyond the cell's limit. Refused opens use it up too, so retries gain nothing.
	isolatedOpenLimit = machine.RateLimit{PerSecond: 0.5, Burst: 3}
	// idleOpenLimit replaces it for a user with less than nominalFlowBytes of recent traffic, whose flows have proved small.
	idleOpenLimit = machine.RateLimit{PerSecond: 2, Burst: 3}
)

// openAccount is one user's record of opens. The mutex of the overloadController guards it.
type openAccount struct {
	isolatedOpens machine.TokenBucket
	// openCount is a decaying count of the admitted opens, as of the last one at admittedAt.
	openCount  float64
	admittedAt machine.Time
	// refusedAt is the first of the refusals within one maxLockout.
	refusedAt machine.Time
	// burstEnd is burstDuration after the last open that was outside the cell's limit and began a burst.
	burstEnd machine.Time
}

func (a *openAccount) getOpenCount(now machine.Time) float64 {
	return a.openCount * math.Exp(-max(now.Sub(a.admittedAt), 0).Seconds()/activityTimeConstant.Seconds())
}

func (a *openAccount) isLockedOut(now machine.Time) bool { return now.Sub(a.admittedAt) >= maxLockout }

// isRetrying reports whether the user has waited for an admission for longer than the opens of one page take.
func (a *openAccount) isRetrying(now machine.Time) bool {
	return now.Sub(a.refusedAt) > minRetryInterval && now.Sub(a.refusedAt) < maxLockout
}

func (a *openAccount) recordRefusal(now machine.Time) {
	if now.Sub(a.refusedAt) >= maxLockout {
		a.refusedAt = now
	}
}

// openAttempt describes the user of a new flow.
type openAttempt struct {
	account *openAccount
	// userBytes is the user's recent traffic, and unfinishedCount the number of the session's flows with undelivered bytes.
	userBytes       float64
	unfinishedCount int
}

// flowAdmission limits the rate of new flows, and gives it to the users who have had least.
type flowAdmission struct {
	limit  machine.RateLimit
	bucket machine.TokenBucket
	// isBelowMinRate compares the load per backlogged session with minSessionRate.
	isBelowMinRate bool
	// meanUserBytes is the recent data of a mean user.
	meanUserBytes float64
	// isolatedCredit accumulates the fraction of isolated opens that short messages leave room for.
	isolatedCredit float64

	// The rates average over about 4 s, and the other means over about 1 s.
	admittedRate, dataRate, youngRate          float64
	responseCount, responseRate, shortPressure float64
	// attemptRate includes refused opens. meanAttemptRate and meanDataRate average over about 16 s.
	attemptRate, meanAttemptRate, meanDataRate float64
	// These count the opens since the last update, whose demand was previous.
	admittedCount, attemptCount int
	previous                    cellDemand
}

// update derives the limit from the bytes that the admitted flows have sent. saturatedCount sessions are a pressure of 1.
func (a *flowAdmission) update(demand cellDemand, saturatedCount, pressure float64, userCount int) {
	const perSecond = float64(time.Second / relaystate.UpdateInterval)
	a.admittedRate += (float64(a.admittedCount)*perSecond - a.admittedRate) / 16
	a.dataRate += (float64(demand.dataBytes-a.previous.dataBytes)*perSecond - a.dataRate) / 16
	a.youngRate += (float64(demand.youngBytes-a.previous.youngBytes)*perSecond - a.youngRate) / 16
	a.responseCount += (float64(demand.responseCount) - a.responseCount) / 4
	a.responseRate += (float64(demand.responseRate) - a.responseRate) / 4
	a.shortPressure += (float64(demand.shortCount)/saturatedCount - a.shortPressure) / 4
	a.attemptRate += (float64(a.attemptCount)*perSecond - a.attemptRate) / 4
	a.meanAttemptRate += (a.attemptRate - a.meanAttemptRate) / 64
	a.meanDataRate += (a.dataRate - a.meanDataRate) / 64
	a.admittedCount, a.attemptCount, a.previous = 0, 0, demand

	// One imaginary response at ampleSessionRate keeps a few slow users from causing refusals.
	service := (a.responseRate + float64(ampleSessionRate)) / (a.responseCount + 1) / float64(targetResponseRate)
	youngShare := minYoungShare * max(service*service, 1/max(min(pressure, 1), minPressure))
	if a.attemptRate < a.meanAttemptRate/2 || a.dataRate > 2*a.meanDataRate {
		youngShare = max(youngShare, 1) // The surge has ended or the relays have returned, and the backlog drains without refusals.
	}
	rate := max(a.admittedRate*youngShare*(a.dataRate+1)/(a.youngRate+1)/a.getShortExcess(), minOpenRate)
	a.limit = machine.RateLimit{PerSecond: rate, Burst: 2*rate + minOpenBurst}
	a.meanUserBytes = a.dataRate * activityTimeConstant.Seconds() / float64(max(userCount, 1))
}

// getShortExcess returns the factor by which the backlog of short messages exceeds its limit, and at least 1.
func (a *flowAdmission) getShortExcess() float64 { return max(a.shortPressure/maxShortPressure, 1) }

// takeOpen reports whether a saturated cell admits a flow. The heavier the user, the fuller the bucket must be,
// so its level settles where exactly the lightest users fit.
func (a *flowAdmission) takeOpen(now machine.Time, open openAttempt) bool {
	if a.isBelowMinRate && open.unfinishedCount >= maxUnfinishedCount && !open.account.isLockedOut(now) {
		return false
	}
	usage := (open.userBytes + open.account.getOpenCount(now)*nominalFlowBytes) / max(a.meanUserBytes, 1)
	rank := math.Log(min(max(usage, lightestUsage), heaviestUsage)/lightestUsage) / math.Log(heaviestUsage/lightestUsage)
	a.bucket.ClampDeficit(now, a.limit)
	if now < a.bucket.GetAvailableTime(a.limit, 1+rank*rankedBurstShare*a.limit.Burst) && !a.takeIsolatedOpen(now, open) {
		return false
	}
	a.bucket.Take(now, a.limit, 1)
	return true
}

// takeIsolatedOpen admits a message or a single request of any user, unless short messages alone overload the cell.
func (a *flowAdmission) takeIsolatedOpen(now machine.Time, open openAttempt) bool {
	account, limit, isIdle := open.account, isolatedOpenLimit, open.userBytes < nominalFlowBytes+smallFlowBytes*open.account.getOpenCount(now)
	if isIdle {
		limit = idleOpenLimit
	}
	if now >= account.burstEnd {
		account.burstEnd = now.Add(burstDuration)
	} else if now < account.isolatedOpens.GetAvailableTime(limit, 2) {
		return false
	}
	if now < account.isolatedOpens.GetAvailableTime(limit, 1) && !account.isLockedOut(now) {
		account.isolatedOpens.Add(limit, -1)
		account.isolatedOpens.ClampDeficit(now, limit)
		return false
	}
	// An idle user's retry is probably a messenger's, which costs almost nothing.
	if !isIdle || !account.isRetrying(now) {
		if a.isolatedCredit += math.Pow(a.getShortExcess(), -2); a.isolatedCredit < 1 {
			return false
		}
		a.isolatedCredit--
	}
	account.isolatedOpens.Take(now, limit, 1)
	return true
}

func (a *flowAdmission) recordOpen(now machine.Time, account *openAccount) {
	account.openCount, account.admittedAt = account.getOpenCount(now)+1, max(account.admittedAt, now)
	a.admittedCount++
}
