package machine

import "time"

// RateLimit holds the parameters of a TokenBucket.
type RateLimit struct {
	// PerSecond is the refill rate in tokens per second. It must be positive.
	PerSecond float64
	// Burst is the capacity in tokens.
	Burst float64
}

func (l RateLimit) getRefillDuration(tokens float64) time.Duration {
	return time.Duration(tokens / l.PerSecond * float64(time.Second))
}

// TokenBucket is a rate limiter in machine time. It occupies one word and takes
// no lock, so sessions and attachments can embed several. The zero value is full.
type TokenBucket struct {
	fullAt Time
}

// GetAvailableTime returns the earliest time at which Take grants tokens.
func (b *TokenBucket) GetAvailableTime(limit RateLimit, tokens float64) Time {
	return b.fullAt.Add(limit.getRefillDuration(tokens - limit.Burst))
}

// Take removes tokens if that many are available, and reports whether they were.
func (b *TokenBucket) Take(now Time, limit RateLimit, tokens float64) bool {
	if now < b.GetAvailableTime(limit, tokens) {
		return false
	}
	b.fullAt = max(b.fullAt, now).Add(limit.getRefillDuration(tokens))
	return true
}

// Add adds tokens, up to limit.Burst.
func (b *TokenBucket) Add(limit RateLimit, tokens float64) {
	b.fullAt = max(b.fullAt.Add(-limit.getRefillDuration(tokens)), 0)
}

// ClampDeficit leaves the bucket at most empty under limit. Call it if limit.PerSecond may have risen:
// the deficit is stored as a duration, which a higher rate turns into more than limit.Burst tokens.
func (b *TokenBucket) ClampDeficit(now Time, limit RateLimit) {
	b.fullAt = min(b.fullAt, now.Add(limit.getRefillDuration(limit.Burst)))
}
