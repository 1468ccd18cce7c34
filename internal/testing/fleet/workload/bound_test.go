package workload

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/fleet/result"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

func TestBoundOverlapsTheConnectAndSlowStartWithSerialization(t *testing.T) {
	// A round trip takes 110 ms, of which 10 are the destination's, and the response delay is 30 ms.
	// A request has 500 bytes and its response 5,000.
	for name, test := range map[string]struct {
		configure func(s *scenario.Scenario)
		expectedS float64
	}{
		"connect":                   {func(*scenario.Scenario) {}, 0.15},
		"upload hides the connect":  {func(s *scenario.Scenario) { s.UserClasses[0].UplinkKbitS.Value = 200 }, 0.16},
		"TLS":                       {func(s *scenario.Scenario) { s.TrafficClasses[0].TLSHandshake = true }, 0.26},
		"three rounds":              {func(s *scenario.Scenario) { s.DestinationClasses[0].InitialWindowBytes = 1000 }, 0.17},
		"reader slower than a link": {func(s *scenario.Scenario) { s.TrafficClasses[0].ReadLimitKbitS = 400 }, 0.25},
		"download hides the rounds": {func(s *scenario.Scenario) {
			s.DestinationClasses[0].InitialWindowBytes, s.UserClasses[0].DownlinkKbitS.Value = 1000, 800
		}, 0.2},
	} {
		s := parseTestScenario(t, oneRequestPerUser)
		test.configure(s)
		probes := newTestSystem(s, 0, 1).computeResult(t).Phases[0].TrafficClasses[0]
		expectNear(t, name+": bound", probes.BoundP99S, test.expectedS, 1e-6)
		expectNear(t, name+": ratio", probes.BoundRatioP99, float64(probes.P99S)/test.expectedS, 1e-6)
	}
}

func TestBoundOmitsTheSetupOfAnEstablishedFlow(t *testing.T) {
	s := parseTestScenario(t, `arrival = "persistent", requests_per_flow = 0, request_interval_s = 100, request_bytes = 500, response_bytes = 5000, tls_handshake = true`)
	s.Population.UserCount = 50
	probes := newTestSystem(s, 0, 1).computeResult(t).Phases[0].TrafficClasses[0]
	expectNear(t, "bound", probes.BoundP50S, 0.14, 0.001)
	expectNear(t, "ratio", probes.BoundRatioP50, 1, 0.005)
}

func TestFairRelayCarriesOnlyTheShortTraffic(t *testing.T) {
	s, err := scenario.Parse("test.toml", []byte(`
schema_version = 1
run = { measure_end_s = 40, drain_end_s = 60 }
population = { user_count = 10 }
user_class = [{ name = "user", share = 1 }]
relay_class = [{ name = "far", honest_count = 5, rtt_ms = 90, uplink_kbit_s = 800 }, { name = "near", honest_count = 3, rtt_ms = 10, uplink_kbit_s = 800 }]
hostile_group = [{ name = "blackhole", relay_count = 5, relay_class = "near", behavior = "drop" }]
traffic_class = [
  { name = "page", arrival = "poisson", sessions_per_user_s = 0.5, flows_per_session = 2, requests_per_flow = 3, request_bytes = 1000, response_bytes = 9000 },
  { name = "chat", arrival = "persistent", user_share = 0.5, requests_per_flow = 0, request_interval_s = 0.5, request_bytes = 5000, response_bytes = 5000 },
  { name = "bulk", arrival = "poisson", sessions_per_user_s = 1, request_bytes = 1000, response_bytes = 1000000 },
]`))
	if err != nil {
		t.Fatal(err)
	}
	// The near relays carry 300 of 400 kB/s.
	expectNear(t, "RTT in ms", result.Number(computeFairRelayRTT(s))/result.Number(time.Millisecond), 0.75*10+0.25*90, 1e-3)
}
