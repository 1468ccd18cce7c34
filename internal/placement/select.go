// Package placement decides in which cell a user or a relay belongs. Directories
// call SelectCells for users, and gateways call it for relays (docs/placement.md).
package placement

import (
	"math"
	"math/rand/v2"
	"slices"

	"lirra.example/lirra/internal/wire"
)

// State is a cell's fitness for further users, best first.
type State uint8

// The states.
const (
	// StateOpen has positive headroom.
	StateOpen State = iota
	// StateFull has a headroom of zero. It still precedes the cells of a more distant region.
	StateFull
	// StateOverloaded has negative headroom.
	StateOverloaded
	// StateEmpty has no relay.
	StateEmpty
	// StateSilent has no recent summary.
	StateSilent
	// StateDraining refuses new sessions.
	StateDraining
)

// Cell is what placement knows of a gateway.
type Cell struct {
	Gateway  wire.GatewayID
	Region   RegionID
	State    State
	Headroom float64
	// Weight is the cell's relative share of the keys. Zero selects 1.
	Weight float64
}

// sortKey orders cells by class, and within a class by weighted rendezvous hashing.
type sortKey struct {
	class int
	score float64
}

func (k sortKey) precedes(other sortKey) bool {
	return k.class < other.class || k.class == other.class && k.score < other.score
}

// SelectCells returns the best count cells for key. Cells that can serve come first, then
// those of nearer regions, then those with headroom, and the rest is the rendezvous order of key.
func SelectCells(cells []Cell, key uint64, preference Preference, count int) []Cell {
	selected, keys := make([]Cell, 0, count+1), make([]sortKey, 0, 4)
	for index := range cells {
		cell := &cells[index]
		rank := preference.GetRank(cell.Region)
		if rank == unrankedRegion && preference.IsStrict {
			continue
		}
		weight := cell.Weight
		if weight == 0 {
			weight = 1
		}
		uniform := (float64(rand.NewPCG(key, uint64(cell.Gateway)).Uint64()>>12) + 0.5) / (1 << 52)
		// 1-uniform is a lower bound of -log(uniform), which rejects most cells without the logarithm.
		candidate := sortKey{int(max(cell.State, StateFull))<<16 | int(rank)<<8 | int(cell.State), (1 - uniform) / weight}
		if len(keys) == count && !candidate.precedes(keys[count-1]) {
			continue
		}
		candidate.score = -math.Log(uniform) / weight
		position := len(keys)
		for position > 0 && candidate.precedes(keys[position-1]) {
			position--
		}
		length := min(len(keys)+1, count)
		selected, keys = slices.Insert(selected, position, *cell)[:length], slices.Insert(keys, position, candidate)[:length]
	}
	return selected
}

// SelectCell returns the first result of SelectCells, or the zero Cell.
func SelectCell(cells []Cell, key uint64, preference Preference) Cell {
	return append(SelectCells(cells, key, preference, 1), Cell{})[0]
}
