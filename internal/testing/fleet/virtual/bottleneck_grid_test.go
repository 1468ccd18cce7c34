package virtual

import (
	"cmp"
	"flag"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/result"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

var gridCaseName = flag.String("grid-case", "gateway/1/packets/25/30ms/1", "case of BenchmarkBottleneck, as location/stride/unit/percent/queue/seed")

const (
	// The bottleneck exists from gridStartS to gridEndS. Its loss and goodput count from gridSettledS.
	gridStartS, gridSettledS, gridEndS, gridDrainS = 20, 30, 50, 70
	// gridScale gives 263 users with about 1,000 flows.
	gridScale = 0.07
	// nominalGoodput is the demand of peak.toml in bytes per user and second.
	nominalGoodput = 25_000
)

// gridDemand is a limit of 100%, per user and second in both directions together. It is constant, so that every version meets the same limit.
var gridDemand = map[string]float64{"packets": 32, "bytes": 29_000}

// gridCase is one FIFO queue for both directions.
type gridCase struct {
	// location is "gateway" for the gateway's link, or "users" for a link that one user in stride shares.
	// With "hosts", one relay in stride shares it too, and a datagram between two such hosts does not cross it.
	// With "relays", it lies between the gateway and its relays, of which one in stride bypasses it.
	location, unit        string
	stride, percent, seed int
	queueLimit            time.Duration
}

func parseGridCase(name string) (c gridCase, err error) {
	var queueLimit string
	if _, err = fmt.Sscan(strings.ReplaceAll(name, "/", " "), &c.location, &c.stride, &c.unit, &c.percent, &queueLimit, &c.seed); err != nil {
		return c, err
	}
	if !slices.Contains([]string{"gateway", "users", "hosts", "relays"}, c.location) || gridDemand[c.unit] == 0 || c.stride < 1 || c.percent < 1 {
		return c, fmt.Errorf("case is %+v, expected the location gateway, users, hosts or relays, the unit packets or bytes, and a positive stride and percent", c)
	}
	c.queueLimit, err = time.ParseDuration(queueLimit)
	return c, err
}

// crossesLink reports whether a datagram between first and second waits in the queue.
func (c gridCase) crossesLink(s *scenario.Scenario, first, second netip.AddrPort) bool {
	const firstUserOctet = 200
	isSelected := func(address netip.AddrPort) bool {
		host := link.GetIPv4Address(address.Addr())
		return host.As4()[0] != operatorOctet && (host.As4()[1] >= firstUserOctet || c.location != "users") &&
			population.LoopbackAddresses{Scenario: s}.GetHostIndex(host)%c.stride == 0
	}
	switch hasGateway := isGatewayAddress(first) || isGatewayAddress(second); c.location {
	case "gateway":
		return hasGateway
	case "relays":
		return hasGateway && !isSelected(first) && !isSelected(second)
	default:
		return isSelected(first) != isSelected(second)
	}
}

// countUsers returns the number of users whose demand sets the link's rate.
func (c gridCase) countUsers(s *scenario.Scenario) int {
	if c.location == "relays" {
		return s.Population.UserCount
	}
	return s.Population.UserCount / c.stride
}

// gridSample holds the cumulative counts at the start of one second.
type gridSample struct {
	queue    datagramQueue
	delay    time.Duration
	progress checker.Progress
}

// limitLink returns the link's rate in units per second, and the samples, which grow during the run.
func (c gridCase) limitLink(f *fleet) (rate float64, samples *[]gridSample) {
	rate, samples = gridDemand[c.unit]*float64(c.countUsers(f.Scenario)*c.percent)/100, &[]gridSample{}
	queue, isLimited := datagramQueue{limit: c.queueLimit}, false
	for _, world := range f.group.Worlds {
		world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
			if !isLimited || !c.crossesLink(f.Scenario, source, destination) {
				return true
			}
			if queue.cost = time.Duration(float64(time.Second) / rate); c.unit == "bytes" {
				queue.cost *= time.Duration(len(datagram) + wire.IPOverhead)
			}
			datagram = slices.Clone(datagram)
			queue.enqueueDatagram(world, func(machine.Time) { world.Inject(source, destination, datagram) })
			return false
		}
	}
	f.Progress = func(seconds float64, total checker.Progress) {
		*samples, isLimited = append(*samples, gridSample{queue, max(queue.idleAt.Sub(f.group.Worlds[0].Now()), 0), total}), seconds >= gridStartS && seconds < gridEndS
	}
	return rate, samples
}

