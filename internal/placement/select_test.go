package placement

import (
	"fmt"
	"math"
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
	cells, counts := []Cell{{Gateway: 1}, {Gateway: 2, Weight: 1}, {Gateway: 3, Weight: 0.5}, {Gateway: 4, Weight: 7.5}}, map[wire.GatewayID]float64{}
	for key := range uint64(keyCount) {
		counts[SelectCell(cells, key, Preference{}).Gateway]++
	}
	for gateway, share := range map[wire.GatewayID]float64{1: 0.1, 2: 0.1, 3: 0.05, 4: 0.75} {
		if math.Abs(counts[gateway]/keyCount-share) > 0.01 {
			t.Errorf("gateway %d has %v of %d keys, expected a share of %v", gateway, counts[gateway], keyCount, share)
		}
	}
}

func TestSelectionIsAPrefixOfAnOrderThatSurvivesRemovals(t *testing.T) {
	cells := ListCells(newManifest(40))
	for key := range uint64(1000) {
		expected := slices.DeleteFunc(SelectCells(cells, key, Preference{}, len(cells)), func(cell Cell) bool { return cell.Gateway <= 20 })[:3]
		if actual := SelectCells(cells[20:], key, Preference{}, 3); !slices.Equal(actual, expected) {
			t.Fatalf("key %d selects %v, expected %v", key, actual, expected)
		}
	}
}

func TestStatesAndRegionsPrecedeTheHash(t *testing.T) {
	const near, far, unmeasured RegionID = 1, 2, 3
	expected := []Cell{
		{Region: near}, {Region: near, State: StateFull}, {Region: far}, {Region: unmeasured}, {Region: near, State: StateOverloaded},
		{Region: far, State: StateOverloaded}, {Region: far, State: StateEmpty}, {Region: near, State: StateSilent}, {Region: near, State: StateDraining},
	}
	for index := range expected {
		expected[index].Gateway = wire.GatewayID(index + 1)
	}
	cells, preference := slices.Concat(expected[4:], expected[:4]), RankRegions(map[RegionID]time.Duration{near: 0, far: time.Second})
	for key := range uint64(100) {
		if actual := SelectCells(cells, key, preference, len(cells)); !slices.Equal(actual, expected) {
			t.Fatalf("key %d has the order %v", key, actual)
		}
		if actual := SelectCells(cells, key, RequireRegion(unmeasured), 3); !slices.Equal(actual, expected[3:4]) {
			t.Fatalf("a strict preference selects %v", actual)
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

func BenchmarkSelectCells(b *testing.B) {
	for _, gatewayCount := range []int{40, 1200} {
		b.Run(fmt.Sprint(gatewayCount), func(b *testing.B) {
			cells := ListCells(newManifest(gatewayCount))
			for key := uint64(0); b.Loop(); key++ {
				SelectCells(cells, key, Preference{}, 3)
			}
		})
	}
}
