package virtual

import (
	"flag"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/result"
)

var sharedLinkRate = flag.Int("shared-link-rate", 0, "datagrams per user and second that the links of TestLaunchBehindSharedLinks pass; 0 skips the test")

// sharedLinks each carry both directions of a quarter of the users and relays.
type sharedLinks [4]datagramQueue

func (l *sharedLinks) setRate(f *fleet, datagramsPerUserSecond int) {
	for index := range l {
		l[index].cost = time.Second / time.Duration(datagramsPerUserSecond*f.Scenario.Population.UserCount/len(l))
	}
}

// installFilters passes each datagram through the links of its source and destination, unless both are the same.
func (l *sharedLinks) installFilters(f *fleet) {
	findLink := func(address netip.AddrPort) *datagramQueue {
		if index := (population.LoopbackAddresses{Scenario: f.Scenario}).GetHostIndex(address.Addr()); index >= 0 {
			return &l[index%len(l)]
		}
		return nil
	}
	for _, world := range f.group.Worlds {
		crossLink := func(queue *datagramQueue, forward func(machine.Time)) {
			if queue == nil {
				forward(world.Now())
			} else {
				queue.enqueueDatagram(world, forward)
			}
		}
		world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
			first, second := findLink(source), findLink(destination)
			if first != second {
				datagram = slices.Clone(datagram)
				crossLink(first, func(machine.Time) {
					crossLink(second, func(machine.Time) { world.Inject(source, destination, datagram) })
				})
			}
			return first == second
		}
	}
}

// logTimeline logs the requests and the links' load of every 10 s.
func (l *sharedLinks) logTimeline(t *testing.T, f *fleet) {
	const intervalS = 10
	var previous checker.Progress
	f.Progress = func(seconds float64, total checker.Progress) {
		if int(seconds)%intervalS != 0 {
			return
		}
		var offeredCount, droppedCount int
		for index := range l {
			offeredCount, droppedCount = offeredCount+l[index].offeredCount, droppedCount+l[index].droppedCount
			l[index].offeredCount, l[index].droppedCount = 0, 0
		}
		t.Logf("%3.0f s: %5d requests completed, %4d failed; %3d datagrams per user and second, %4.1f%% dropped", seconds,
			total.CompletedRequestCount-previous.CompletedRequestCount, total.FailedRequestCount-previous.FailedRequestCount,
			offeredCount/intervalS/f.Scenario.Population.UserCount, 100*float64(droppedCount)/float64(max(offeredCount, 1)))
		previous = total
	}
}

// Beside the scenario's own faults, the links' rate is halved from second 200 to 230.
func TestLaunchBehindSharedLinks(t *testing.T) {
	if *sharedLinkRate == 0 {
		t.Skip("the run takes over 10 minutes, and needs -shared-link-rate")
	}
	config := loadConfig(t, "launch")
	if err := config.Scenario.ApplyScale(0.2); err != nil {
		t.Fatal(err)
	}
	config.Regions = placeNodes(config.Scenario, 3, 2)
	f, err := startFleet(config)
	if err != nil {
		t.Fatal(err)
	}
	links := sharedLinks{{limit: 30 * time.Millisecond}, {limit: 30 * time.Millisecond}, {limit: time.Second}, {limit: time.Second}}
	links.setRate(f, *sharedLinkRate)
	links.installFilters(f)
	links.logTimeline(t, f)
	f.addAction(200, func() { links.setRate(f, *sharedLinkRate/2) })
	f.addAction(230, func() { links.setRate(f, *sharedLinkRate) })
	output, err := f.runAndCollect(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	evaluated := result.Evaluate(config.Scenario, output, result.RunInfo{})
	for _, row := range evaluated.BuildCriteriaTable().Rows {
		t.Log(row)
	}
	for _, criterion := range evaluated.Criteria {
		if criterion.Basis == "promise" && !criterion.Passed {
			t.Errorf("%s = %v; incidents: %q", criterion.Metric, criterion.Value, evaluated.Incidents)
		}
	}
	if !evaluated.Valid {
		t.Errorf("the run is invalid: %q", evaluated.InvalidReasons)
	}
}
