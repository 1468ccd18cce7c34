package congestion

import "time"

const (
	// firstLossDebt packets pass a relay that drops 30% with a chance below 1 in 1,000.
	firstLossDebt = 20
	// With furtherLossDebt, a doubt lasts while about one packet in seven is lost.
	furtherLossDebt = 6
	maxDoubtDebt    = 2 * firstLossDebt
	maxDoubtLevel   = 3
	// ownLossFlag marks the loss of a packet of this end. The peer's packets then pay no debt, because a relay may drop in one direction.
	ownLossFlag = 1 << 7
)

// doubtDelays grows with the odds against an honest relay. One loss only decides between similar paths, and a long transfer accepts even the last delay.
var doubtDelays = [maxDoubtLevel + 1]time.Duration{0, 12 * time.Millisecond, 90 * time.Millisecond, 700 * time.Millisecond}

// Doubt lasts from a path's loss until it has delivered more packets than a relay that drops a third of them would.
type Doubt struct {
	// Level counts the losses since debt was zero. debt is the number of packets that must still arrive, with ownLossFlag.
	Level, debt uint8
}

// GetDelay returns what the doubt adds to the path's expected delay.
func (d Doubt) GetDelay() time.Duration { return doubtDelays[d.Level] }

// RecordLoss counts one run of lost packets, of this end if isOwn is set. The first run counts once, also if both directions report it.
func (d *Doubt) RecordLoss(isOwn bool) {
	if debt := d.getDebt(); d.Level != 1 || debt != firstLossDebt {
		d.Level, d.debt = min(d.Level+1, maxDoubtLevel), d.debt&ownLossFlag|min(max(debt+furtherLossDebt, firstLossDebt), maxDoubtDebt)
	}
	if isOwn {
		d.debt |= ownLossFlag
	}
}

func (d Doubt) getDebt() uint8 { return d.debt &^ ownLossFlag }

// RecordEviction counts a verdict against the relay as the most losses.
func (d *Doubt) RecordEviction() {
	*d = Doubt{maxDoubtLevel, d.debt&ownLossFlag | max(d.getDebt(), firstLossDebt)}
}

// ExcuseLoss takes back one level.
func (d *Doubt) ExcuseLoss() {
	if d.Level <= 1 {
		*d = Doubt{}
	} else {
		d.Level--
	}
}

// RecordDeliveries counts packets that have arrived, of this end if isOwn is set.
func (d *Doubt) RecordDeliveries(count int, isOwn bool) {
	switch {
	case d.debt&ownLossFlag != 0 && !isOwn:
	case count >= int(d.getDebt()):
		*d = Doubt{}
	default:
		d.debt -= uint8(count)
	}
}
