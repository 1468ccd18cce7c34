// Package usage enforces a volunteer's data cap across restarts. Bytes are
// reserved on disk before they are used, so a crash can only overcount.
package usage

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"lirra.example/lirra/internal/identity"
)

const (
	formatVersion = 1
	// A reservation is 1/capDivisor of the cap within these bounds. A crash
	// overcounts by at most one reservation.
	capDivisor          = 200
	minReservationBytes = 256 << 10
	maxReservationBytes = 64 << 20
	// maxMarginBytes of each reservation are not part of the allowance. They
	// cover heartbeats and the datagrams that are in flight when it runs out.
	maxMarginBytes = 64 << 10
)

// record is the content of the file.
type record struct {
	Version int `json:"version"`
	// Time selects the period to which Bytes belongs. It never decreases.
	Time time.Time `json:"time"`
	// Bytes is an upper bound of the bytes used in that period.
	Bytes uint64 `json:"bytes"`
}

// Allowance is the state of the cap after an Update.
type Allowance struct {
	// CounterLimit is the value that the caller's counter may reach before the next Update.
	CounterLimit uint64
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
	l.usedBytes, l.updateTime = l.stored.Bytes, l.stored.Time
	return l, nil
}

func (l *Ledger) getPeriodEnd(instant, now time.Time) time.Time {
	return l.period.getEnd(instant.In(now.Location()))
}

// addUsage counts the increase of counter. A clock that goes back resets nothing.
func (l *Ledger) addUsage(now time.Time, counter uint64) {
	if !now.Before(l.getPeriodEnd(l.updateTime, now)) {
		l.usedBytes = 0
	}
	if wallTime := now.Round(0); wallTime.After(l.updateTime) {
		l.updateTime = wallTime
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
	updated := record{Version: formatVersion, Time: l.updateTime, Bytes: byteCount}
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
