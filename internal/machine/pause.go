package machine

import "time"

// MinPauseDuration is the shortest delay of an event loop that counts as a Pause.
const MinPauseDuration = 250 * time.Millisecond

// Pause is an interval in which an event loop did not run, because its process was stopped
// or starved, or the system was suspended. The zero value lies in the distant past.
type Pause struct{ Start, End Time }

// Record replaces p by the interval from start to end, unless that is shorter than MinPauseDuration.
// It extends p if the loop did not run in between.
func (p *Pause) Record(start, end Time) {
	if end.Sub(start) < MinPauseDuration {
		return
	}
	if start > p.End {
		p.Start = start
	}
	p.End = end
}
