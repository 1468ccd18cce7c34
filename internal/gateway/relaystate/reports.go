package relaystate

import (
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

type userReport[T any] struct {
	value T
	user  wire.UserID
	time  machine.Time
}

// userReports holds each user's latest report, oldest first. That bounds every user's influence.
type userReports[T any] []userReport[T]

// add replaces user's report, and keeps the latest maxCount reports.
func (r *userReports[T]) add(now machine.Time, user wire.UserID, value T, maxCount int) {
	others := slices.DeleteFunc(*r, func(report userReport[T]) bool { return report.user == user })
	*r = append(slices.Delete(others, 0, max(len(others)+1-maxCount, 0)), userReport[T]{value, user, now})
}

func (r *userReports[T]) hasUser(user wire.UserID) bool {
	return slices.ContainsFunc(*r, func(report userReport[T]) bool { return report.user == user })
}

// getSince returns the reports from start on.
func (r *userReports[T]) getSince(start machine.Time) userReports[T] {
	recent := *r
	for len(recent) > 0 && recent[0].time < start {
		recent = recent[1:]
	}
	return recent
}

// removeExpired removes the reports older than lifetime, and reports whether there were any.
func (r *userReports[T]) removeExpired(now machine.Time, lifetime time.Duration) bool {
	expiredCount := len(*r) - len(r.getSince(now.Add(-lifetime)))
	*r = slices.Delete(*r, 0, expiredCount)
	return expiredCount > 0
}
