package population

import (
	"slices"
	"testing"

	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/transport"
)

func TestRankingSkipsGatewaysThatAreDown(t *testing.T) {
	s := &scenario.Scenario{Events: []scenario.Event{{Action: scenario.ActionKillGateways, Selection: scenario.SelectionTopForwardedBytes, Target: scenario.All, Share: 0.5}}}
	counters := []*transport.Counters{{SentBytes: 5}, nil, {SentBytes: 3, ReceivedBytes: 3}, {ReceivedBytes: 9}}
	indexes := SelectOperatorNodes(s, 0, OperatorRegions{Gateways: make([]int, len(counters))}, func(index int) *transport.Counters { return counters[index] })
	if !slices.Equal(indexes, []int{3, 2}) {
		t.Errorf("SelectOperatorNodes = %v, expected [3 2]", indexes)
	}
}

func TestEventsTargetARegion(t *testing.T) {
	s, err := scenario.Load("../../../../scenarios/every-field-key.toml")
	if err != nil {
		t.Fatal(err)
	}
	for eventIndex, expected := range map[int]int{1: 300, 2: 938} {
		if count := len(ListTargets(s, &s.Events[eventIndex])); count < expected-3 || count > expected+3 {
			t.Errorf("%+v has %d targets, expected %d", s.Events[eventIndex], count, expected)
		}
	}
	regions := OperatorRegions{Gateways: []int{0, 3, 2, 3}, Directories: []int{0, 2, 3}}
	for eventIndex, expected := range map[int][]int{4: {1, 3}, 5: {2}} {
		if indexes := slices.Sorted(slices.Values(SelectOperatorNodes(s, eventIndex, regions, nil))); !slices.Equal(indexes, expected) {
			t.Errorf("%+v selects %v, expected %v", s.Events[eventIndex], indexes, expected)
		}
	}
}
