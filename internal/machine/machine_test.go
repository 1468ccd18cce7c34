package machine

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTimerQueueMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var queue TimerQueue[int]
	timers, deadlines := make([]Timer[int], 100), slices.Repeat([]Time{Never}, 100)
	for range 50_000 {
		index, deadline := random.IntN(len(timers)), Time(random.IntN(1000))
		timers[index].Owner = index
		switch random.IntN(4) {
		case 0:
			queue.Schedule(&timers[index], deadline)
			deadlines[index] = deadline
		case 1:
			queue.ScheduleEarlier(&timers[index], deadline)
			deadlines[index] = min(deadlines[index], deadline)
		case 2:
			queue.Cancel(&timers[index])
			deadlines[index] = Never
		default:
			earliest := slices.Min(deadlines)
			owner, found := queue.PopExpired(deadline)
			if found != (earliest <= deadline) || found && deadlines[owner] != earliest {
				t.Fatalf("PopExpired(%d) = %d, %t with earliest deadline %d", deadline, owner, found, earliest)
			}
			if found {
				deadlines[owner] = Never
			}
		}
		if actual, expected := queue.GetNextDeadline(), slices.Min(deadlines); actual != expected {
			t.Fatalf("next deadline is %d, expected %d", actual, expected)
		}
	}
}

func TestTokenBucketGrantsBurstPlusRate(t *testing.T) {
	var bucket TokenBucket
	grantedCount, start := 0, Time(time.Hour)
	for now := start; now <= start.Add(10*time.Second); now = now.Add(time.Millisecond) {
		if bucket.Take(now, RateLimit{PerSecond: 4, Burst: 7}, 1) {
			grantedCount++
		}
	}
	if grantedCount != 47 {
		t.Fatalf("granted %d tokens in 10 s, expected 47", grantedCount)
	}
}

func TestTokenBucketAddsUpToItsBurst(t *testing.T) {
	var bucket TokenBucket
	now, limit := Time(time.Hour), RateLimit{PerSecond: 1, Burst: 8}
	bucket.Take(now, limit, 8)
	for _, test := range []struct{ addedTokens, expectedTokens float64 }{{3, 3}, {100, 8}} {
		if bucket.Add(limit, test.addedTokens); !bucket.Take(now, limit, test.expectedTokens) || bucket.Take(now, limit, 1) {
			t.Errorf("after adding %v tokens the bucket does not hold exactly %v", test.addedTokens, test.expectedTokens)
		}
	}
}

func TestClampedTokenBucketRefillsAtTheNewRate(t *testing.T) {
	var bucket TokenBucket
	now, raisedLimit := Time(time.Hour), RateLimit{PerSecond: 8, Burst: 16}
	bucket.Take(now, RateLimit{PerSecond: 1, Burst: 16}, 16)
	bucket.ClampDeficit(now, raisedLimit)
	if delay := bucket.GetAvailableTime(raisedLimit, 1).Sub(now); delay != time.Second/8 {
		t.Fatalf("the next token is available after %v, expected 125ms", delay)
	}
}
