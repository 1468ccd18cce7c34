package gateway

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const rateBucketCount = 6

// rateWindow holds a user's recent traffic. All calls on one window must pass the same length.
type rateWindow struct {
	// buckets starts with the incomplete one that contains lastTime.
	buckets  [rateBucketCount + 1]struct{ sentBytes, receivedBytes uint64 }
	lastTime machine.Time
}

func (w *rateWindow) shiftBuckets(now, bucketDuration machine.Time) {
	now = max(now, w.lastTime)
	count := min(now/bucketDuration-w.lastTime/bucketDuration, machine.Time(len(w.buckets)))
	copy(w.buckets[count:], w.buckets[:])
	clear(w.buckets[:count])
	w.lastTime = now
}

func (w *rateWindow) addSample(now machine.Time, length time.Duration, sample trafficSample) {
	w.shiftBuckets(now-1, machine.Time(length/rateBucketCount)) // The traffic precedes now.
	w.buckets[0].sentBytes += sample.sentBytes
	w.buckets[0].receivedBytes += sample.receivedBytes
}

func (w *rateWindow) getRates(now machine.Time, length time.Duration) (sentRate, receivedRate wire.Rate) {
	bucketDuration := machine.Time(length / rateBucketCount)
	w.shiftBuckets(now, bucketDuration)
	var sentBytes, receivedBytes float64
	for index, bucket := range w.buckets {
		// Only a part of the oldest bucket is within the window.
		weight := min(float64(len(w.buckets)-index)-float64(w.lastTime%bucketDuration)/float64(bucketDuration), 1)
		sentBytes += weight * float64(bucket.sentBytes)
		receivedBytes += weight * float64(bucket.receivedBytes)
	}
	return wire.Rate(sentBytes / length.Seconds()), wire.Rate(receivedBytes / length.Seconds())
}
