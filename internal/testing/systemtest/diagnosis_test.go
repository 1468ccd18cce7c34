package systemtest

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/latency"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

const endlessSize = 1 << 30

func (u *userNode) getReport() discovery.UserReport {
	cell := u.network.deployment.Gateways[0]
	reports := cell.Machine.ListUsers(cell.Process.Now())
	index := slices.IndexFunc(reports, func(report discovery.UserReport) bool { return report.User == u.credential.Certificate.User })
	u.network.require(index >= 0, "the gateway has no report of %v", u)
	return reports[index]
}

func (n *network) getCellSummary() discovery.CellSummary {
	cell := n.deployment.Gateways[0]
	return cell.Machine.BuildTable(cell.Process.Now()).Summary
}

// startUser returns a connected user with 20 to 60 ms of delay, unless config has its own.
func (n *network) startUser(config link.Config) *userNode {
	if config.Delay == 0 {
		config.Delay = drawBetween(n, 20*time.Millisecond, 60*time.Millisecond)
	}
	user := n.addUser(config)
	n.waitUntil(20*time.Second, "the session", user.isConnected)
	return user
}

// startDownload returns a new user with one flow of plan, in a cell with 24 further relays.
func startDownload(t *testing.T, seed uint64, config func(*network) link.Config, plan flowPlan) *userNode {
	n, _ := newPooledCell(t, seed, 24, 2*wire.Mbit)
	user := n.startUser(config(n))
	user.openFlow(plan)
	return user
}

func TestReportNamesTheLimit(t *testing.T) {
	download, drawFastLink := planDownload(endlessSize), func(*network) link.Config { return link.Config{} }
	for _, test := range []struct {
		name      string
		expected  discovery.Limit
		startUser func(t *testing.T, seed uint64) *userNode
	}{
		{"link", discovery.LimitLink, func(t *testing.T, seed uint64) *userNode {
			return startDownload(t, seed, func(n *network) link.Config {
				return link.Config{DownlinkRate: drawBetween(n, 500*wire.Kbit, 8*wire.Mbit), QueueDuration: drawBetween(n, 20*time.Millisecond, 500*time.Millisecond)}
			}, download)
		}},
		{"loss", discovery.LimitLoss, func(t *testing.T, seed uint64) *userNode {
			return startDownload(t, seed, func(n *network) link.Config { return link.Config{LossFraction: float64(drawBetween(n, 12, 25)) / 100} }, download)
		}},
		{"distance", discovery.LimitDistance, func(t *testing.T, seed uint64) *userNode {
			// Even a distant user fills slower relays within seconds.
			n, _ := newPooledCell(t, seed, 24, 50*wire.Mbit)
			user := n.startUser(link.Config{Delay: drawBetween(n, 400*time.Millisecond, 800*time.Millisecond)})
			user.openFlow(download)
			return user
		}},
		{"few_relays", discovery.LimitFewRelays, func(t *testing.T, seed uint64) *userNode {
			n, _ := newPooledCell(t, seed, 1+int(seed%4), wire.Mbit)
			user := n.startUser(link.Config{})
			user.openFlow(download)
			return user
		}},
		{"few_relays_without_a_rate", discovery.LimitFewRelays, func(t *testing.T, seed uint64) *userNode {
			n, _ := newPooledCell(t, seed, 0, 0)
			for range 2 + seed%3 {
				n.addRelay(link.Config{Delay: 5 * time.Millisecond, UplinkRate: wire.Mbit, QueueDuration: 200 * time.Millisecond}, 0, hostile.Config{})
			}
			n.world.RunFor(3 * time.Second)
			user := n.startUser(link.Config{})
			user.openFlow(download)
			return user
		}},
		{"cell", discovery.LimitCell, func(t *testing.T, seed uint64) *userNode {
			n, _ := newPooledCell(t, seed, 8, wire.Mbit)
			for range drawBetween(n, 6, 30) {
				n.startUser(link.Config{})
			}
			for _, user := range n.users {
				user.openFlow(download)
			}
			return n.users[0]
		}},
		{"gateway_link", discovery.LimitGateway, func(t *testing.T, seed uint64) *userNode {
			n := newCellBehindUplink(t, seed, 12, &gatewayUplink{rate: 8 * wire.Mbit, queueDuration: 200 * time.Millisecond})
			for _, user := range n.users {
				user.openFlow(download)
			}
			return n.users[0]
		}},
		{"gateway_user_rate", discovery.LimitGateway, func(t *testing.T, seed uint64) *userNode {
			n := newNetwork(t, networkConfig{seed: 2 * seed, limits: gateway.Limits{UserRate: wire.Mbit}})
			n.populateCell(2, 2*wire.Mbit, link.Config{Delay: 20 * time.Millisecond})
			n.users[0].openFlow(download)
			return n.users[0]
		}},
		{"distant_origin", discovery.LimitOrigin, func(t *testing.T, seed uint64) *userNode {
			plan := download
			plan.originSocket = simulation.SocketConfig{Latency: 150 * time.Millisecond, SendBufferBytes: 32 << 10}
			return startDownload(t, seed, drawFastLink, plan)
		}},
		{"slow_connect", discovery.LimitOrigin, func(t *testing.T, seed uint64) *userNode {
			plan := planDownload(10_000)
			plan.connectDelay = 3 * time.Second
			return startDownload(t, seed, drawFastLink, plan)
		}},
		{"reader", discovery.LimitReader, func(t *testing.T, seed uint64) *userNode {
			plan := download
			plan.client.readRate = wire.Rate(1+seed%4) * wire.Mbit
			return startDownload(t, seed, drawFastLink, plan)
		}},
		{"none_on_one_flow", discovery.LimitNone, func(t *testing.T, seed uint64) *userNode {
			user := startDownload(t, seed, drawFastLink, idlePlan)
			exchanges := user.network.flows[0]
			for index := range 20 {
				requestDelay := 2*time.Second + time.Duration(index)*700*time.Millisecond
				user.network.world.Schedule(requestDelay, func(machine.Time) { exchanges.client.appendBytes(100) })
				user.network.world.Schedule(requestDelay+100*time.Millisecond, func(machine.Time) { exchanges.origin.appendBytes(100_000) })
			}
			return user
		}},
		{"stopped_reader", discovery.LimitReader, func(t *testing.T, seed uint64) *userNode {
			plan := download
			plan.client.readDelay = time.Minute
			return startDownload(t, seed, drawFastLink, plan)
		}},
		{"none", discovery.LimitNone, func(t *testing.T, seed uint64) *userNode {
			user := startDownload(t, seed, drawFastLink, idlePlan)
			for index := range 15 {
				user.network.world.Schedule(time.Duration(index)*time.Second, func(machine.Time) { user.openFlow(planDownload(50_000)) })
			}
			return user
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			runSeeds(t, 1, func(t *testing.T, seed uint64) {
				user := test.startUser(t, seed)
				n := user.network
				for n.world.RunFor(9 * time.Second); n.world.Now() < n.flows[len(n.flows)-1].startTime.Add(14*time.Second); {
					n.world.RunFor(time.Second)
					report := user.getReport()
					if report.Diagnosis.Limit != test.expected {
						t.Fatalf("the diagnosis is %+v at %d bytes/s, expected the limit %q", report.Diagnosis, report.CurrentDownloadRate, test.expected)
					}
				}
			})
		})
	}
}

