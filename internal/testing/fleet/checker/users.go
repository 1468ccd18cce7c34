package checker

import (
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/scenario"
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