// countRecoverySeconds returns the time from the end of the bottleneck to the start of the first 2 s with 90% of nominalGoodput.
func countRecoverySeconds(samples []gridSample, userCount int) (seconds int) {
	for later := samples[gridEndS:]; seconds+2 < len(later); seconds++ {
		if later[seconds+2].progress.GoodputBytes-later[seconds].progress.GoodputBytes >= int64(2*nominalGoodput*userCount*9/10) {
			break
		}
	}
	return seconds
}

// runFleet runs peak.toml behind the link until second endS. Its criteria are the longest stall and the slowest eviction.
func (c gridCase) runFleet(tb testing.TB, endS float64) (_ *scenario.Scenario, rate float64, _ []gridSample, _ *checker.Output) {
	config := loadConfig(tb, "peak")
	s := config.Scenario
	if err := s.ApplyScale(gridScale); err != nil {
		tb.Fatal(err)
	}
	s.Seed, s.Criteria = int64(c.seed), nil
	s.Run.MeasureStartS, s.Run.MeasureEndS, s.Run.DrainEndS = gridStartS, endS, endS
	for _, metric := range []string{"stall_s", "eviction_s"} {
		s.Criteria = append(s.Criteria, scenario.Criterion{Metric: metric, Scope: "all", Statistic: "max", WindowS: scenario.Window{0, endS}, Operator: "<=", Basis: "advisory"})
	}
	f, err := startFleet(config)
	if err != nil {
		tb.Fatal(err)
	}
	rate, samples := c.limitLink(f)
	output, err := f.runAndCollect(tb.Context())
	if err != nil {
		tb.Fatal(err)
	}
	return s, rate, *samples, output
}

// BenchmarkBottleneck runs peak.toml behind one shared link. Its metrics are in virtual time. tools/bottleneck-grid runs many cases.
func BenchmarkBottleneck(b *testing.B) {
	c, err := parseGridCase(*gridCaseName)
	if err != nil {
		b.Fatalf("-grid-case=%s: %v", *gridCaseName, err)
	}
	for b.Loop() {
		s, rate, samples, output := c.runFleet(b, gridDrainS)
		for index, criterion := range result.Evaluate(s, output, result.RunInfo{}).Criteria {
			b.ReportMetric(float64(criterion.Value), s.Criteria[index].Metric)
		}
		first, last := samples[gridSettledS], samples[gridEndS]
		if c.stride == 1 {
			capacityBytes := rate * (gridEndS - gridSettledS)
			if c.unit == "packets" {
				capacityBytes *= wire.MaxSegmentSize
			}
			b.ReportMetric(100*float64(last.progress.GoodputBytes-first.progress.GoodputBytes)/capacityBytes, "goodput_%")
		}
		b.ReportMetric(100*float64(last.queue.droppedCount-first.queue.droppedCount)/float64(last.queue.offeredCount-first.queue.offeredCount), "loss_%")
		b.ReportMetric(slices.MaxFunc(samples, func(x, y gridSample) int { return cmp.Compare(x.delay, y.delay) }).delay.Seconds(), "peak_queue_s")
		b.ReportMetric(last.delay.Seconds(), "last_queue_s")
		b.ReportMetric(float64(countRecoverySeconds(samples, s.Population.UserCount)), "recovery_s")
		b.ReportMetric(float64(samples[gridStartS].progress.OpenFlowCount), "flows")
		b.ReportMetric(output.Diagnostics["sender.transport.broken_flows"], "resets")
		b.ReportMetric(output.Diagnostics["sender.window.blackhole_evictions"]+output.Diagnostics["sender.window.dead_evictions"], "evictions")
	}
}
