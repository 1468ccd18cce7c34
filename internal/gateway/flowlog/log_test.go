package flowlog

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lirra.example/lirra/internal/wire"
)

func searchAll(t *testing.T, directory string, start, end time.Time) []Record {
	t.Helper()
	records, _, err := Search(directory, start, end, func(netip.AddrPort) bool { return true })
	if err != nil {
		t.Fatal(err)
	}
	return records
}

func TestLogKeepsRecordsOnlyWhileEnabledAndWithinTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var retention atomic.Int64
		directory := filepath.Join(t.TempDir(), "flows")
		log := New(directory, 1<<30, func() time.Duration { return time.Duration(retention.Load()) })
		go log.Run(t.Context())
		log.Add(Record{})
		time.Sleep(time.Minute)
		if _, err := os.Stat(directory); err == nil {
			t.Fatal("the disabled log created its directory")
		}
		retention.Store(int64(time.Hour))
		for user := range wire.UserID(90) {
			log.Add(Record{User: user})
			time.Sleep(time.Minute)
		}
		synctest.Wait()
		if records := searchAll(t, directory, time.Time{}, time.Now()); len(records) < 57 || time.Since(records[0].Time) > time.Hour {
			t.Errorf("the log has %d records, expected those of the last 57 to 60 minutes", len(records))
		}
		if records := searchAll(t, directory, time.Now().Add(-11*time.Minute), time.Now().Add(-10*time.Minute)); len(records) != 2 || records[0].User != 79 {
			t.Errorf("the search returned %v, expected users 79 and 80", records)
		}
		retention.Store(0)
		if time.Sleep(2 * writeInterval); len(searchAll(t, directory, time.Time{}, time.Now())) > 0 || log.GetError() != nil {
			t.Errorf("records remain after the log was disabled, or it failed: %v", log.GetError())
		}
	})
}

func TestUnwritableDiskDropsAndCountsRecords(t *testing.T) {
	log := New(filepath.Join(os.DevNull, "flows"), 1<<30, func() time.Duration { return time.Hour })
	for range maxPendingCount + 5 {
		log.Add(Record{})
	}
	for _, expected := range []string{"lacks 5 records", fmt.Sprint("lacks ", maxPendingCount+5)} {
		if err := log.GetError(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
		log.flush(time.Now())
	}
}

func FuzzCorruptSegmentLosesNoLaterRecord(f *testing.F) {
	f.Add([]byte(`{"time":"2030-01-`))
	f.Add(make([]byte, 100_000))
	f.Fuzz(func(t *testing.T, content []byte) {
		directory, record := t.TempDir(), Record{Time: time.Unix(0, 0).UTC(), User: 7}
		writeError := os.WriteFile(filepath.Join(directory, record.Time.Format(segmentNameLayout)), content, 0o600)
		_, appendError := appendRecords(directory, []Record{record}, time.Hour, 1<<30)
		if err := errors.Join(writeError, appendError); err != nil {
			t.Fatal(err)
		}
		if !slices.Contains(searchAll(t, directory, record.Time, record.Time), record) {
			t.Error("the record is missing")
		}
	})
}

func TestSizeLimitRemovesTheOldestRecordsAndWarns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxBytes = 2000
		directory := t.TempDir()
		log := New(directory, maxBytes, func() time.Duration { return time.Hour })
		for user := range wire.UserID(50) {
			log.Add(Record{User: user})
			log.flush(time.Now())
			totalBytes := 0
			segments, _ := listSegments(directory)
			for _, segment := range segments {
				content, _ := os.ReadFile(segment.path)
				totalBytes += len(content)
			}
			if totalBytes > maxBytes {
				t.Fatalf("the log has %d bytes, expected at most %d", totalBytes, maxBytes)
			}
			time.Sleep(time.Minute)
		}
		if records := searchAll(t, directory, time.Time{}, time.Now()); len(records) < 20 || int(records[0].User) != 50-len(records) || log.GetError() == nil {
			t.Errorf("the log has %v and the error %v, expected the newest records and a warning", records, log.GetError())
		}
		if log.flush(time.Now().Add(time.Hour)); log.GetError() != nil {
			t.Errorf("the warning outlasts the retention: %v", log.GetError())
		}
	})
}

func TestSearchReportsUnwrittenRecords(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			directory, getRetention := t.TempDir(), func() time.Duration { return 24 * time.Hour }
			log := New(directory, 1<<30, getRetention)
			log.Add(Record{User: 1})
			log.flush(time.Now())
			time.Sleep(time.Hour)
			// A dangling link with the next segment's name fails each write, as a full disk does.
			start := time.Now().UTC()
			blockedPath := newSegment(directory, start).path
			if err := os.Symlink(filepath.Join(directory, "missing", "file"), blockedPath); err != nil {
				t.Fatal(err)
			}
			log.Add(Record{User: 2})
			time.Sleep(time.Hour)
			log.Add(Record{User: 3})
			expectRecord := func(expected Record) {
				t.Helper()
				log.flush(time.Now())
				if records := searchAll(t, directory, time.Now(), time.Now()); !slices.Equal(records, []Record{expected}) {
					t.Fatalf("isRestarted = %t: the search returned %v, expected %v", isRestarted, records, expected)
				}
				if isRestarted {
					log = New(directory, 1<<30, getRetention)
				}
			}
			expected := Record{Time: start, LostUntil: time.Now().UTC()}
			expectRecord(expected)
			expectRecord(expected)
			if err := os.Remove(blockedPath); err != nil {
				t.Fatal(err)
			}
			if !isRestarted {
				expected = Record{Time: time.Now().UTC(), User: 3}
			}
			expectRecord(expected)
			expectRecord(expected)
		})
	}
}
