package placement_test

import (
	"testing"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/wire"
)

func TestGatewayOwnsThreeInFortyUsers(t *testing.T) {
	const cellCount, userCount = 40, 4000
	manifest := &identity.Manifest{}
	for id := range wire.GatewayID(cellCount) {
		manifest.Gateways = append(manifest.Gateways, identity.GatewayEntry{ID: id + 1})
	}
	cells := placement.ListCells(manifest)
	for _, isIsolated := range []bool{false, true} {
		var redirector placement.Redirector
		fleet := placement.Fleet{Manifest: manifest, Own: cells[0], IsIsolated: isIsolated}
		if !isIsolated {
			fleet.Others = append(fleet.Others, cells[1:]...)
		}
		redirector.SetFleet(fleet)
		ownCount := 0
		for user := range wire.UserID(userCount) {
			if isOwn := redirector.IsOwnUser(user); isOwn {
				ownCount++
			} else if placement.IsUserCell(cells, user, cells[0].Gateway) {
				t.Fatalf("a directory lists the cell to user %d, whom its gateway does not own", user)
			}
		}
		if ownCount > userCount*(placement.UserCellCount+1)/cellCount {
			t.Errorf("isIsolated = %t: the gateway owns %d of %d users", isIsolated, ownCount, userCount)
		}
	}
}
