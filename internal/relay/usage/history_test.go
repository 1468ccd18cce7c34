package usage

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestChangeOfPeriodKeepsBothCounts(t *testing.T) {
	const dayCount, dailyBytes = 20, 1000
	for _, period := range []Period{Daily, Monthly} {
		path := filepath.Join(t.TempDir(), "usage")
		ledger := openLedger(t, path, period, 1<<30)
		var allowance Allowance
		for day := 1; day <= dayCount; day++ {
			allowance = updateLedger(t, ledger, testTime.AddDate(0, 0, day-dayCount), uint64(day*dailyBytes))
		}
		expectCounts := func(reservedBytes uint64) {
			for next, usedBytes := range map[Period]uint64{Daily: dailyBytes, Monthly: dayCount * dailyBytes} {
				reopened := openLedger(t, path, next, 1<<30)
				reopened.path += ".copy"
				if actual := updateLedger(t, reopened, testTime, 0).UsedBytes; actual != usedBytes+reservedBytes {
					t.Errorf("%v after %v: UsedBytes = %d, expected %d + %d", next, period, actual, usedBytes, reservedBytes)
				}
			}
		}
		expectCounts(allowance.CounterLimit - dayCount*dailyBytes + maxMarginBytes)
		if err := ledger.Close(testTime, dayCount*dailyBytes); err != nil {
			t.Fatal(err)
		}
		expectCounts(0)
	}
}

func TestSecondReleaseFileGivesAllItsDaysToTheMonth(t *testing.T) {
	const content = `{"version":1,"time":"2030-01-31T10:00:00+09:00","bytes":1,"other_periods":[{"time":"2029-12-31T23:59:55+09:00","bytes":4000},
		{"time":"2030-01-01T00:30:00+09:00","bytes":300},{"time":"2030-01-30T23:59:55+09:00","bytes":20}]}`
	for period, expectedBytes := range map[Period]uint64{Daily: 1, Monthly: 321} {
		path := filepath.Join(t.TempDir(), "usage")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		ledger := openLedger(t, path, period, 1<<30)
		current, earlier := updateLedger(t, ledger, testTime, 0), updateLedger(t, ledger, testTime.AddDate(0, -1, 0), 0)
		if current.UsedBytes != expectedBytes || earlier.UsedBytes != 4000 {
			t.Errorf("%v: UsedBytes = %d and %d in December, expected %d and 4000", period, current.UsedBytes, earlier.UsedBytes, expectedBytes)
		}
	}
}

func FuzzPeriodEndsAtMidnightOfAPOSIXZone(f *testing.F) {
	expectedEnds := map[string]string{
		"PST8": "Aug 1 08:00", "CET-1CEST,M3.5.0,M10.5.0/3": "Jul 31 22:00", "AEST-10AEDT,M10.1.0,M4.1.0/3": "Jul 31 14:00",
		"<+0545>-5:45": "Jul 31 18:15", "No/Zone": "Aug 1 00:00", "": "Aug 1 00:00",
	}
	for rule := range expectedEnds {
		f.Add(rule)
	}
	f.Fuzz(func(t *testing.T, rule string) {
		end := Monthly.getEnd(time.Date(2030, time.July, 15, 0, 0, 0, 0, loadZone(rule))).UTC().Format("Jan 2 15:04")
		if expected := expectedEnds[rule]; expected != "" && end != expected {
			t.Errorf("July ends at %s UTC in %q, expected %s", end, rule, expected)
		}
	})
}
