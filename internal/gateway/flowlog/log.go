// Package flowlog records which user connected to which address, for operators who must answer abuse reports.
package flowlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"lirra.example/lirra/internal/lru"
	"lirra.example/lirra/internal/wire"
)

const (
	writeInterval = time.Second
	// maxPendingCount bounds the records that wait for the disk.
	maxPendingCount        = 1 << 17
	maxRecentDatagramCount = 1 << 15
)

// Record describes one connection attempt, or the first datagram of a UDP flow to a destination in a minute.
type Record struct {
	Time        time.Time      `json:"time"`
	User        wire.UserID    `json:"user,string"`
	Network     string         `json:"network"`
	Destination netip.AddrPort `json:"destination"`
	// Source is the zero value if the kernel chooses it. The log then adds the address of the route, if there is one.
	Source netip.Addr `json:"source,omitzero"`
	// LostUntil, unless zero, means that the record describes no connection, and that the log lacks those from Time to then.
	LostUntil time.Time `json:"lost_until,omitzero"`
	// IsUncertain means that the log was not written in that period, which lost nothing if the gateway was stopped.
	IsUncertain bool `json:"uncertain,omitempty"`
}

func (r Record) overlaps(start, end time.Time) bool {
	return !cmp.Or(r.LostUntil, r.Time).Before(start) && !r.Time.After(end)
}

// Log appends records to segment files, and deletes the oldest at the retention or the size limit. It is safe for concurrent use.
type Log struct {
	directory    string
	maxBytes     int64
	getRetention func() time.Duration
	unwritten    unwrittenFile
	startTime    time.Time

	mutex           sync.Mutex
	pending         []Record
	recentDatagrams *lru.Cache[Record, struct{}]
	droppedCount    int
	lastError       error
	// evictedStart is the start of the newest segment within the retention that maxBytes has removed, or zero.
	evictedStart time.Time
}

// New returns the log in directory. While getRetention returns zero, it records and keeps nothing.
func New(directory string, maxBytes int64, getRetention func() time.Duration) *Log {
	log := &Log{directory: directory, maxBytes: maxBytes, getRetention: getRetention, recentDatagrams: lru.New[Record, struct{}](maxRecentDatagramCount)}
	log.unwritten, log.startTime = newUnwrittenFile(directory), time.Now()
	return log
}

// Add queues record with the current time. It never waits for the disk. A nil Log discards it.
func (l *Log) Add(record Record) {
	if l == nil || l.getRetention() == 0 {
		return
	}
	record.Time = time.Now().UTC()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queueRecord(record)
}

// queueRecord replaces the records beyond maxPendingCount with one that marks their loss. The caller holds the mutex.
func (l *Log) queueRecord(record Record) {
	if len(l.pending) < maxPendingCount {
		l.pending = append(l.pending, record)
		return
	}
	if len(l.pending) == maxPendingCount {
		l.pending = append(l.pending, Record{Time: record.Time})
	}
	if record.LostUntil.IsZero() {
		l.droppedCount++
	}
	l.pending[maxPendingCount].LostUntil = cmp.Or(record.LostUntil, record.Time)
}

// AddDatagram is Add, unless it has added an equal record within the current minute.
func (l *Log) AddDatagram(record Record) {
	if l == nil || l.getRetention() == 0 {
		return
	}
	record.Time = time.Now().Truncate(time.Minute)
	l.mutex.Lock()
	_, isRepeated := l.recentDatagrams.Get(record)
	l.recentDatagrams.Put(record, struct{}{})
	l.mutex.Unlock()
	if !isRepeated {
		l.Add(record)
	}
}

// GetError describes the lost records and the latest failure, or returns nil.
func (l *Log) GetError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.lastError != nil:
		return fmt.Errorf("the flow log lacks %d records: %w", l.droppedCount+min(len(l.pending), maxPendingCount), l.lastError)
	case l.droppedCount > 0:
		return fmt.Errorf("the flow log lacks %d records: the disk of %s was slow or not writable", l.droppedCount, l.directory)
	case !l.evictedStart.IsZero():
		return fmt.Errorf("the flow log has reached --flow-log-size (%d bytes), and deleted records before the end of their retention", l.maxBytes)
	default:
		return nil
	}
}

// Run writes and deletes records until ctx ends.
func (l *Log) Run(ctx context.Context) {
	for ticks, isLive := time.Tick(writeInterval), true; isLive; l.flush(time.Now()) {
		select {
		case <-ctx.Done():
			isLive = false
		case <-ticks:
		}
	}
}

func (l *Log) flush(now time.Time) {
	l.mutex.Lock()
	records, retention := l.pending, l.getRetention()
	l.pending = nil
	l.mutex.Unlock()
	var unwritten []Record
	var writeError error
	if retention > 0 {
		unwritten, writeError = l.writeRecords(records, retention, now)
	} else {
		writeError = l.unwritten.removeFile()
	}
	evictedStart, removeError := removeOldSegments(l.directory, now, retention, l.maxBytes)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !evictedStart.IsZero() || now.Sub(l.evictedStart) >= retention {
		l.evictedStart = evictedStart
	}
	if l.lastError = errors.Join(writeError, removeError); writeError != nil {
		newer := l.pending
		l.pending = unwritten
		for _, record := range newer {
			l.queueRecord(record)
		}
	}
}

// writeRecords is appendRecords, and stores now and the period of the unwritten records. The first call also appends the periods that the previous process has left.
func (l *Log) writeRecords(records []Record, retention time.Duration, now time.Time) (unwritten []Record, err error) {
	marks, readError := l.unwritten.takeInheritedMarks(l.startTime)
	if unwritten = slices.Insert(records, 0, marks...); len(unwritten) > 0 {
		unwritten, err = appendRecords(l.directory, unwritten, retention, l.maxBytes)
	}
	return unwritten, cmp.Or(err, readError, l.unwritten.storeContent(unwritten, now))
}
