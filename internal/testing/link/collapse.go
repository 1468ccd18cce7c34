package link

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// A user is active while it has moved more than activeUserBytes in the last
	// activityBucketCount intervals of activityInterval.
	activeUserBytes     = 2000
	activityBucketCount = 10
	activityInterval    = time.Second / activityBucketCount
	collapseHoldTime    = 5 * time.Second
)

// CollapseConfig makes a relay's link slow down while it has too many active users.
type CollapseConfig struct {
	// UserCount is the largest number of active users without a collapse. Zero disables collapse.
	UserCount int
	// RateFactor multiplies the rates during a collapse.
	RateFactor float64
}

// collapseDetector counts the attachments that a relay has forwarded for in a sliding second.
type collapseDetector struct {
	userLimit    int
	bytesByUser  map[wire.AttachmentID][activityBucketCount]uint32
	bucketIndex  int
	rotationTime machine.Time
	recoveryTime machine.Time
}

func (d *collapseDetector) recordDatagram(datagram []byte, size int) {
	if route, err := wire.ParseRoute(datagram); err == nil {
		buckets := d.bytesByUser[route.Attachment]
		buckets[d.bucketIndex] += uint32(size)
		d.bytesByUser[route.Attachment] = buckets
	}
}

// rotateBuckets starts the next interval and reports whether the link is collapsed.
func (d *collapseDetector) rotateBuckets(now machine.Time) bool {
	d.bucketIndex, d.rotationTime = (d.bucketIndex+1)%activityBucketCount, now.Add(activityInterval)
	activeCount := 0
	for attachment, buckets := range d.bytesByUser {
		var totalBytes uint32
		for _, byteCount := range buckets {
			totalBytes += byteCount
		}
		if totalBytes > activeUserBytes {
			activeCount++
		}
		if totalBytes == 0 {
			delete(d.bytesByUser, attachment)
			continue
		}
		buckets[d.bucketIndex] = 0
		d.bytesByUser[attachment] = buckets
	}
	if activeCount > d.userLimit {
		d.recoveryTime = now.Add(collapseHoldTime)
	}
	return now < d.recoveryTime
}
