package workload

import (
	"io"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

func TestIdealSystemMatchesTheIdealWithTLSAndSlowStart(t *testing.T) {
	for _, test := range []struct {
		usesTLS                      bool
		initialWindowBytes           int
		expectedS, expectedByteCount float64
	}{
		// A round trip takes 110 ms, of which 10 are the destination's, and the response delay is 30 ms.
		{true, 0, 0.36, 11_800},
		{false, 5000, 0.25, 5500},
		{false, 1000, 0.27, 5500},
		// The handshake takes three rounds, and leaves a window of 4,000 bytes.
		{true, 1000, 0.39, 11_800},
	} {
		s := parseTestScenario(t, oneRequestPerUser+`, close_mode = "server_close"`)
		s.TrafficClasses[0].TLSHandshake, s.DestinationClasses[0].InitialWindowBytes = test.usesTLS, test.initialWindowBytes
		summary := newTestSystem(s, 0, 1).computeResult(t).Summary
		expectNoViolation(t, &summary)
		expectNear(t, "p99", summary.ProbeP99S, test.expectedS, 1e-6)
		expectNear(t, "ideal p99", summary.IdealProbeP99S, test.expectedS, 1e-6)
		expectNear(t, "offered bytes per flow", summary.OfferedMbitS*40e6/80, test.expectedByteCount, 1e-6)
		expectNear(t, "goodput bytes per flow", summary.GoodputMbitS*40e6/80, test.expectedByteCount, 1e-6)
	}
}

func TestIdealUsesTheLinkAtTheScheduledTimeAndTheNearestGateway(t *testing.T) {
	system := newTestSystem(parseTestScenario(t, oneRequestPerUser, `
region = [{ name = "home", user_share = 1, relay_share = 1 }, { name = "far", gateway_share = 1 }, { name = "near", gateway_share = 1 }]
region_link = [{ regions = ["home", "far"], rtt_ms = 90 }, { regions = ["near", "home"], rtt_ms = 45 }, { regions = ["near", "far"] }]`), 0, 1)
	scheduledTime := system.world.Now().Add(time.Second)
	for _, user := range system.users {
		user.getLinkState = func(now machine.Time) LinkState {
			return LinkState{RTT: 100*time.Millisecond + now.Sub(scheduledTime), UplinkBytesPerS: 50_000, DownlinkBytesPerS: 100_000}
		}
	}
	summary := system.computeResult(t).Summary
	expectNear(t, "ideal p99", summary.IdealProbeP99S, 2*(0.1+0.03+0.02+0.01+0.045)+0.03+0.01+0.05, 1e-6)
	expectNear(t, "p99 of the ratios", summary.ProbeRatioP99, 0.5, 1e-6)
}

func TestOriginResetIsNoFailureUnlessItBecomesAnEOF(t *testing.T) {
	const keys = `arrival = "poisson", sessions_per_user_s = 2, request_bytes = 500, response_bytes = 5000, origin_reset_share = 1, close_mode = "server_close"`
	system := newTestSystem(parseTestScenario(t, keys), 0, 1)
	summary := system.computeResult(t).Summary
	expectNoViolation(t, &summary)
	expectNear(t, "offered bytes per flow", float64(summary.OfferedMbitS)*40e6/8/float64(system.openCount), 3000, 200)
	expectNear(t, "goodput", summary.GoodputMbitS, float64(summary.OfferedMbitS), float64(summary.OfferedMbitS)/50)

	system = newTestSystem(parseTestScenario(t, keys), 0, 1)
	system.configure = func(connection *testConnection) { connection.endError = io.EOF }
	summary = system.computeResult(t).Summary
	expectNear(t, "truncations", summary.SilentTruncationCount, float64(system.openCount), 0)
}

func TestRequestWithoutTimeoutFailsIfItsFINNeverArrives(t *testing.T) {
	system := newTestSystem(parseTestScenario(t, oneRequestPerUser+`, close_mode = "server_close"`), 0, 1)
	system.configure = func(connection *testConnection) { connection.endError = machine.ErrWouldBlock }
	summary := system.computeResult(t).Summary
	expectNear(t, "failed requests", summary.FailedRequestFraction, 1, 0)
	expectNear(t, "failed share of the slowest probes", summary.SlowestProbes.FailedShare, 1, 0)
}

func TestRequestWithoutTimeoutMayAwaitItsResponseDelay(t *testing.T) {
	s := parseTestScenario(t, oneRequestPerUser+`, destination = "long_poll"`)
	s.Population.LongPollDelayS.Value = 100
	summary := newTestSystem(s, 0, 1).computeResult(t).Summary
	expectNoViolation(t, &summary)
}
