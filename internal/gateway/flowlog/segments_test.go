package flowlog

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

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
