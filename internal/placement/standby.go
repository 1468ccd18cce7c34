package placement

import (
	"slices"

	"lirra.example/lirra/internal/wire"
)

// Standbys are the gateways whose relays a sender knows, in the order in which it would fail over. A missing one is zero.
type Standbys [2]wire.GatewayID

// Encode returns the Subject of a wire.MessagePrimary.
func (s Standbys) Encode() uint64 { return uint64(s[0]) | uint64(s[1])<<32 }

// DecodeStandbys reverses Standbys.Encode.
func DecodeStandbys(encoded uint64) Standbys {
	return Standbys{wire.GatewayID(encoded), wire.GatewayID(encoded >> 32)}
}

// OrderStandbys sorts a user's other cells, which are in the order of SelectUserCells. Healthy ones precede the others,
// and then those that would survive the loss of primary's machine.
func OrderStandbys(primary Cell, cells []Cell) (standbys Standbys) {
	getRank := func(cell Cell) (rank int) {
		if !cell.IsHealthy() {
			rank = 2
		}
		if cell.Host == primary.Host {
			rank++
		}
		return rank
	}
	slices.SortStableFunc(cells, func(a, b Cell) int { return getRank(a) - getRank(b) })
	for index, cell := range cells[:min(len(cells), len(standbys))] {
		standbys[index] = cell.Gateway
	}
	return standbys
}
