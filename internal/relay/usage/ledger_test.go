package usage

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

var testTime = time.Date(2030, time.January, 31, 12, 0, 0, 0, time.FixedZone("east", 9*3600))

func openLedger(t *testing.T, path string, period Period, capBytes uint64) *Ledger {
	t.Helper()
	ledger, err := Open(path, period, capBytes)
	if err != nil {
		t.Fatal(err)
	}
	return ledger
}

func updateLedger(t *testing.T, ledger *Ledger, now time.Time, counter uint64) Allowance {
	t.Helper()
	allowance, err := ledger.Update(now, counter)
	if err != nil {
		t.Fatal(err)
	}
	return allowance
}

func TestCrashesNeverUndercount(t *testing.T) {
	const capBytes = 50 << 20
	for seed := range uint64(5) {
		random, path := rand.New(rand.NewPCG(seed, 0)), filepath.Join(t.TempDir(), "usage")
		ledger := openLedger(t, path, Monthly, capBytes)
		var counter, actualBytes uint64
		for {
			allowance := updateLedger(t, ledger, testTime, counter)
			if allowance.UsedBytes < actualBytes || actualBytes > capBytes {
				t.Fatalf("seed %d: counted %d of %d used bytes, cap %d", seed, allowance.UsedBytes, actualBytes, capBytes)
			}
			if allowance.Exhausted {
				break
			}
			step := 1 + random.Uint64N(allowance.CounterLimit-counter)
			counter, actualBytes = counter+step, actualBytes+step
			if random.IntN(3) == 0 {
				ledger, counter = openLedger(t, path, Monthly, capBytes), 0
			}
		}
	}
}

func TestCloseReturnsReservation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "usage")
	ledger := openLedger(t, path, Daily, 1<<30)
	updateLedger(t, ledger, testTime, 0)
	if err := ledger.Close(testTime, 1234); err != nil {
		t.Fatal(err)
	}
	if allowance := updateLedger(t, openLedger(t, path, Daily, 1<<30), testTime, 0); allowance.UsedBytes != 1234 {
		t.Fatalf("UsedBytes = %d, expected 1234", allowance.UsedBytes)
	}
}

func TestCapResetsOnlyInLaterPeriod(t *testing.T) {
	const capBytes = 1 << 20
	start := testTime.AddDate(0, 0, -2)
	for period, expectedReset := range map[Period]time.Time{Daily: start.Add(12 * time.Hour), Monthly: testTime.Add(12 * time.Hour)} {
		path := filepath.Join(t.TempDir(), "usage")
		updateLedger(t, openLedger(t, path, period, capBytes), start, capBytes)
		ledger := openLedger(t, path, period, capBytes)
		for _, now := range []time.Time{start.AddDate(-50, 0, 0), expectedReset.Add(-time.Second)} {
			if allowance := updateLedger(t, ledger, now, 0); !allowance.Exhausted || allowance.CounterLimit != 0 || !allowance.ResetTime.Equal(expectedReset) {
				t.Fatalf("%v at %v: %+v, expected exhaustion until %v", period, now, allowance, expectedReset)
			}
		}
		allowance := updateLedger(t, ledger, expectedReset, 0)
		if allowance.Exhausted || allowance.UsedBytes != 0 || allowance.CounterLimit == 0 {
			t.Fatalf("%v after the reset: %+v", period, allowance)
		}
		if recovered := updateLedger(t, openLedger(t, path, period, capBytes), expectedReset, 0); recovered.UsedBytes < allowance.CounterLimit {
			t.Fatalf("%v: the new period's allowance of %d bytes was not reserved: %+v", period, allowance.CounterLimit, recovered)
		}
	}
}

func TestWriteFailureGrantsNothing(t *testing.T) {
	parent := filepath.Join(t.TempDir(), "state")
	ledger := openLedger(t, filepath.Join(parent, "usage"), Daily, 1<<30)
	if err := os.WriteFile(parent, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if allowance, err := ledger.Update(testTime, 0); err == nil || allowance.CounterLimit != 0 {
		t.Fatalf("Update = %+v, %v; expected an error and no allowance", allowance, err)
	}
}

func FuzzOpen(f *testing.F) {
	for _, content := range []string{"", "{", `{"version":2}`, `{"version":1,"bytes":-1}`, `{"version":1,"bytes":5}`} {
		f.Add(content)
	}
	path := filepath.Join(f.TempDir(), "usage")
	f.Fuzz(func(t *testing.T, content string) {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		ledger, err := Open(path, Daily, 1)
		if err != nil && !strings.Contains(err.Error(), path) || err == nil && ledger.stored.Version != formatVersion {
			t.Fatalf("Open(%q) = %+v, %v", content, ledger, err)
		}
	})
}

func TestWrongClockNeitherResetsNorProlongsTheCap(t *testing.T) {
	const capBytes = 1 << 30
	today := testTime.AddDate(0, 0, -10)
	for _, wrongTime := range []time.Time{today.AddDate(9, 0, 0), today.AddDate(0, 1, 0), today.AddDate(0, -1, 0), time.Unix(20, 0)} {
		path := filepath.Join(t.TempDir(), "usage")
		updateLedger(t, openLedger(t, path, Monthly, capBytes), today, capBytes)
		updateLedger(t, openLedger(t, path, Monthly, capBytes), wrongTime, 0)
		ledger := openLedger(t, path, Monthly, capBytes)
		if allowance := updateLedger(t, ledger, today, 0); !allowance.Exhausted {
			t.Errorf("a reading of %v has reset the cap: %+v", wrongTime, allowance)
		}
		if allowance := updateLedger(t, ledger, today.AddDate(0, 1, 0), 0); allowance.UsedBytes > capBytes/100 {
			t.Errorf("after a reading of %v, the next month has %+v", wrongTime, allowance)
		}
	}
}

func TestFirstReleaseFileFromTheFutureKeepsItsCountForOnePeriod(t *testing.T) {
	path := filepath.Join(t.TempDir(), "usage")
	if err := os.WriteFile(path, []byte(`{"version":1,"time":"2039-01-08T12:00:00Z","bytes":5000}`), 0o600); err != nil {
		t.Fatal(err)
	}
	ledger := openLedger(t, path, Daily, 1<<30)
	for dayCount, expectedBytes := range []uint64{5000, 0} {
		if allowance := updateLedger(t, ledger, testTime.AddDate(0, 0, dayCount), 0); allowance.UsedBytes != expectedBytes {
			t.Errorf("day %d: %+v, expected %d used bytes", dayCount, allowance, expectedBytes)
		}
	}
}

func TestReservationFollowsDemandWithinAThirdOfTheRemainder(t *testing.T) {
	for demandBytes, expectedBytes := range map[uint64]uint64{4 << 20: 4 << 20, 1 << 40: 10 << 20} {
		ledger := openLedger(t, filepath.Join(t.TempDir(), "usage"), Daily, 30<<20)
		ledger.SetDemand(demandBytes)
		if allowance := updateLedger(t, ledger, testTime, 0); allowance.CounterLimit != expectedBytes-maxMarginBytes {
			t.Errorf("a demand of %d bytes gives %+v, expected a reservation of %d", demandBytes, allowance, expectedBytes)
		}
	}
}
