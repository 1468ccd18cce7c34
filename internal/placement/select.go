// Package placement decides in which cell a user or a relay belongs. Directories
// call SelectUserCells, and gateways call SelectCell for relays (docs/placement.md).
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
	// StateOpen takes users by its weight.
	StateOpen State = iota
	// StateShort waits for relays. It still precedes the cells of a more distant region.
	StateShort
	// StateFull has a weight of zero, or too many users for its relays while it waits for more.
	StateFull
	// StateEmpty has no relay.
	StateEmpty
	// StateSilent has no recent summary.
	StateSilent
	// StateDraining refuses new sessions.
	StateDraining
)

// maxSpillWeight is the weight below which a cell loses its region's precedence, for a share of the users that grows to all at zero.
const maxSpillWeight = SlowWeight / 2

// Cell is what placement knows of a gateway.
type Cell struct {
	Gateway wire.GatewayID
	Region  RegionID
	// Host is the hash of the gateway's first IP address, which the gateways of one machine share.
	Host  uint32
	State State
	// HasBacklog postpones the return of users. It does not change the order of cells.
	HasBacklog bool
	// Weight is the cell's relative share of the keys. With zero it follows the other cells of its state and region.
	Weight float64
}

// IsHealthy reports whether the cell has relays and is not slow, so that it suits as a standby.
func (c Cell) IsHealthy() bool { return c.Weight >= SlowWeight && c.State <= StateFull }

// sortKey orders cells by class, and within a class by weighted rendezvous hashing.
type sortKey struct {
	class int
	score float64
}

func (k sortKey) precedes(other sortKey) bool {
	return k.class < other.class || k.class == other.class && k.score < other.score
}

// SelectUserCells returns the best count cells for user. Cells that can serve come first, then those
// of nearer regions, then those with enough relays, and the rest is the weighted rendezvous order.
// Each user has its own weight below which a cell counts as full, so users leave a slow region gradually.
func SelectUserCells(cells []Cell, user wire.UserID, preference Preference, count int) []Cell {
	return selectCells(make([]Cell, 0, count+1), cells, uint64(user), preference, count, getSpillWeight(user))
}

func getSpillWeight(user wire.UserID) float64 { return maxSpillWeight * hashToUniform(uint64(user), 0) }

// SelectUserCell returns the first result of SelectUserCells, or the zero Cell.
func SelectUserCell(cells []Cell, user wire.UserID, preference Preference) Cell {
	return append(selectCells(make([]Cell, 0, 2), cells, uint64(user), preference, 1, getSpillWeight(user)), Cell{})[0]
}

// SelectCell is SelectUserCell for any key, and for weights on any scale.
func SelectCell(cells []Cell, key uint64, preference Preference) Cell {
	return append(selectCells(make([]Cell, 0, 2), cells, key, preference, 1, 0), Cell{})[0]
}

// hashToUniform returns a value between 0 and 1, both excluded.
func hashToUniform(key uint64, gateway wire.GatewayID) float64 {
	return (float64(rand.NewPCG(key, uint64(gateway)).Uint64()>>12) + 0.5) / (1 << 52)
}

// selectCells fills selected, which is empty and has room for count+1 cells.
func selectCells(selected, cells []Cell, key uint64, preference Preference, count int, minWeight float64) []Cell {
	// zeroWeight keeps the scores finite, so that cells without weight still divide the keys.
	const zeroWeight = 1e-30
	keys := make([]sortKey, 0, 4)
	for index := range cells {
		cell := &cells[index]
		rank := preference.GetRank(cell.Region)
		if rank == unrankedRegion && preference.IsStrict {
			continue
		}
		state, weight, uniform := cell.State, max(cell.Weight, zeroWeight), hashToUniform(key, cell.Gateway)
		if weight < minWeight {
			state = max(state, StateFull)
		}
		// 1-uniform is a lower bound of -log(uniform), which rejects most cells without the logarithm.
		candidate := sortKey{int(max(state, StateShort))<<16 | int(rank)<<8 | int(state), (1 - uniform) / weight}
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
