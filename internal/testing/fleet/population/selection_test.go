package population

import (
	"slices"
	"testing"

	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/transport"
)

func TestRankingSkipsGatewaysThatAreDown(t *testing.T) {
	s := &scenario.Scenario{Events: []scenario.Event{{Action: scenario.ActionKillGateways, Selection: scenario.SelectionTopForwardedBytes, Share: 0.5}}}
	counters := []*transport.Counters{{SentBytes: 5}, nil, {SentBytes: 3, ReceivedBytes: 3}, {ReceivedBytes: 9}}
	indexes := SelectOperatorNodes(s, 0, len(counters), 1, func(index int) *transport.Counters { return counters[index] })
	if !slices.Equal(indexes, []int{3, 2}) {
		t.Errorf("SelectOperatorNodes = %v, expected [3 2]", indexes)
	}
}
