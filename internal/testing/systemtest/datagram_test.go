package systemtest

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/udpframe"
)

// datagramSize needs two packets, like most datagrams of QUIC and video calls.
const datagramSize = 1200

// datagramEnd is an application or an origin that sends timestamped datagrams.
type datagramEnd struct {
	network *network
	socket  *simulation.Socket
	reader  *udpframe.Reader
	// delays maps the send time of each received datagram to its delay.
	delays map[machine.Time]time.Duration
}

// connect returns the socket of process that is connected to e.
func (e *datagramEnd) connect(process *simulation.Process) (local *simulation.Socket) {
	local, e.socket = simulation.NewSocketPair(process, e.network.applications, simulation.SocketConfig{})
	if e.reader = udpframe.NewReader(e); e.delays == nil {
		e.delays = map[machine.Time]time.Duration{}
	}
	e.socket.SetHandler(e)
	return local
}

func (e *datagramEnd) Read(buffer []byte) (int, error) { return e.socket.Read([][]byte{buffer}) }

func (e *datagramEnd) HandleSocketEvents(machine.Time, machine.SocketEvents) {
	for frame, err := e.reader.ReadFrame(); err == nil; frame, err = e.reader.ReadFrame() {
		sendTime := machine.Time(binary.BigEndian.Uint64(frame.Payload))
		e.network.requireSafety(e.delays[sendTime] == 0 && bytes.Equal(frame.Payload, buildDatagram(sendTime)), "duplicate or corrupt datagram")
		e.delays[sendTime] = e.network.world.Now().Sub(sendTime)
	}
}

func buildDatagram(sendTime machine.Time) []byte {
	return append(binary.BigEndian.AppendUint64(nil, uint64(sendTime)), content[sendTime%contentPeriod:][:datagramSize-8]...)
}

// expectDelays checks the number of received datagrams and the given percentile of their delays, and forgets them.
func (e *datagramEnd) expectDelays(minCount, percentile int, limit time.Duration) {
	e.network.t.Helper()
	delays := slices.Sorted(maps.Values(e.delays))
	e.network.require(len(delays) >= minCount, "%d datagrams arrived, expected at least %d", len(delays), minCount)
	delay := delays[(len(delays)-1)*percentile/100]
	e.network.logEvent("%d datagrams, p%d delay %v", len(delays), percentile, delay)
	e.network.require(delay <= limit, "p%d delay = %v, expected at most %v", percentile, delay, limit)
	clear(e.delays)
}

type datagramFlow struct {
	user           *userNode
	client, origin datagramEnd
	result         *flows.Result
}

func (f *datagramFlow) HandleFlowOpened(now machine.Time, handle *flows.Flow) {
	handle.Attach(now, f.client.connect(f.user.process))
}

func (f *datagramFlow) HandleFlowClosed(_ machine.Time, result flows.Result) {
	f.result = &result
}

// sendFor sends datagrams in both directions at rate, and then waits for their arrival.
func (f *datagramFlow) sendFor(duration time.Duration, rate wire.Rate) (sentCount int) {
	world := f.client.network.world
	for ; sentCount < rate.GetByteCount(duration)/datagramSize; sentCount++ {
		encoded, _ := udpframe.Frame{Host: "192.0.2.1", Port: 443, Payload: buildDatagram(world.Now())}.Append(nil)
		_, _ = f.client.socket.Write([][]byte{encoded})
		_, _ = f.origin.socket.Write([][]byte{encoded})
		world.RunFor(rate.GetDuration(datagramSize))
	}
	world.RunFor(2 * time.Second)
	return sentCount
}

func (f *datagramFlow) expectDelays(minCount, percentile int, limit time.Duration) {
	f.client.network.t.Helper()
	f.client.expectDelays(minCount, percentile, limit)
	f.origin.expectDelays(minCount, percentile, limit)
}

// runDatagramTest gives test an open flow of a user behind config, and then requires its clean end.
func runDatagramTest(t *testing.T, config link.Config, test func(f *datagramFlow)) {
	cluster{}.runTest(t, func(n *network, _ *userNode) {
		f := &datagramFlow{user: n.addUser(config), client: datagramEnd{network: n}, origin: datagramEnd{network: n}}
		n.datagramOrigin = &f.origin
		n.world.RunFor(3 * time.Second)
		f.user.host.Post(func(now machine.Time) { f.user.sender.Open(now, wire.Target{Network: wire.NetworkUDP}, f) })
		n.waitUntil(maxStall, "the open", func() bool { return f.client.socket != nil })
		test(f)
		_, _ = f.client.socket.CloseWrite(), f.origin.socket.CloseWrite()
		n.waitUntil(maxStall, "a clean end", func() bool { return f.result != nil && f.result.Reason == wire.ReasonNone })
		n.expectNoLeak()
	})
}

func TestLostDatagramDelaysNoOther(t *testing.T) {
	runDatagramTest(t, link.Config{Delay: 40 * time.Millisecond, LossFraction: 0.01, LossBurstPackets: 1}, func(f *datagramFlow) {
		f.expectDelays(f.sendFor(time.Minute, 500*wire.Kbit)*99/100, 96, 100*time.Millisecond)
	})
}

func TestOverloadDropsDatagramsInsteadOfQueueing(t *testing.T) {
	config := link.Config{Delay: 20 * time.Millisecond, UplinkRate: 2 * wire.Mbit, DownlinkRate: 2 * wire.Mbit, QueueDuration: 300 * time.Millisecond}
	runDatagramTest(t, config, func(f *datagramFlow) {
		f.expectDelays(f.sendFor(20*time.Second, 6*wire.Mbit)/3*60/100, 90, 300*time.Millisecond)
	})
}

func TestDatagramsExpireDuringOutage(t *testing.T) {
	runDatagramTest(t, link.Config{Delay: 20 * time.Millisecond}, func(f *datagramFlow) {
		for _, outage := range []time.Duration{5 * time.Second, 12 * time.Second} {
			f.user.changeAddress(outage)
			f.expectDelays(f.sendFor(3*outage, wire.Mbit)/10, 100, time.Second)
		}
	})
}
