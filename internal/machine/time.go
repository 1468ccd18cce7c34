package machine

import (
	"math"
	"time"
)

// Time is a monotonic timestamp in nanoseconds. It approximates Unix time, so
// the zero value lies in the distant past. Different hosts' values are not comparable.
type Time int64

// Never is the deadline of a machine without a pending timer. Adding a
// duration of up to a century to it does not overflow.
const Never Time = math.MaxInt64 / 2

// Add returns t+duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns t-earlier.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }
