package virtual

import (
	"math"
	"strings"
	"testing"

	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/testing/fleet/policy"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/result"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// tracedScenario has no queue, jitter or loss. One way takes 25 + 15 + 10 ms.
const tracedScenario = `
schema_version = 1
run = { measure_start_s = 4, measure_end_s = 20, drain_end_s = 28, operator_rtt_ms = 20 }
population = { user_count = 10 }
relay_class = [{ name = "relay", honest_count = 20, rtt_ms = 30, uplink_kbit_s = 50000, downlink_ratio = 1, queue_ms = 200 }]
user_class = [{ name = "user", share = 1, rtt_ms = 50, uplink_kbit_s = 100000, downlink_kbit_s = 100000, queue_ms = 500 }]
destination_class = [{ name = "near", share = 1, rtt_ms = 10, response_delay_ms = 30 }]
traffic_class = [{ name = "probe", arrival = "poisson", sessions_per_user_s = 0.5, request_bytes = 500, response_bytes = 1000 }]
`

func runTracedScenario(t *testing.T, configure func(s *scenario.Scenario)) *result.Result {
	t.Helper()
	s, err := scenario.Parse("traced.toml", []byte(tracedScenario))
	if err != nil {
		t.Fatal(err)
	}
	configure(s)
	output, err := Run(t.Context(), Config{
		Scenario: s, Policy: policy.Adaptive, Regions: population.OperatorRegions{Gateways: []int{0}, Directories: []int{0}}, ThreadCount: 2,
		FastOpen: sender.FastOpenTLS,
	})
	if err != nil {
		t.Fatal(err)
	}
	return result.Evaluate(s, output, result.RunInfo{})
}

func TestCausesMatchTheEmulatedConditions(t *testing.T) {
	t.Parallel()
	type bounds struct{ minMs, maxMs result.Number }
	for name, test := range map[string]struct {
		configure   func(s *scenario.Scenario)
		usesSlowest bool
		expected    map[string]bounds
	}{
		"distance": {configure: func(*scenario.Scenario) {}, expected: map[string]bounds{
			"open": {100, 110}, "origin": {49, 51}, "propagation": {99, 101}, "user_link": {0, 1}, "relay": {0, 8}, "pacing": {0, 2}, "recovery": {0, 0},
		}},
		"early reply with TLS": {configure: func(s *scenario.Scenario) { s.TrafficClasses[0].TLSHandshake = true }, expected: map[string]bounds{
			"open": {0, 1}, "origin": {59, 61}, "propagation": {199, 201},
		}},
		"slow start": {configure: func(s *scenario.Scenario) { s.DestinationClasses[0].InitialWindowBytes = 150 }, expected: map[string]bounds{
			"origin": {69, 71}, "propagation": {99, 101}, "pacing": {0, 3},
		}},
		"slow user": {configure: func(s *scenario.Scenario) { s.UserClasses[0].DownlinkKbitS.Value = 200 }, expected: map[string]bounds{
			"user_link": {40, 90}, "relay": {0, 8},
		}},
		"relays with jitter": {configure: func(s *scenario.Scenario) { s.RelayClasses[0].JitterMs = 30 }, expected: map[string]bounds{
			"user_link": {0, 1}, "relay": {25, 70}, "propagation": {99, 101},
		}},
		"slow relays": {configure: func(s *scenario.Scenario) {
			s.RelayClasses[0].UplinkKbitS.Value, s.TrafficClasses[0].SessionsPerUserS, s.TrafficClasses[0].ResponseBytes.Value = 300, 0.1, 200_000
		}, expected: map[string]bounds{"pacing": {300, 5000}, "user_link": {0, 2}}},
		"parallel flows": {configure: func(s *scenario.Scenario) {
			class := &s.TrafficClasses[0]
			s.UserClasses[0].DownlinkKbitS.Value, class.SessionsPerUserS, class.FlowsPerSession.Value, class.ResponseBytes.Value = 2000, 0.1, 6, 50_000
		}, usesSlowest: true, expected: map[string]bounds{"other_flows": {400, 6000}}},
		"loss": {configure: func(s *scenario.Scenario) {
			s.UserClasses[0].LossFraction, s.TrafficClasses[0].ResponseBytes.Value = 0.1, 200_000
		}, expected: map[string]bounds{"recovery": {50, 2000}}},
	} {
		probes := runTracedScenario(t, test.configure).Phases[0].TrafficClasses[0]
		group := probes.Typical
		if test.usesSlowest {
			group = probes.Slowest
		}
		for cause, expected := range test.expected {
			if value, found := group.CausesS[cause]; !found || 1000*value < expected.minMs || 1000*value > expected.maxMs {
				t.Errorf("%s: %s took %v ms, expected %v to %v; all causes in seconds: %v", name, cause, 1000*value, expected.minMs, expected.maxMs, group.CausesS)
			}
		}
		var sumS result.Number
		for _, value := range group.CausesS {
			sumS += value
		}
		if math.Abs(float64(sumS-group.MeanS)) > 1e-4 || group.CausesS["other"] > 0.005 {
			t.Errorf("%s: the causes %v sum to %v s, expected %v s with under 5 ms of other", name, group.CausesS, sumS, group.MeanS)
		}
	}
}

// The sessions' own counters include the warm-up and the drain, which are short here.
func TestCensusMatchesTheCountersOfTheSessions(t *testing.T) {
	t.Parallel()
	const userSeconds = 10 * 30
	evaluated := runTracedScenario(t, func(s *scenario.Scenario) {
		s.Run.MeasureStartS, s.Run.MeasureEndS, s.Run.DrainEndS = 0, 30, 30
		s.UserClasses[0].LossFraction, s.TrafficClasses[0].ResponseBytes.Value = 0.03, 100_000
	})
	datagrams := evaluated.Phases[0].Datagrams
	for _, end := range []string{"sender", "gateway"} {
		var count float64
		for purpose, rate := range datagrams {
			if strings.HasPrefix(purpose, end+":") {
				count += float64(rate.CountPerUserS) * userSeconds
			}
		}
		if expected := evaluated.Summary.Counters[end+".transport.sent_packets"]; count > expected+1 || count < 0.8*expected {
			t.Errorf("the census has %v packets of the %s, expected a little under %v", count, end, expected)
		}
		if _, found := datagrams[end+": unknown frame"]; found {
			t.Errorf("the %s sent a frame that package trace does not parse", end)
		}
	}
	if dataBytes := datagrams["gateway: data"].BytesPerUserS * 10 / result.BytesPerMbit; dataBytes < evaluated.Summary.GoodputMbitS || dataBytes > 1.1*evaluated.Summary.GoodputMbitS {
		t.Errorf("the gateway's data has %v Mbit/s, expected the goodput of %v and headers", dataBytes, evaluated.Summary.GoodputMbitS)
	}
	for _, purpose := range []string{"gateway: resend or copy", "sender: acknowledgment", "relay's heartbeat"} {
		if datagrams[purpose].CountPerUserS == 0 {
			t.Errorf("no datagram has the purpose %q: %v", purpose, datagrams)
		}
	}
}

func TestOfferByteFractionMatchesTheSendersCounter(t *testing.T) {
	t.Parallel()
	summary := runTracedScenario(t, func(s *scenario.Scenario) {
		s.Run.MeasureStartS, s.Run.MeasureEndS, s.Run.DrainEndS, s.RelayClasses[0].HonestCount, s.Population.RelayCount = 0, 30, 30, 100, 100
		s.RelayClasses[0].UplinkKbitS.Value, s.TrafficClasses[0].SessionsPerUserS, s.TrafficClasses[0].ResponseBytes.Value = 300, 0.05, 2_000_000
	}).Summary
	relayBytes := float64(summary.RelayBytesPerGoodputByte*summary.GoodputMbitS) * result.BytesPerMbit * 30
	if actual, expected := float64(summary.OfferByteFraction)*relayBytes, summary.Counters["sender.window.offer_bytes"]; expected == 0 || math.Abs(actual-expected) > 1 {
		t.Errorf("offer_byte_fraction amounts to %v bytes, expected the senders' positive count of %v", actual, expected)
	}
}
