package gateway

import (
	"math/rand/v2"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func TestSurgeOfUsersIsPacedWithFewRetries(t *testing.T) {
	const capacityMbit, residentCount, surgeCount, step = 100, 300, 3000, 10 * time.Millisecond
	for seed := range uint64(10) {
		var admission sessionAdmission
		random, start := rand.New(rand.NewPCG(seed, 0)), machine.Time(time.Hour)
		var attemptTimes [surgeCount]machine.Time
		for index := range attemptTimes {
			attemptTimes[index] = start.Add(time.Duration(random.Int64N(int64(2 * time.Second))))
		}
		admittedCount, attemptCount := 0, 0
		for elapsed := time.Duration(0); elapsed < 25*time.Second; elapsed += step {
			now := start.Add(elapsed)
			if elapsed%(50*step) == 0 {
				admission.update(now, capacityMbit*wire.Mbit, residentCount+admittedCount)
			}
			for index, attemptAt := range attemptTimes {
				if now < attemptAt {
					continue
				}
				attemptCount++
				if delay := admission.admitArrival(now); delay > 0 {
					attemptTimes[index] = now.Add(delay + time.Duration(random.Int64N(int64(300*time.Millisecond))))
				} else {
					attemptTimes[index] = machine.Never
					admittedCount++
				}
			}
			if limit := capacityMbit*(uncrowdedUsersPerMbit+arrivalsPerMbit*(elapsed+arrivalBurst).Seconds()) - residentCount; float64(admittedCount) > limit {
				t.Fatalf("seed %d: %d users were admitted after %v, expected at most %.0f", seed, admittedCount, elapsed, limit)
			}
		}
		if admittedCount < surgeCount || attemptCount > 2.2*surgeCount {
			t.Errorf("seed %d: %d of %d users were admitted in %d attempts, expected all in at most 2.2 each", seed, admittedCount, surgeCount, attemptCount)
		}
	}
}

func TestFullCellAdmitsOnlyItsOwnUsers(t *testing.T) {
	table, now := userTable{users: map[wire.UserID]*user{}}, machine.Time(time.Hour)
	if delay := table.admitUser(now, 1, 0); delay != 0 {
		t.Fatalf("an empty cell returned a retry time of %v", delay)
	}
	table.admission.update(now, 100*wire.Mbit, 100*maxUsersPerMbit)
	for range 100_000 {
		if delay := table.admitUser(now, 2, 0); delay < minRetryDelay || delay > maxRetryDelay {
			t.Fatalf("a new user's retry time is %v, expected %v to %v", delay, minRetryDelay, maxRetryDelay)
		}
	}
	if table.admitUser(now.Add(flowTimeout-1), 1, 0) != 0 || table.admitUser(now.Add(flowTimeout), 1, 0) == 0 {
		t.Error("an admission did not last for exactly flowTimeout")
	}
}
