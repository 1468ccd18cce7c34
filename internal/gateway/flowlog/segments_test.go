package flowlog

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

func TestBurstAboveTheSizeLimitKeepsItsNewestRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxBytes, maxRecordSize, recordCount = 80_000, 80, 6000
		directory := t.TempDir()
		log := New(directory, maxBytes, func() time.Duration { return time.Hour })
		for user := range wire.UserID(recordCount) {
			if log.Add(Record{User: user}); (user+1)%2000 == 0 {
				log.flush(time.Now())
			}
		}
		records := searchAll(t, directory, time.Now(), time.Now())
		if expected := maxBytes / maxRecordSize * 9 / 10; len(records) < expected || int(records[0].User) != recordCount-len(records) {
			t.Errorf("the log has %d records, expected at least the newest %d", len(records), expected)
		}
	})
}

func TestLogBeginsWithItsFirstRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		log := New(directory, 1<<30, func() time.Duration { return 24 * time.Hour })
		time.Sleep(9 * time.Minute)
		log.Add(Record{})
		log.flush(time.Now())
		if _, logStart, err := Search(directory, time.Time{}, time.Time{}, func(netip.AddrPort) bool { return false }); err != nil || !logStart.Equal(time.Now()) {
			t.Errorf("the log begins at %v with error %v, expected %v", logStart, err, time.Now())
		}
	})
}

func TestRecordHasTheSourceThatTheKernelChooses(t *testing.T) {
	directory, destination, configured := t.TempDir(), netip.MustParseAddrPort("127.0.0.1:80"), netip.MustParseAddr("192.0.2.1")
	log := New(directory, 1<<30, func() time.Duration { return time.Hour })
	log.Add(Record{Destination: destination})
	log.Add(Record{Destination: destination, Source: configured})
	log.flush(time.Now())
	if records := searchAll(t, directory, time.Time{}, time.Now()); len(records) != 2 || records[0].Source != destination.Addr() || records[1].Source != configured {
		t.Errorf("the records are %v, expected the sources %v and %v", records, destination.Addr(), configured)
	}
}

func TestRecordsOutlastAnUnwritableDiskAndTheirLossIsMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, destination := filepath.Join(t.TempDir(), "flows"), netip.MustParseAddrPort("127.0.0.1:80")
		identitytest.RequireValue(0, os.WriteFile(directory, nil, 0o600))
		log, startTime := New(directory, 1<<30, func() time.Duration { return 24 * time.Hour }), time.Now()
		for _, count := range []int{1, maxPendingCount - 1, 1, 1} {
			for range count {
				log.Add(Record{Destination: destination})
			}
			log.flush(time.Now())
			time.Sleep(time.Hour)
		}
		identitytest.RequireValue(0, os.Remove(directory))
		log.flush(time.Now())
		if records := searchAll(t, directory, startTime, startTime); len(records) != 1 || records[0].Destination != destination {
			t.Errorf("the first hour has the records %v, expected one connection", records)
		}
		lostTime := startTime.Add(150 * time.Minute)
		marks, _, err := Search(directory, lostTime, lostTime, func(other netip.AddrPort) bool { return other == destination })
		if err != nil || len(marks) != 1 || !marks[0].LostUntil.Equal(startTime.Add(3*time.Hour)) {
			t.Errorf("the search returned %v and error %v, expected the mark of a loss in the third hour", marks, err)
		}
	})
}
