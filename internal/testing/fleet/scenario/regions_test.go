package scenario

import (
	"slices"
	"strings"
	"testing"
)

func TestNodesFollowTheFlowsAndThenTheShares(t *testing.T) {
	s := mustParse(t, `extends = "field.toml"`)
	for _, test := range []struct {
		minCount  int
		flowCount float64
		expected  []int
	}{
		{1, 0, []int{0, 2, 3}},
		// The users of middle_east are nearest to europe, which then has 18,000 flows.
		{1, 45_000, []int{0, 0, 2, 3}},
		{10, 0, []int{0, 0, 0, 0, 2, 2, 2, 3, 3, 3}},
	} {
		if actual := s.PlaceNodes(test.minCount, test.flowCount); !slices.Equal(actual, test.expected) {
			t.Errorf("%+v: region indexes = %v", test, actual)
		}
	}
}

func TestInvalidRegionsAreRejected(t *testing.T) {
	const link = `{ regions = ["america", "asia"], rtt_ms = 190 },`
	for _, test := range [][3]string{
		{link, "", `regions = ["america", "asia"]`},
		{link, link + `{ regions = ["asia", "america"] },`, "region_link[6].regions"},
		{`["america", "asia"]`, `["america", "africa"]`, "two different regions"},
		{`["america", "asia"]`, `["asia"]`, "two different regions"},
		{`name = "asia"`, `name = "europe"`, "a unique name"},
	} {
		if _, err := parseText(strings.Replace(readScenarioText(t, "field"), test[0], test[1], 1)); err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("error = %v, expected %q", err, test[2])
		}
	}
}
