package usage

import (
	"fmt"
	"strings"
	"time"
)

// Period is the calendar interval after which a data cap resets.
type Period uint8

// The periods. Both start at midnight in the location of the given time.
const (
	Monthly Period = iota
	Daily
)

// ParsePeriod accepts "daily", "day", "monthly" and "month" in any case.
func ParsePeriod(text string) (Period, error) {
	switch strings.ToLower(strings.TrimSpace(text)) {
	case "monthly", "month":
		return Monthly, nil
	case "daily", "day":
		return Daily, nil
	default:
		return 0, fmt.Errorf("data cap period %q is neither \"daily\" nor \"monthly\"", text)
	}
}

func (p Period) String() string {
	if p == Daily {
		return "daily"
	}
	return "monthly"
}

// getEnd returns the start of the period after the one that contains instant.
func (p Period) getEnd(instant time.Time) time.Time {
	year, month, day := instant.Date()
	if p == Daily {
		return time.Date(year, month, day+1, 0, 0, 0, 0, instant.Location())
	}
	return time.Date(year, month+1, 1, 0, 0, 0, 0, instant.Location())
}

// isShared reports whether instant is in the period of reference, in the location of reference.
func (p Period) isShared(instant, reference time.Time) bool {
	return p.getEnd(instant.In(reference.Location())).Equal(p.getEnd(reference))
}

func (p Period) getAlternate() Period {
	if p == Daily {
		return Monthly
	}
	return Daily
}

// MarshalText implements encoding.TextMarshaler.
func (p Period) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Period) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePeriod(string(text))
	return err
}
