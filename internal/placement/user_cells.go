package placement

import (
	"slices"

	"lirra.example/lirra/internal/wire"
)

// UserCellCount is the number of cells among which a user gets a primary and a standby.
const UserCellCount = 3

// ContainsGateway reports whether one of cells is that of gateway.
func ContainsGateway(cells []Cell, gateway wire.GatewayID) bool {
	return slices.ContainsFunc(cells, func(cell Cell) bool { return cell.Gateway == gateway })
}

// IsUserCell reports whether gateway is one of the user's cells in its region, or would be if all live
// cells had the same weight. A user who has flows in a slow, full or draining cell still needs its relays.
func IsUserCell(cells []Cell, user wire.UserID, gateway wire.GatewayID) bool {
	var region Preference
	var liveCells []Cell
	for _, cell := range cells {
		if cell.Gateway == gateway {
			region = RequireRegion(cell.Region)
		}
		if cell.Gateway == gateway || cell.State <= StateFull {
			liveCells = append(liveCells, Cell{Gateway: cell.Gateway, Region: cell.Region, Weight: 1})
		}
	}
	return ContainsGateway(SelectUserCells(liveCells, user, region, UserCellCount), gateway) ||
		ContainsGateway(SelectUserCells(cells, user, region, UserCellCount), gateway)
}

// IsOwnUser is IsUserCell for the gateway's own cell. It holds for everyone before the first SetFleet.
func (r *Redirector) IsOwnUser(user wire.UserID) bool {
	switch snapshot := r.snapshot.Load(); {
	case snapshot == nil:
		return true
	case snapshot.IsIsolated:
		return IsUserCell(snapshot.manifestCells, user, snapshot.Own.Gateway)
	default:
		return IsUserCell(snapshot.cells, user, snapshot.Own.Gateway)
	}
}
