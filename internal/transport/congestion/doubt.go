package congestion

import "time"

const (
	// firstLossDebt packets pass a relay that drops 30% with a chance below 1 in 1,000.
	firstLossDebt = 20
	// With furtherLossDebt, a doubt lasts while about one packet in seven is lost.
	furtherLossDebt = 6
	maxDoubtDebt    = 2 * firstLossDebt
	maxDoubtLevel   = 3
)

// doubtDelays grows with the odds against an honest relay. One loss only decides between similar paths, and a long transfer accepts even the last delay.
var doubtDelays = [maxDoubtLevel + 1]time.Duration{0, 12 * time.Millisecond, 90 * time.Millisecond, 700 * time.Millisecond}

// Doubt lasts from a path's loss until it has delivered more packets than a relay that drops a third of them would.
type Doubt struct {
	// Level counts the losses since debt was zero. debt is the number of packets that must still arrive.
	Level, debt uint8
}

// GetDelay returns what the doubt adds to the path's expected delay.
func (d Doubt) GetDelay() time.Duration { return doubtDelays[d.Level] }

// RecordLoss counts one run of lost packets. The first run counts once, also if both directions report it.
func (d *Doubt) RecordLoss() {
	if *d == (Doubt{1, firstLossDebt}) {
		return
	}
	*d = Doubt{min(d.Level+1, maxDoubtLevel), min(max(d.debt+furtherLossDebt, firstLossDebt), maxDoubtDebt)}
}

// RecordEviction counts a verdict against the relay as the most losses.
func (d *Doubt) RecordEviction() { *d = Doubt{maxDoubtLevel, max(d.debt, firstLossDebt)} }

// ExcuseLoss takes back one level.
func (d *Doubt) ExcuseLoss() {
	if d.Level <= 1 {
		*d = Doubt{}
	} else {
		d.Level--
	}
}

// RecordDelivery counts one packet that has arrived.
func (d *Doubt) RecordDelivery() {
	if d.debt <= 1 {
		*d = Doubt{}
	} else {
		d.debt--
	}
}
