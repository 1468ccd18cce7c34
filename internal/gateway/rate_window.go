package gateway

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	rateBucketCount    = 6
	rateBucketDuration = machine.Time(activityTimeConstant / rateBucketCount)
)

// rateWindow holds a user's traffic of the last activityTimeConstant.
type rateWindow struct {
	// buckets starts with the incomplete one that contains lastTime.
	buckets  [rateBucketCount + 1]struct{ sentBytes, receivedBytes uint64 }
	lastTime machine.Time
}

func (w *rateWindow) shiftBuckets(now machine.Time) {
	now = max(now, w.lastTime)
	count := min(now/rateBucketDuration-w.lastTime/rateBucketDuration, machine.Time(len(w.buckets)))
	copy(w.buckets[count:], w.buckets[:])
	clear(w.buckets[:count])
	w.lastTime = now
}

func (w *rateWindow) addSample(now machine.Time, sample trafficSample) {
	w.shiftBuckets(now - 1) // The traffic precedes now.
	w.buckets[0].sentBytes += sample.sentBytes
	w.buckets[0].receivedBytes += sample.receivedBytes
}

func (w *rateWindow) getRates(now machine.Time) (sentRate, receivedRate wire.Rate) {
	w.shiftBuckets(now)
	var sentBytes, receivedBytes float64
	for index, bucket := range w.buckets {
		// Only a part of the oldest bucket is within the window.
		weight := min(float64(len(w.buckets)-index)-float64(w.lastTime%rateBucketDuration)/float64(rateBucketDuration), 1)
		sentBytes += weight * float64(bucket.sentBytes)
		receivedBytes += weight * float64(bucket.receivedBytes)
	}
	return wire.Rate(sentBytes / activityTimeConstant.Seconds()), wire.Rate(receivedBytes / activityTimeConstant.Seconds())
}
