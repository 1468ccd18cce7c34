package runner

import (
	"strings"
	"testing"

	"lirra.example/lirra/internal/testing/fleet/scenario"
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

func TestGatewayCount(t *testing.T) {
	for _, test := range []struct {
		scale, killedShare float64
		expectedCount      int
	}{{0.1, 0, 1}, {2, 0, 2}, {40, 0, 40}, {0.1, 0.25, 4}, {3, 0.25, 4}, {3, 0.5, 6}, {3, 1, 4}, {40, 0.1, 43}} {
		s := loadPeak(t, test.scale)
		if test.killedShare > 0 {
			s.Events = []scenario.Event{{Action: scenario.ActionKillGateways, Share: test.killedShare}}
		}
		if count := getGatewayCount(s); count != test.expectedCount {
			t.Errorf("%+v: gateway count = %d", test, count)
		}
	}
}

func TestHostsFileErrorsNameTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"# empty": "no host", "a\nb gatway": `line 2: unknown field "gatway"`, "a weight=0": `line 1: weight "0"`,
	} {
		if _, err := parseHosts(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("parseHosts(%q) error = %v, expected %q", text, err, expected)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add("a worker weight=2\nb gateway,directory # c\n")
	f.Fuzz(func(t *testing.T, text string) {
		hosts, _ := parseHosts(text)
		for _, host := range hosts {
			if host.Name == "" || host.Weight < 1 || host.Weight > maxHostWeight {
				t.Errorf("invalid host %+v", host)
			}
		}
	})
}
