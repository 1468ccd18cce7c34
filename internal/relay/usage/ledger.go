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
	// A reservation is 1/capDivisor of the cap within these bounds, or more after
	// SetDemand. A crash overcounts by at most one reservation.
	capDivisor          = 200
	minReservationBytes = 256 << 10
	maxReservationBytes = 64 << 20
	// maxMarginBytes of each reservation are not part of the allowance. They
	// cover heartbeats and the datagrams that are in flight when it runs out.
	maxMarginBytes = 64 << 10
	// SetDemand reserves at most 1/remainderDivisor of what is left of the cap.
	remainderDivisor = 3
)

// record is the content of the file.
type record struct {
	Version int `json:"version"`
	// history counts by Period, and Alternate by the other length. Earlier releases wrote only history.
	history
	Period    Period   `json:"period"`
	Alternate *history `json:"alternate,omitempty"`
}

// Allowance is the state of the cap after an Update.
type Allowance struct {
	// CounterLimit is the value that the caller's counter may reach before the next Update.
	CounterLimit uint64
	// CapLimit is the value of the counter at which the cap is exhausted.
	CapLimit uint64
	// AbortLimit is the value, halfway from CapLimit to the cap itself, from which bytes in flight must be discarded.
	AbortLimit uint64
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
	// usage has both lengths, because the next start may have another period.
	usage [2]history
	// counter is the last argument of Update.
	counter     uint64
	demandBytes uint64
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
	if l.stored.Alternate == nil {
		l.usage[Daily], l.usage[Monthly] = l.stored.history, l.stored.sumMonths()
	} else {
		l.usage[l.stored.Period], l.usage[l.stored.Period.getAlternate()] = l.stored.history, *l.stored.Alternate
	}
	l.stored.history = l.usage[period]
	return l, nil
}

// SetDemand makes later reservations cover byteCount, so that traffic can continue during a slow write.
func (l *Ledger) SetDemand(byteCount uint64) { l.demandBytes = byteCount }

// addUsage counts the increase of counter.
func (l *Ledger) addUsage(now time.Time, counter uint64) {
	for period := range l.usage {
		l.usage[period].addBytes(Period(period), now, counter-l.counter)
	}
	l.counter = counter
}

// Update takes the caller's byte counter, which starts at zero and never
// decreases, and extends the reservation if less than half of it is left. After
// an error the Allowance is still valid: it covers only what is on disk.
func (l *Ledger) Update(now time.Time, counter uint64) (Allowance, error) {
	l.addUsage(now, counter)
	usedBytes, updateTime := l.usage[l.period].Bytes, l.usage[l.period].Time.In(now.Location())
	reservedBytes := l.stored.Bytes
	// A reservation lasts for one day with either period, because it also covers the daily count.
	if !Daily.isShared(l.stored.Time, updateTime) {
		reservedBytes = 0
	}
	size := min(max(l.capBytes/capDivisor, minReservationBytes), maxReservationBytes)
	size = max(size, min(l.demandBytes, (l.capBytes-min(usedBytes, l.capBytes))/remainderDivisor))
	var err error
	if target := max(usedBytes, min(usedBytes+size, l.capBytes)); reservedBytes < min(target, usedBytes+size/2) {
		// Stray datagrams above the cap are written in steps, to limit flash wear.
		if isMinorExcess := reservedBytes >= l.capBytes && target-reservedBytes < maxMarginBytes; !isMinorExcess {
			if err = l.writeCounts(target - usedBytes); err == nil {
				reservedBytes = target
			}
		}
	}
	marginBytes := min(maxMarginBytes, l.capBytes/16)
	committedBytes := usedBytes + marginBytes
	return Allowance{
		CounterLimit: counter + reservedBytes - min(reservedBytes, committedBytes),
		CapLimit:     counter + l.capBytes - min(l.capBytes, committedBytes),
		AbortLimit:   counter + l.capBytes - min(l.capBytes, usedBytes+marginBytes/2),
		UsedBytes:    usedBytes,
		Exhausted:    committedBytes >= l.capBytes,
		ResetTime:    l.period.getEnd(updateTime),
	}, err
}

// Close stores the exact count, which returns the unused part of the reservation.
func (l *Ledger) Close(now time.Time, counter uint64) error {
	l.addUsage(now, counter)
	return l.writeCounts(0)
}

func (l *Ledger) writeCounts(reservationBytes uint64) error {
	usage := l.usage
	for period := range usage {
		usage[period].Bytes += reservationBytes
	}
	updated := record{formatVersion, usage[l.period], l.period, &usage[l.period.getAlternate()]}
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
