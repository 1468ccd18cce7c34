package link

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/prefetch"
)

// A calendar has bucketCount buckets of bucketWidth nanoseconds, which it reuses cyclically.
const bucketWidth, bucketCount = 1 << 20, 1024

// calendarEntry is stale unless deadline is still that of host.
type calendarEntry struct {
	deadline machine.Time
	host     *Host
}

// calendar is a timer queue of hosts. Only the deadlines before horizon are in a heap,
// because each move in a heap writes to a host, which is rarely in the cache.
type calendar struct {
	heap machine.TimerQueue[*Host]
	// horizon, unless machine.Never, and nextBucketTime are multiples of bucketWidth. No bucket has a deadline before nextBucketTime.
	horizon, nextBucketTime machine.Time
	buckets                 [bucketCount][]calendarEntry
	entryCount              int
	// spareBuckets holds the storage of buckets that have become empty.
	spareBuckets [][]calendarEntry
	// dueHosts is scratch space of openBucket.
	dueHosts []*Host
}

func (c *calendar) getBucket(deadline machine.Time) *[]calendarEntry {
	return &c.buckets[uint64(deadline)/bucketWidth%bucketCount]
}

// getNextDeadline returns a lower bound of the earliest deadline.
func (c *calendar) getNextDeadline() machine.Time {
	if c.entryCount == 0 {
		return c.heap.GetNextDeadline()
	}
	return min(c.heap.GetNextDeadline(), c.nextBucketTime)
}

// setDeadline replaces the deadline of host. machine.Never cancels it.
func (c *calendar) setDeadline(host *Host, deadline machine.Time) {
	if deadline == host.deadline {
		return
	}
	if host.deadline = deadline; deadline < c.horizon {
		c.heap.Schedule(&host.timer, deadline)
		return
	}
	if c.heap.Cancel(&host.timer); deadline >= machine.Never {
		return
	}
	if c.entryCount++; c.entryCount == 1 || deadline < c.nextBucketTime {
		c.nextBucketTime = deadline &^ (bucketWidth - 1)
	}
	bucket := c.getBucket(deadline)
	if lastIndex := len(c.spareBuckets) - 1; *bucket == nil && lastIndex >= 0 {
		*bucket, c.spareBuckets = c.spareBuckets[lastIndex], c.spareBuckets[:lastIndex]
	}
	*bucket = append(*bucket, calendarEntry{deadline, host})
}

// popExpired removes and returns the host with the earliest deadline up to now, or nil.
func (c *calendar) popExpired(now machine.Time) *Host {
	for c.entryCount > 0 && c.nextBucketTime <= now {
		c.openBucket()
	}
	host, found := c.heap.PopExpired(now)
	if found {
		host.deadline = machine.Never
	}
	return host
}

// openBucket moves the deadlines of the bucket at nextBucketTime to the heap, and prefetches their hosts.
func (c *calendar) openBucket() {
	bucket := c.getBucket(c.nextBucketTime)
	entries := *bucket
	c.horizon, c.dueHosts, *bucket = c.nextBucketTime+bucketWidth, c.dueHosts[:0], entries[:0]
	for _, entry := range entries {
		if entry.deadline < c.horizon {
			prefetch.LoadValue(&entry.host.deadline)
		}
	}
	for _, entry := range entries {
		if entry.deadline >= c.horizon {
			*bucket = append(*bucket, entry)
		} else if entry.deadline == entry.host.deadline {
			prefetch.LoadValue(entry.host)
			c.dueHosts = append(c.dueHosts, entry.host)
		}
	}
	clear(entries[len(*bucket):])
	c.entryCount -= len(entries) - len(*bucket)
	if len(*bucket) == 0 {
		*bucket, c.spareBuckets = nil, append(c.spareBuckets, *bucket)
	}
	for _, host := range c.dueHosts {
		c.heap.Schedule(&host.timer, host.deadline)
		host.prefetchDue(c.horizon)
	}
	for _, host := range c.dueHosts {
		host.prefetchIndirect(c.horizon)
	}
	for c.nextBucketTime = c.horizon; c.entryCount > 0 && len(*c.getBucket(c.nextBucketTime)) == 0; {
		c.nextBucketTime += bucketWidth
	}
}
