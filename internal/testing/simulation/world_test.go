package simulation

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

// recorder logs its datagrams and the expiry of its deadline.
type recorder struct {
	*Endpoint
	log        []string
	deadline   machine.Time
	onDatagram func(datagram []byte)
}

func (r *recorder) HandleDatagram(now machine.Time, _ netip.AddrPort, datagram []byte) {
	r.log = append(r.log, fmt.Sprintf("%v %s", now.Sub(StartTime), datagram))
	if r.onDatagram != nil {
		r.onDatagram(datagram)
	}
}

func (r *recorder) Advance(now machine.Time) machine.Time {
	if now >= r.deadline {
		r.log, r.deadline = append(r.log, fmt.Sprintf("%v timer", now.Sub(StartTime))), machine.Never
	}
	return r.deadline
}

func makeAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(index)}), 1)
}

func startRecorder(t *testing.T, process *Process, index int) *recorder {
	t.Helper()
	endpoint, err := process.ListenUDP(makeAddress(index))
	if err != nil {
		t.Fatal(err)
	}
	r := &recorder{Endpoint: endpoint, deadline: machine.Never}
	endpoint.Start(r)
	return r
}

func (r *recorder) expectLog(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(r.log, expected) {
		t.Fatalf("log = %q, expected %q", r.log, expected)
	}
}

func TestDatagramsKeepOrderAndUseLocalClock(t *testing.T) {
	w := NewWorld()
	w.Latency = time.Second
	w.Filter = func(_, _ netip.AddrPort, datagram []byte) bool { return datagram[0] != 'x' }
	source, sink := startRecorder(t, w.NewProcess(0), 1), startRecorder(t, w.NewProcess(time.Minute), 2)
	sink.deadline = sink.process.Now().Add(2 * time.Second)
	for _, text := range []byte("abxc") {
		source.Send(makeAddress(2), append(source.GetSendBuffer(), text))
	}
	w.RunFor(3 * time.Second)
	sink.expectLog(t, "1m1s a", "1m1s b", "1m1s c", "1m2s timer")
}

func TestPausePostponesAndKillCancels(t *testing.T) {
	w := NewWorld()
	sink := startRecorder(t, w.NewProcess(0), 1)
	sink.deadline = StartTime.Add(time.Second)
	sink.process.Pause(5 * time.Second)
	sink.process.Pause(2 * time.Second)
	w.Inject(makeAddress(2), makeAddress(1), []byte("a"))
	w.RunFor(6 * time.Second)
	if _, err := w.NewProcess(0).ListenUDP(makeAddress(1)); err == nil {
		t.Fatal("an address was bound twice")
	}
	sink.Post(func(machine.Time) { t.Error("a killed process ran a callback") })
	sink.process.Kill()
	successor := startRecorder(t, w.NewProcess(0), 1)
	w.Inject(makeAddress(2), makeAddress(1), []byte("b"))
	w.RunFor(time.Second)
	sink.expectLog(t, "5s a", "5s timer")
	successor.expectLog(t, "6s b")
}

type busyMachine struct{ recorder }

func (*busyMachine) Advance(now machine.Time) machine.Time { return now }

func TestBusyLoopIsReported(t *testing.T) {
	w := NewWorld()
	w.NewProcess(0).NewEndpoint().Start(&busyMachine{})
	if w.RunFor(time.Second); w.Err() == nil {
		t.Fatal("Err = nil, expected a busy loop")
	}
}

func TestGroupIsIndependentOfThreadCount(t *testing.T) {
	const worldCount = 5
	collectLog := func(threadCount int) []string {
		g := NewGroup(worldCount, time.Millisecond, func(address netip.Addr) int { return int(address.As4()[3]) })
		var nodes []*recorder
		for index, w := range g.Worlds {
			node := startRecorder(t, w.NewProcess(0), index)
			node.onDatagram = func(datagram []byte) { node.Send(makeAddress(len(node.log)%worldCount), datagram) }
			nodes = append(nodes, node)
			g.Worlds[0].Call(node.process, 0, func(machine.Time) { node.onDatagram([]byte{'a' + byte(index)}) })
		}
		for range 7 {
			g.RunFor(15*time.Millisecond, threadCount)
		}
		var log []string
		for _, node := range nodes {
			log = append(log, node.log...)
		}
		return log
	}
	expected := collectLog(1)
	if len(expected) != 104*worldCount {
		t.Fatalf("%d datagrams were delivered, expected one per world in each of 104 steps", len(expected))
	}
	if !slices.Equal(collectLog(3), expected) {
		t.Fatal("the executions on 1 and 3 threads differ")
	}
}
