package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

func newManifest(gatewayCount int) *identity.Manifest {
	manifest := &identity.Manifest{}
	for index := range gatewayCount {
		manifest.Gateways = append(manifest.Gateways, identity.GatewayEntry{ID: wire.GatewayID(index + 1)})
	}
	return manifest
}

func TestKeysFollowTheWeights(t *testing.T) {
	const keyCount = 40_000
	cells, counts := []Cell{{Gateway: 5}, {Gateway: 1, Weight: 1}, {Gateway: 2, Weight: 1}, {Gateway: 3, Weight: 0.5}, {Gateway: 4, Weight: 7.5}}, map[wire.GatewayID]float64{}
	for key := range uint64(keyCount) {
		counts[SelectCell(cells, key, Preference{}).Gateway]++
	}
	for gateway, share := range map[wire.GatewayID]float64{1: 0.1, 2: 0.1, 3: 0.05, 4: 0.75, 5: 0} {
		if math.Abs(counts[gateway]/keyCount-share) > 0.01 {
			t.Errorf("gateway %d has %v of %d keys, expected a share of %v", gateway, counts[gateway], keyCount, share)
		}
	}
}

func TestSelectionIsAPrefixOfAnOrderThatSurvivesRemovals(t *testing.T) {
	cells := ListCells(newManifest(40))
	for key := range wire.UserID(1000) {
		expected := slices.DeleteFunc(SelectUserCells(cells, key, Preference{}, len(cells)), func(cell Cell) bool { return cell.Gateway <= 20 })[:3]
		if actual := SelectUserCells(cells[20:], key, Preference{}, 3); !slices.Equal(actual, expected) {
			t.Fatalf("key %d selects %v, expected %v", key, actual, expected)
		}
	}
}

func TestStatesAndRegionsPrecedeTheHash(t *testing.T) {
	const near, far, unmeasured RegionID = 1, 2, 3
	expected := []Cell{
		{Region: near}, {Region: near, State: StateShort}, {Region: far}, {Region: unmeasured}, {Region: near, State: StateFull},
		{Region: far, State: StateFull}, {Region: far, State: StateEmpty}, {Region: near, State: StateSilent}, {Region: near, State: StateDraining},
	}
	for index := range expected {
		expected[index].Gateway, expected[index].Weight = wire.GatewayID(index+1), 1
	}
	cells, preference := slices.Concat(expected[4:], expected[:4]), RankRegions(map[RegionID]time.Duration{near: 0, far: time.Second})
	for key := range wire.UserID(100) {
		if actual := SelectUserCells(cells, key, preference, len(cells)); !slices.Equal(actual, expected) {
			t.Fatalf("key %d has the order %v", key, actual)
		}
		if actual := SelectUserCells(cells, key, RequireRegion(unmeasured), 3); !slices.Equal(actual, expected[3:4]) {
			t.Fatalf("a strict preference selects %v", actual)
		}
	}
}

func TestUsersLeaveASlowRegionGradually(t *testing.T) {
	const userCount = 10_000
	preference := RankRegions(map[RegionID]time.Duration{1: 0, 2: time.Second})
	for weight, expectedShare := range map[float64]float64{1: 1, maxSpillWeight: 1, maxSpillWeight / 2: 0.5, 0: 0} {
		cells, count := []Cell{{Gateway: 1, Region: 1, Weight: weight}, {Gateway: 2, Region: 2, Weight: 1}}, 0.0
		for user := range wire.UserID(userCount) {
			if SelectUserCell(cells, user, preference).Gateway == 1 {
				count++
			}
		}
		if math.Abs(count/userCount-expectedShare) > 0.02 {
			t.Errorf("weight %v keeps %v of %d users, expected a share of %v", weight, count, userCount, expectedShare)
		}
	}
}

// The weights of other cells cannot show a user the cells behind its third healthy one.
func TestWeightsRevealOnlyCellsBeforeTheThirdHealthyOne(t *testing.T) {
	random, equalCells := rand.New(rand.NewPCG(1, 1)), ListCells(newManifest(40))
	for user := range wire.UserID(2000) {
		order, healthyCount := SelectUserCells(equalCells, user, Preference{}, len(equalCells)), 0
		var allowed []wire.GatewayID
		for index := range order {
			if healthyCount < 3 {
				allowed = append(allowed, order[index].Gateway)
			}
			if order[index].Weight = min(2*random.Float64(), 1); order[index].Weight == 1 {
				healthyCount++
			}
		}
		for _, cell := range SelectUserCells(order, user, Preference{}, 3) {
			if !slices.Contains(allowed, cell.Gateway) {
				t.Fatalf("user %d got gateway %d, expected one of %v", user, cell.Gateway, allowed)
			}
		}
	}
}

func TestSimilarRoundTripsShareARank(t *testing.T) {
	actual := RankRegions(map[RegionID]time.Duration{1: 90 * time.Millisecond, 2: 30 * time.Millisecond, 3: 40 * time.Millisecond, 4: 50 * time.Millisecond})
	if expected := []RegionRank{{2, 0}, {3, 0}, {4, 2}, {1, 3}}; !slices.Equal(actual.Ranks, expected) {
		t.Errorf("ranks = %v, expected %v", actual.Ranks, expected)
	}
}

func FuzzParsePreference(f *testing.F) {
	f.Add(RequireRegion(GetRegionID("eu")).Append(nil))
	f.Add([]byte{255})
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed := ParsePreference(data)
		if len(parsed.Ranks) > MaxRegionCount || !reflect.DeepEqual(ParsePreference(parsed.Append(nil)), parsed) {
			t.Errorf("%+v is too long or changes in a round trip", parsed)
		}
	})
}

func BenchmarkSelectUserCells(b *testing.B) {
	for _, gatewayCount := range []int{40, 1200} {
		b.Run(fmt.Sprint(gatewayCount), func(b *testing.B) {
			cells := ListCells(newManifest(gatewayCount))
			for key := wire.UserID(0); b.Loop(); key++ {
				SelectUserCells(cells, key, Preference{}, 3)
			}
		})
	}
}
