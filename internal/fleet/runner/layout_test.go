package runner

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"lirra.example/lirra/internal/fleet/scenario"
)

func loadPeak(t *testing.T, scale float64) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../scenarios/peak.toml")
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

func TestLayoutAssignsEverythingOnce(t *testing.T) {
	s := loadPeak(t, 40)
	event := &scenario.Event{Action: scenario.ActionKillRelays, Target: scenario.All, Share: 0.0125}
	for _, text := range []string{
		"a", "a\nb", strings.Repeat("a\n", 1000), "a gateway\nb directory # comment\nc weight=3\n\nd worker,gateway",
	} {
		hosts, err := parseHosts(text)
		if err != nil {
			t.Fatal(err)
		}
		t.Run(fmt.Sprint(len(hosts), " hosts"), func(t *testing.T) {
			for index := range hosts {
				hosts[index].Address = netip.AddrFrom4([4]byte{127, 9, byte(index >> 8), byte(index)})
			}
			l, err := newLayout(s, hosts, &RunOptions{BasePort: 7000})
			if err != nil {
				t.Fatal(err)
			}
			ownerCounts, totalQuota := make([]int, s.Population.UserCount), 0
			for hostIndex := range hosts {
				for _, partition := range l.listPartitions(s, hostIndex, 0, 1+hostIndex%8) {
					for index := partition.Index; index < len(ownerCounts); index += partition.Count {
						ownerCounts[index]++
					}
				}
				if len(hosts) < 10 {
					totalQuota += l.getRankingQuota(s, event, hostIndex)
				}
			}
			for index, count := range ownerCounts {
				if count != 1 {
					t.Fatalf("user %d runs on %d workers", index, count)
				}
			}
			if len(hosts) < 10 && totalQuota != 500 {
				t.Errorf("quotas add up to %d relays, expected 500", totalQuota)
			}
			addresses := map[netip.AddrPort]bool{}
			for _, node := range append(l.gateways, l.directories...) {
				addresses[node.address] = true
			}
			if len(addresses) != 44 {
				t.Errorf("%d distinct addresses, expected 40 gateways and 4 directories", len(addresses))
			}
		})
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
