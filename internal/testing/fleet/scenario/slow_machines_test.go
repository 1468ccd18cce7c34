package scenario

import (
	"math"
	"slices"
	"strings"
	"testing"
)

func TestSlowMachineErrorsNameKeyAndValue(t *testing.T) {
	text := readScenarioText(t, "every-slow-key")
	for _, testCase := range [][3]string{
		{"relays_per_gateway = 16", "relays_per_gateway = 0", "population.relays_per_gateway = 0"},
		{`name = "paused", `, "", `slow_gateway[0].name = ""`},
		{`"limited"`, `"paused"`, `slow_gateway[1].name = "paused"`},
		{"share = 0.5, start_s = 2", "share = 0, start_s = 2", "slow_gateway[paused].share = 0"},
		{"pause_share = 0.3", "pause_share = 0", "slow_gateway[paused].pause_share = 0"},
		{"pause_share = 0.3", "pause_share = 1", "slow_gateway[paused].pause_share = 1"},
		{"pause_share = 0.3", "pause_share = 0.3, queue_ms = 5", "slow_gateway[paused].queue_ms = 5"},
		{"mean = 40", "mean = 0", "slow_gateway[paused].pause_ms = 0"},
		{"start_s = 2", "start_s = 20", "slow_gateway[paused].start_s = 20"},
		{"share_offset = 0.5", "share_offset = 0.6", "slow_gateway[limited].share_offset = 0.6"},
		{`"out"`, `"up"`, `slow_gateway[limited].direction = "up"`},
		{"queue_ms = 3, ", "", "shared_link[shallow].queue_ms = 0"},
		{"queue_ms = 3", "queue_ms = 1e9", "shared_link[shallow].queue_ms = 1e+09"},
		{"user_share = 0.5, link", "link", "shared_link[shallow].user_share = 0"},
		{"link_count = 2", "link_count = 0", "shared_link[shallow].link_count = 0"},
		{"bytes_per_user_s = 40000", "bytes_per_user_s = 0", "shared_link[shallow].packets_per_user_s = 0"},
		{"relay_share = 0.5", "relay_share = 0.6", "shared_link[deep].share_offset = 0.5"},
		{`"deep"`, `"shallow"`, `shared_link[1].name = "shallow"`},
	} {
		if _, err := parseText(strings.Replace(text, testCase[0], testCase[1], 1)); err == nil || !strings.Contains(err.Error(), testCase[2]) {
			t.Errorf("error = %v, expected %q", err, testCase[2])
		}
	}
}

func TestPausesTakeTheirShareOfTheirWindow(t *testing.T) {
	s := mustParse(t, `extends = "peak.toml"
slow_gateway = [{ name = "a", share = 0.25, start_s = 20, duration_s = 150, pause_share = 0.4, pause_ms = { kind = "exponential", mean = 20 } }]`)
	for s.Seed = range 20 {
		pausedS, counts, endS := map[int]float64{}, map[int]float64{}, map[int]float64{}
		for _, pause := range s.ListGatewayPauses(8) {
			index := pause.GatewayIndex
			if pause.Window[0] < max(20, endS[index]) || pause.Window[1] > 170 {
				t.Fatalf("seed %d: %+v is outside of 20 to 170 s, or before %v s", s.Seed, pause, endS[index])
			}
			pausedS[index], counts[index], endS[index] = pausedS[index]+pause.Window.GetSeconds(), counts[index]+1, pause.Window[1]
		}
		for _, index := range s.ListSlowGateways(&s.SlowGateways[0], 8) {
			if len(pausedS) != 2 || math.Abs(pausedS[index]-60) > 4 || math.Abs(counts[index]-3000) > 200 {
				t.Errorf("seed %d: paused seconds = %v in %v pauses, expected 60 in 3,000 for 2 gateways", s.Seed, pausedS, counts)
			}
		}
	}
}

func TestAdjacentSharesDivideAllHostsEvenly(t *testing.T) {
	s := mustParse(t, `extends = "peak.toml"
shared_link = [
  { name = "a", user_share = 0.3, relay_share = 0.3, packets_per_user_s = 1, queue_ms = 1 },
  { name = "b", share_offset = 0.3, user_share = 0.7, relay_share = 0.7, link_count = 2, packets_per_user_s = 1, queue_ms = 1 },
]`)
	for s.Seed = range 20 {
		var allUsers, allRelays []int
		for _, expected := range []struct{ entryIndex, linkIndex, relayCount int }{{0, 0, 300}, {1, 0, 350}, {1, 1, 350}} {
			users, relays := s.ListLinkMembers(&s.SharedLinks[expected.entryIndex], expected.linkIndex)
			allUsers, allRelays = append(allUsers, users...), append(allRelays, relays...)
			fiberCount := len(slices.DeleteFunc(slices.Clone(relays), func(index int) bool { return s.GetRelay(index).Class.Name != "fiber" }))
			if len(relays) != expected.relayCount || math.Abs(float64(len(users))-3.75*float64(len(relays))) > 1 || math.Abs(float64(fiberCount)-0.025*float64(len(relays))) > 2 {
				t.Errorf("seed %d, %+v: %d users and %d relays, of which %d have fiber", s.Seed, expected, len(users), len(relays), fiberCount)
			}
		}
		slices.Sort(allUsers)
		slices.Sort(allRelays)
		if userCount, relayCount := len(slices.Compact(allUsers)), len(slices.Compact(allRelays)); userCount != 3750 || relayCount != 1000 {
			t.Errorf("seed %d: the links have %d distinct users and %d distinct relays, expected all", s.Seed, userCount, relayCount)
		}
	}
}
