package relaystate

import (
	"cmp"
	"slices"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// maxConfirmedCount saturates a path's count of confirmed packets far above any warm-start window.
const maxConfirmedCount = 1024

// confirmedTotal is the most data packets that user has confirmed on one path through a relay.
type confirmedTotal struct {
	user        wire.UserID
	packetCount int32
}

// GetProvenPacketCount returns how many data packets the relay has delivered on
// this path, or on one path of each of minReporterCount users if that is more.
func (a *Attachment) GetProvenPacketCount() int {
	return int(max(a.confirmedCount+a.Outcomes.ConfirmedCount, a.provenPacketCount.Load()))
}

// HasConfirmedData reports whether the relay has delivered a data packet on this path.
func (a *Attachment) HasConfirmedData() bool { return a.confirmedCount+a.Outcomes.ConfirmedCount > 0 }

func (a *Attachment) addConfirmedPackets(now machine.Time, packetCount int32) {
	a.confirmedCount = min(a.confirmedCount+packetCount, maxConfirmedCount)
	if a.confirmedCount <= a.provenPacketCount.Load() {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	totals := a.largestTotals[:]
	index := max(slices.IndexFunc(totals, func(total confirmedTotal) bool { return total.user == a.user.ID }), 0)
	if a.confirmedCount > totals[index].packetCount && now >= a.unprovenUntil {
		totals[index] = confirmedTotal{a.user.ID, a.confirmedCount}
		slices.SortFunc(totals, func(x, y confirmedTotal) int { return cmp.Compare(x.packetCount, y.packetCount) })
		a.provenPacketCount.Store(totals[0].packetCount)
	}
}
