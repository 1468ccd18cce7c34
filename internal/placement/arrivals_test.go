package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func TestSurgeOfUsersIsPacedWithFewRetries(t *testing.T) {
	const capacityMbit, residentCount, surgeCount, step = 100, 300, 3000, 10 * time.Millisecond
	for seed := range uint64(10) {
		var admission ArrivalPacer
		random, start := rand.New(rand.NewPCG(seed, 0)), machine.Time(time.Hour)
		var attemptTimes [surgeCount]machine.Time
		for index := range attemptTimes {
			attemptTimes[index] = start.Add(time.Duration(random.Int64N(int64(2 * time.Second))))
		}
		admittedCount, attemptCount := 0, 0
		for elapsed := time.Duration(0); elapsed < 25*time.Second; elapsed += step {
			now := start.Add(elapsed)
			if elapsed%(50*step) == 0 {
				admission.Update(now, capacityMbit*wire.Mbit, residentCount+admittedCount, 1)
			}
			for index, attemptAt := range attemptTimes {
				if now < attemptAt {
					continue
				}
				attemptCount++
				if delay := admission.AdmitArrival(now); delay > 0 {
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

// scheduleSurge returns the sorted start times of surgeCount users who ask replicas at random within one second from start.
func scheduleSurge(random *rand.Rand, replicas []ArrivalPacer, start machine.Time, capacity wire.Rate, residentCount, surgeCount int) (startTimes []machine.Time) {
	for index := range surgeCount {
		now, replica := start.Add(time.Second*time.Duration(index)/time.Duration(surgeCount)), &replicas[random.IntN(len(replicas))]
		replica.Update(now, capacity, residentCount, len(replicas))
		startTimes = append(startTimes, now.Add(replica.ScheduleArrival(now, random)))
	}
	slices.Sort(startTimes)
	return startTimes
}

func TestGatewayAdmitsTheUsersThatReplicasHaveScheduled(t *testing.T) {
	const capacity, residentCount, surgeCount = 100 * wire.Mbit, 300, 3000
	for seed := range uint64(20) {
		random, start := rand.New(rand.NewPCG(seed, 0)), machine.Time(time.Hour)
		replicas := make([]ArrivalPacer, 1+seed%4)
		startTimes := scheduleSurge(random, replicas, start, capacity, residentCount, surgeCount)
		var gateway ArrivalPacer
		gateway.Update(start, capacity, residentCount, 1)
		gateway.RecordDirectoryDelay(start, replicas[0].GetQueueDelay(start))
		if count := gateway.CountWaitingUsers(start); count < surgeCount*2/3 || count > surgeCount {
			t.Errorf("seed %d: the gateway counts %d waiting users, expected most of %d", seed, count, surgeCount)
		}
		refusedCount := 0
		for _, now := range startTimes {
			if gateway.AdmitArrival(now) > 0 {
				refusedCount++
			}
		}
		if duration := startTimes[surgeCount-1].Sub(start); refusedCount > surgeCount/20 || duration > 22*time.Second {
			t.Errorf("seed %d: the gateway refused %d of %d users, and the last started after %v, expected at most 5%% and 22 s", seed, refusedCount, surgeCount, duration)
		}
	}
}

func TestUncrowdedCellDelaysNoUser(t *testing.T) {
	start := machine.Time(time.Hour)
	if last := scheduleSurge(rand.New(rand.NewPCG(1, 0)), make([]ArrivalPacer, 3), start, 100*wire.Mbit, 100, 400)[399]; last.Sub(start) > time.Second {
		t.Errorf("the last user starts after %v, expected at its lookup", last.Sub(start))
	}
}

func TestUsersBeyondTheLongestDelayAreSpread(t *testing.T) {
	const surgeCount = 100_000
	start := machine.Time(time.Hour)
	startTimes := scheduleSurge(rand.New(rand.NewPCG(1, 0)), make([]ArrivalPacer, 1), start, 100*wire.Mbit, 0, surgeCount)
	if duration := startTimes[surgeCount-1].Sub(start); duration > MaxArrivalDelay+time.Second {
		t.Errorf("the last user starts after %v, expected at most %v after its lookup", duration, MaxArrivalDelay)
	}
	for index := range surgeCount * 9 / 10 {
		if span := startTimes[index+surgeCount/10].Sub(startTimes[index]); span < 2*time.Second {
			t.Fatalf("a tenth of the users start within %v", span)
		}
	}
}
