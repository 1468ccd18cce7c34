package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
)

func TestSlowResponsesKeepTheirRankInSaturatedCell(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, seed uint64) {
		n, config := newPooledCell(t, seed, 8, wire.Mbit)
		var transfer *flow
		for range 30 {
			transfer = n.addUser(config).openFlow(planDownload(3_000_000))
		}
		n.world.RunFor(40 * time.Second)
		n.require(transfer.gateway.Machine.GetStatus().Saturated, "the transfers have not saturated the cell")
		// An equal share would take 100 s for these objects of a page.
		var objects []*flow
		for range 8 {
			objects = append(objects, n.users[0].openFlow(planDownload(400_000)))
		}
		n.world.RunFor(28 * time.Second)
		for _, object := range objects {
			object.expectSuccess(time.Millisecond)
		}
	})
}
