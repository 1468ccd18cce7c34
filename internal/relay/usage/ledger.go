// Package usage enforces a volunteer's data cap across restarts. Bytes are
// reserved on disk before they are used, so a crash can only overcount.
package usage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"lirra.example/lirra/internal/identity"
)

const (
	formatVersion = 1
	// A reservation is 1/capDivisor of the cap within these bounds, or more after
	// SetDemand. A crash overcounts by at most one reservation.
	capDivisor          = 200
	minReservationBytes = 256 << 10
	maxReservationBytes = 64 << 20
	// maxMarginBytes of each reservation are not part of the allowance. They
	// cover heartbeats and the datagrams that are in flight when it runs out.
	maxMarginBytes = 64 << 10
	// SetDemand reserves at most 1/remainderDivisor of what is left of the cap.
	remainderDivisor    = 3
	maxOtherPeriodCount = 4
	// A clock that shows a year before firstValidYear has not been set.
	firstValidYear = 2026
)

// record is the content of the file.
type record struct {
	Version int `json:"version"`
	periodCount
	// OtherPeriods holds the periods that the clock showed before, newest last. A corrected clock may return to them.
	OtherPeriods []periodCount `json:"other_periods,omitempty"`
}

type periodCount struct {
	// Time selects the period to which Bytes belongs.
	Time time.Time `json:"time"`
	// Bytes is an upper bound of the bytes used in that period.
	Bytes uint64 `json:"bytes"`
}

// Allowance is the state of the cap after an Update.
type Allowance struct {
	// CounterLimit is the value that the caller's counter may reach before the next Update.
	CounterLimit uint64
	// CapLimit is the value of the counter at which the cap is exhausted.
	CapLimit uint64
	// UsedBytes is the use in the current period, over all runs.
	UsedBytes uint64
	// Exhausted means that nothing is left until ResetTime.
	Exhausted bool
	ResetTime time.Time
}

// Ledger is the durable usage count of one relay. It is not safe for concurrent use.
type Ledger struct {
	path     string
	period   Period
	capBytes uint64
	stored   record
	// usedBytes belongs to the period of updateTime. counter is the last argument of Update.
	usedBytes, counter uint64
	updateTime         time.Time
	otherPeriods       []periodCount
	demandBytes        uint64
}

// Open reads the count at path. A missing file counts as zero. Open writes nothing.
func Open(path string, period Period, capBytes uint64) (*Ledger, error) {
	l := &Ledger{path: path, period: period, capBytes: capBytes}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read usage count: %w", err)
	}
	if err := json.Unmarshal(content, &l.stored); err != nil {
		return nil, fmt.Errorf("usage file %s is corrupt (delete it to count from zero): %w", path, err)
	}
	if l.stored.Version != formatVersion {
		return nil, fmt.Errorf("usage file %s has format version %d, expected %d", path, l.stored.Version, formatVersion)
	}
	l.usedBytes, l.updateTime, l.otherPeriods = l.stored.Bytes, l.stored.Time, l.stored.OtherPeriods
	return l, nil
}

func (l *Ledger) getPeriodEnd(instant, now time.Time) time.Time {
	return l.period.getEnd(instant.In(now.Location()))
}

// enterPeriod continues the count of now's period. A later period starts at zero. An earlier one
// that the ledger has not seen inherits the count, because the clock was wrong until now.
func (l *Ledger) enterPeriod(now time.Time) {
	left := periodCount{l.updateTime, l.usedBytes}
	if index := slices.IndexFunc(l.otherPeriods, func(other periodCount) bool { return l.isInPeriod(other.Time, now) }); index >= 0 {
		l.usedBytes = l.otherPeriods[index].Bytes
		l.otherPeriods = slices.Delete(l.otherPeriods, index, index+1)
	} else if now.After(l.updateTime) {
		l.usedBytes = 0
	}
	if left.Bytes > 0 {
		l.otherPeriods = append(l.otherPeriods[max(len(l.otherPeriods)+1-maxOtherPeriodCount, 0):], left)
	}
}

func (l *Ledger) isInPeriod(instant, now time.Time) bool {
	return l.getPeriodEnd(instant, now).Equal(l.period.getEnd(now))
}

// SetDemand makes later reservations cover byteCount, so that traffic can continue during a slow write.
func (l *Ledger) SetDemand(byteCount uint64) { l.demandBytes = byteCount }

// addUsage counts the increase of counter.
func (l *Ledger) addUsage(now time.Time, counter uint64) {
	if now = now.Round(0); now.Year() >= firstValidYear || now.After(l.updateTime) {
		if !l.isInPeriod(l.updateTime, now) {
			l.enterPeriod(now)
		}
		l.updateTime = now
	}
	l.usedBytes, l.counter = l.usedBytes+counter-l.counter, counter
}

// Update takes the caller's byte counter, which starts at zero and never
// decreases, and extends the reservation if less than half of it is left. After
// an error the Allowance is still valid: it covers only what is on disk.
func (l *Ledger) Update(now time.Time, counter uint64) (Allowance, error) {
	l.addUsage(now, counter)
	resetTime := l.getPeriodEnd(l.updateTime, now)
	reservedBytes := l.stored.Bytes
	if !l.getPeriodEnd(l.stored.Time, now).Equal(resetTime) {
		reservedBytes = 0
	}
	size := min(max(l.capBytes/capDivisor, minReservationBytes), maxReservationBytes)
	size = max(size, min(l.demandBytes, (l.capBytes-min(l.usedBytes, l.capBytes))/remainderDivisor))
	var err error
	if target := max(l.usedBytes, min(l.usedBytes+size, l.capBytes)); reservedBytes < min(target, l.usedBytes+size/2) {
		// Stray datagrams above the cap are written in steps, to limit flash wear.
		if isMinorExcess := reservedBytes >= l.capBytes && target-reservedBytes < maxMarginBytes; !isMinorExcess {
			if err = l.writeCount(target); err == nil {
				reservedBytes = target
			}
		}
	}
	committedBytes := l.usedBytes + min(maxMarginBytes, l.capBytes/16)
	return Allowance{
		CounterLimit: counter + reservedBytes - min(reservedBytes, committedBytes),
		CapLimit:     counter + l.capBytes - min(l.capBytes, committedBytes),
		UsedBytes:    l.usedBytes,
		Exhausted:    committedBytes >= l.capBytes,
		ResetTime:    resetTime,
	}, err
}

// Close stores the exact count, which returns the unused part of the reservation.
func (l *Ledger) Close(now time.Time, counter uint64) error {
	l.addUsage(now, counter)
	return l.writeCount(l.usedBytes)
}

func (l *Ledger) writeCount(byteCount uint64) error {
	updated := record{formatVersion, periodCount{l.updateTime, byteCount}, l.otherPeriods}
	content, err := json.Marshal(updated)
	if err == nil {
		err = identity.WriteFileAtomically(l.path, content)
	}
	if err != nil {
		return fmt.Errorf("store usage count: %w", err)
	}
	l.stored = updated
	return nil
}
