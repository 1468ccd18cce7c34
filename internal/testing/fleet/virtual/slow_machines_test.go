package virtual

import (
	"net/netip"
	"slices"
	"testing"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// firstByteRecorder is a machine that stores the first byte of each datagram.
type firstByteRecorder []byte

func (r *firstByteRecorder) HandleDatagram(_ machine.Time, _ netip.AddrPort, datagram []byte) {
	*r = append(*r, datagram[0])
}

func (*firstByteRecorder) Advance(machine.Time) machine.Time { return machine.Never }

// A gateway takes reordering for loss, and would slow down behind a link with ample capacity.
func TestSharedLinkKeepsTheOrderOfSimultaneousDatagrams(t *testing.T) {
	t.Parallel()
	config := loadConfig(t, "ci")
	s := config.Scenario
	s.Run.DrainEndS = 1
	s.SharedLinks = []scenario.SharedLink{{Bottleneck: scenario.Bottleneck{Name: "ample", PacketsPerUserS: 1e12, QueueMs: 1000}, UserShare: 1, LinkCount: 1}}
	f, err := startFleet(config)
	if err != nil {
		t.Fatal(err)
	}
	destination := netip.AddrPortFrom(population.LoopbackAddresses{Scenario: s}.GetUserAddress(0, 1), 9)
	receiver, receiverError := f.workers[0].process.ListenUDP(destination)
	source, err := f.deployment.Gateways[0].Process.ListenUDP(netip.AddrPortFrom(f.deployment.Gateways[0].Address.Addr(), 9))
	if err != nil || receiverError != nil {
		t.Fatal(err, receiverError)
	}
	var received firstByteRecorder
	receiver.Start(&received)
	source.Schedule(f.WarmUp+stepDuration*3/2, func(machine.Time) {
		for number := range byte(100) {
			source.Send(destination, []byte{number})
		}
	})
	if _, err := f.runAndCollect(t.Context()); err != nil || len(received) != 100 || !slices.IsSorted(received) {
		t.Errorf("error %v; received %v, expected 0 to 99", err, received)
	}
}

func TestResultWithSlowMachinesIsIndependentOfThreadCount(t *testing.T) {
	t.Parallel()
	config := loadConfig(t, "every-slow-key")
	config.Regions = placeNodes(config.Scenario, 2, 1)
	evaluated, expected := evaluateRun(t, config)
	for _, name := range []string{"slow_gateway.limited", "shared_link.shallow", "shared_link.deep"} {
		if !evaluated.Passed || evaluated.Summary.Counters[name+".accepted_bytes"] == 0 {
			t.Errorf("a promise failed, or %s accepted no datagram: %s", name, expected)
		}
	}
	config.ThreadCount = 3
	if _, actual := evaluateRun(t, config); actual != expected {
		t.Fatalf("result on 3 threads:\n%s\nexpected:\n%s", actual, expected)
	}
}
