package usage

import (
	"slices"
	"time"
)

const (
	maxOtherPeriodCount = 4
	// A clock that shows a year before firstValidYear has not been set.
	firstValidYear = 2026
)

type periodCount struct {
	// Time selects the period to which Bytes belongs.
	Time time.Time `json:"time"`
	// Bytes is an upper bound of the bytes used in that period.
	Bytes uint64 `json:"bytes"`
}

// history holds the counts of the periods of one length.
type history struct {
	periodCount
	// OtherPeriods holds the periods that the clock showed before, newest last. A corrected clock may return to them.
	OtherPeriods []periodCount `json:"other_periods,omitempty"`
}

func (h *history) addBytes(period Period, now time.Time, byteCount uint64) {
	if now = now.Round(0); now.Year() >= firstValidYear || now.After(h.Time) {
		if !period.isShared(h.Time, now) {
			h.enterPeriod(period, now)
		}
		h.Time = now
	}
	h.Bytes += byteCount
}

// enterPeriod continues the count of now's period. A later period starts at zero. An earlier one
// that h has not seen inherits the count, because the clock was wrong until now.
func (h *history) enterPeriod(period Period, now time.Time) {
	left, others := h.periodCount, slices.Clone(h.OtherPeriods)
	if index := slices.IndexFunc(others, func(other periodCount) bool { return period.isShared(other.Time, now) }); index >= 0 {
		h.Bytes = others[index].Bytes
		others = slices.Delete(others, index, index+1)
	} else if now.After(h.Time) {
		h.Bytes = 0
	}
	if left.Bytes > 0 {
		others = append(others[max(len(others)+1-maxOtherPeriodCount, 0):], left)
	}
	h.OtherPeriods = others
}

// sumMonths merges the counts of each month, in the time zone in which they were written.
func (h *history) sumMonths() history {
	months := []periodCount{h.periodCount}
	for _, other := range h.OtherPeriods {
		isSameMonth := func(month periodCount) bool {
			return month.Time.Year() == other.Time.Year() && month.Time.Month() == other.Time.Month()
		}
		if index := slices.IndexFunc(months, isSameMonth); index >= 0 {
			months[index].Bytes += other.Bytes
		} else {
			months = append(months, other)
		}
	}
	return history{months[0], months[1:]}
}
