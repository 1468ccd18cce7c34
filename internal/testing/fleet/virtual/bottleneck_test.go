package virtual

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/result"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/seeded"
	"lirra.example/lirra/internal/testing/simulation"
)

// datagramQueue is a FIFO queue with a fixed cost per datagram. Worlds that share one need a ThreadCount of 1.
type datagramQueue struct {
	cost, limit                time.Duration
	idleAt                     machine.Time
	offeredCount, droppedCount int
}

// enqueueDatagram calls forward when the datagram leaves the queue, unless the queue is full.
func (q *datagramQueue) enqueueDatagram(world *simulation.World, forward func(machine.Time)) {
	now := world.Now()
	if q.offeredCount++; q.idleAt.Sub(now) > q.limit {
		q.droppedCount++
		return
	}
	q.idleAt = max(q.idleAt, now).Add(q.cost)
	world.Schedule(q.idleAt.Sub(now), forward)
}

// bottleneck is one datagramQueue that exists from second 20 on.
type bottleneck struct {
	// At peak load, a cell exchanges about 93 datagrams per user and second, and its gateway about 42.
	datagramsPerUserSecond int
	queueLimit             time.Duration
	isGatewayOnly          bool
}

func isGatewayAddress(address netip.AddrPort) bool {
	octets := link.GetIPv4Address(address.Addr()).As4()
	return octets[0] == operatorOctet && octets[1] == gatewayNetwork
}

func (b bottleneck) installFilters(f *fleet) {
	queue := datagramQueue{cost: time.Second / time.Duration(b.datagramsPerUserSecond*f.Scenario.Population.UserCount), limit: b.queueLimit}
	for _, world := range f.group.Worlds {
		world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
			if b.isGatewayOnly && !isGatewayAddress(source) && !isGatewayAddress(destination) {
				return true
			}
			datagram = slices.Clone(datagram)
			queue.enqueueDatagram(world, func(machine.Time) { world.Inject(source, destination, datagram) })
			return false
		}
	}
}

func (b bottleneck) expectNoReset(t *testing.T, seed uint64) {
	config := loadConfig(t, "peak")
	s := config.Scenario
	if err := s.ApplyScale(0.07); err != nil {
		t.Fatal(err)
	}
	s.Seed, s.Run.DrainEndS = 8+int64(seed), 40
	f, err := startFleet(config)
	if err != nil {
		t.Fatal(err)
	}
	f.addAction(20, func() { b.installFilters(f) })
	output, err := f.runAndCollect(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	checkSafety(t, result.Evaluate(s, output, result.RunInfo{}))
	if count, found := output.Diagnostics["sender.transport.broken_flows"]; count > 0 || !found {
		t.Errorf("%v accepted flows were reset, expected none", count)
	}
}

func TestSuddenBottleneckAtTheGatewayResetsNoFlow(t *testing.T) {
	seeded.Run(t, 1, bottleneck{datagramsPerUserSecond: 16, queueLimit: time.Minute, isGatewayOnly: true}.expectNoReset)
}

func TestSevereBottleneckResetsNoFlow(t *testing.T) {
	if testing.Short() {
		t.Skip("each case simulates 330 hosts for 40 s")
	}
	t.Parallel()
	for name, queueLimit := range map[string]time.Duration{"deep-queue": time.Minute, "shallow-queue": 30 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			seeded.MarkKnownBug(t, "known-11", "accepted flows were reset")
			seeded.Run(t, 1, bottleneck{datagramsPerUserSecond: 28, queueLimit: queueLimit}.expectNoReset)
		})
	}
}