func TestHistogramsSeparateThePhases(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		const requestCount = 20
		n, _ := newPooledCell(t, seed, 12, 8*wire.Mbit)
		user, plan := n.startUser(link.Config{Delay: 100 * time.Millisecond}), planDownload(5000)
		plan.connectDelay, plan.originSocket.Latency = 700*time.Millisecond, 35*time.Millisecond
		for range requestCount {
			user.openFlow(plan).expectSuccess(5 * time.Second)
		}
		// A long response has a connect and a first byte, and a refused flow has no phase.
		plan.origin.writeBytes = 300_000
		user.openFlow(plan).expectSuccess(10 * time.Second)
		plan.refusal = wire.ReasonConnectionRefused
		user.openFlow(plan).expectEnd(5*time.Second, plan.refusal)
		n.world.RunFor(time.Second)
		histograms := n.getGatewayStatus().Latency
		for phase, expected := range [latency.PhaseCount]struct {
			count     uint32
			low, high float32
		}{{requestCount + 1, 0.63, 0.8}, {requestCount + 1, 0.063, 0.08}, {requestCount, 0.2, 0.315}} {
			actual := histograms[phase].SummarizeSince(&latency.Histogram{})
			n.require(actual.SampleCount == expected.count && actual.P50Seconds >= expected.low && actual.P50Seconds <= expected.high, "phase %d has %+v, expected %+v", phase, actual, expected)
			n.require(n.getCellSummary().Health.Latency[phase].SampleCount > 0, "the summary has no sample of phase %d", phase)
		}
		n.world.RunFor(discovery.HealthWindow)
		n.require(n.getCellSummary().Health.Latency == discovery.CellHealth{}.Latency, "the summary has samples from before its window")
	})
}

func TestReportsFollowRatesAndRelayDeaths(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n, _ := newPooledCell(t, seed, 0, 0)
		for range 8 {
			n.addRelay(link.Config{Delay: 5 * time.Millisecond}, wire.Mbit, hostile.Config{})
		}
		n.world.RunFor(3 * time.Second)
		user := n.startUser(link.Config{})
		download := user.openFlow(planDownload(endlessSize))
		n.world.RunFor(time.Second)
		startBytes := download.client.readBytes
		n.world.RunFor(discovery.CurrentRateWindow)
		actual, expected := user.getReport().CurrentDownloadRate, wire.ComputeRate(int64(download.client.readBytes-startBytes), discovery.CurrentRateWindow)
		n.require(actual > expected.Scale(0.85) && actual < expected.Scale(1.2), "the current rate is %d bytes/s, expected about %d", actual, expected)
		summary := n.getCellSummary()
		n.require(summary.CountUsableRelays() == 8, "%d relays are usable, expected 8", summary.CountUsableRelays())

		user.failuresAllowedUntil = machine.Never
		for _, relay := range n.relays {
			relay.process.Kill()
		}
		n.world.RunFor(4 * time.Second)
		summary = n.getCellSummary()
		n.require(summary.CountUsableRelays() == 0 && summary.Health.PeakRelayCount == 8, "the summary after the relays' death is %+v", summary)
	})
}
