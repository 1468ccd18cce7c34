package flowlog

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func getRetentionOfOneDay() time.Duration { return 24 * time.Hour }

func TestSearchReportsAPeriodWithoutWrites(t *testing.T) {
	for _, isUpgraded := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			directory, start := t.TempDir(), time.Now().UTC()
			expectGaps := func(searchTime time.Time, expected ...Record) {
				t.Helper()
				gaps, err := SearchCurrentGap(directory, searchTime, searchTime)
				if gaps = append(gaps, searchAll(t, directory, searchTime, searchTime)...); err != nil || !slices.Equal(gaps, expected) {
					t.Fatalf("isUpgraded = %t: the search returned %v and %v, expected %v", isUpgraded, gaps, err, expected)
				}
			}
			log := New(directory, 1<<30, getRetentionOfOneDay)
			log.Add(Record{User: 1})
			log.flush(time.Now())
			time.Sleep(writeInterval)
			expectGaps(time.Now())
			if isUpgraded {
				// Release eb34efd leaves no checkpoint, and on a full disk an empty segment.
				if err := errors.Join(os.Remove(log.unwritten.path), os.WriteFile(newSegment(directory, start.Add(maxSegmentDuration)).path, nil, 0o600)); err != nil {
					t.Fatal(err)
				}
			}
			// Omitting flush leaves the files as a read-only disk does.
			time.Sleep(time.Hour)
			lossTime := time.Now()
			log.Add(Record{User: 2})
			time.Sleep(time.Hour)
			expected := Record{Time: start, LostUntil: time.Now().UTC(), IsUncertain: true}
			expectGaps(lossTime, expected)
			log = New(directory, 1<<30, getRetentionOfOneDay)
			time.Sleep(time.Hour)
			log.flush(time.Now())
			expectGaps(lossTime, expected)
			expectGaps(time.Now())
		})
	}
}

func TestSearchReportsALossBeforeTheFirstRecord(t *testing.T) {
	directory, now := t.TempDir(), time.Now().UTC().Truncate(time.Hour).Add(time.Second-1)
	if err := new(newUnwrittenFile(directory)).storeContent([]Record{{Time: now, LostUntil: now, IsUncertain: true}}, now); err != nil {
		t.Fatal(err)
	}
	if records, logStart, err := Search(directory, now, now, func(netip.AddrPort) bool { return true }); err != nil || len(records) != 1 || !logStart.Equal(now) {
		t.Errorf("the search returned %v, the start %v and %v, expected one mark at %v", records, logStart, err, now)
	}
	if size := (segment{path: filepath.Join(directory, "unwritten")}).getSize(); size != unwrittenFileSize {
		t.Errorf("the longest content has %d bytes, expected %d", size, unwrittenFileSize)
	}
}
