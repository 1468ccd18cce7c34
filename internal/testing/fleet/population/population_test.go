package population

import (
	"math"
	"net/netip"
	"slices"
	"testing"

	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/wire"
)

func loadPeak(t *testing.T, scale float64) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../../scenarios/peak.toml")
	if err == nil {
		err = s.ApplyScale(scale)
	}
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestLoopbackAddressesAreDistinctAndInvertible(t *testing.T) {
	for _, scale := range []int{1, 40} {
		s := loadPeak(t, float64(scale))
		plan := LoopbackAddresses{s}
		addresses, prefixes := map[netip.Addr]bool{}, map[netip.Prefix]bool{}
		checkAddress := func(address netip.Addr, index int) {
			if addresses[address] || !address.IsLoopback() || plan.GetHostIndex(address) != index {
				t.Fatalf("scale %d: address %s of host %d is reused, not loopback or attributed to %d", scale, address, index, plan.GetHostIndex(address))
			}
			addresses[address] = true
		}
		for index := range s.Population.RelayCount {
			relay := s.GetRelay(index)
			prefixes[netip.PrefixFrom(plan.GetRelayAddress(&relay, 0), 24).Masked()] = true
			for _, generation := range []int{0, 1, 2, 55} {
				checkAddress(plan.GetRelayAddress(&relay, generation), index)
				checkAddress(plan.GetUserAddress(index, min(generation, 3)), index)
			}
		}
		// The blackhole group has 12 relays in 3 prefixes.
		if expected := (1000 - 9) * scale; len(prefixes) != expected {
			t.Errorf("scale %d: %d prefixes, expected %d", scale, len(prefixes), expected)
		}
	}
}

func TestChurnIsStationary(t *testing.T) {
	s := loadPeak(t, 40)
	exitCount, expected := 0.0, 0.0
	for _, index := range ListTargets(s, &scenario.Event{Action: scenario.ActionKillRelays, Target: "router"}) {
		relay := s.GetRelay(index)
		exitCount += float64(len(listExits(s, &relay)))
		expected += s.Run.DrainEndS / relay.Class.LifetimeS.GetMean()
	}
	if !(math.Abs(exitCount/expected-1) < 0.06) {
		t.Errorf("%g exits of relays with Weibull lifetimes, expected about %g", exitCount, expected)
	}
}

func TestColludersKnowEveryIdentityOfTheirGroupOnly(t *testing.T) {
	s := loadPeak(t, 1)
	identities, err := listGroupIdentities(s, 0)
	if err != nil {
		t.Fatal(err)
	}
	for index := range s.Population.RelayCount {
		relay := s.GetRelay(index)
		key, err := deriveRelayKey(s, index, len(listExits(s, &relay)))
		if err != nil || identities[wire.DeriveRelayID(key.Public)] != (relay.GroupIndex == 0) {
			t.Fatalf("last identity of relay %d in group %d is misclassified (error %v)", index, relay.GroupIndex, err)
		}
	}
}

func TestSharesRoundUp(t *testing.T) {
	for share, expected := range map[float64]int{0: 0, 0.001: 1, 0.07: 7, 0.075: 8, 1: 100} {
		s := &scenario.Scenario{Events: []scenario.Event{{Share: share}}}
		if count := len(selectRandom(s, 0, listIndexes(100))); count != expected {
			t.Errorf("share %g selects %d of 100, expected %d", share, count, expected)
		}
	}
	if top := SelectTop([]Traffic{{1, 5}, {2, 9}, {3, 7}}, 2); !slices.Equal(top, []int{2, 3}) {
		t.Errorf("SelectTop = %v, expected [2 3]", top)
	}
}
