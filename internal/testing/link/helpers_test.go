package link_test

import (
	"encoding/binary"
	"math"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

const fullWireSize = wire.MaxDatagramSize + wire.IPOverhead

var hostAddress = netip.MustParseAddr("127.1.0.1")

type arrival struct {
	time, sendTime machine.Time
	source         netip.AddrPort
}

// receiver records the datagrams that sendStamped produces.
type receiver struct{ arrivals []arrival }

func (r *receiver) Advance(machine.Time) machine.Time { return machine.Never }

func (r *receiver) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	r.arrivals = append(r.arrivals, arrival{now, machine.Time(binary.BigEndian.Uint64(datagram)), source})
}

// getRate returns the wire rate between the first and the last of full-size datagrams.
func getRate(arrivals []arrival) float64 {
	return float64((len(arrivals)-1)*fullWireSize) / arrivals[len(arrivals)-1].time.Sub(arrivals[0].time).Seconds()
}

func sendStamped(host machine.Host, now machine.Time, destination netip.AddrPort, size int) {
	host.Send(destination, binary.BigEndian.AppendUint64(host.GetSendBuffer(), uint64(now))[:size])
}

type peer struct {
	receiver
	*simulation.Endpoint
}

// fixture is one emulated host and two plain peers in virtual time.
type fixture struct {
	*simulation.World
	receiver
	host  *link.Host
	peers [2]*peer
}

func newFixture(t *testing.T, config link.Config) *fixture {
	t.Helper()
	f := &fixture{World: simulation.NewWorld()}
	f.Latency = 0
	process := f.NewProcess(0)
	config.Address = hostAddress
	emulator := link.NewEmulator(link.NewNetwork(process, process.Now, process.ListenUDP), nil)
	emulator.SocketLimit = 100
	f.host = emulator.NewHost(config)
	f.host.Start(&f.receiver)
	for index := range f.peers {
		endpoint, err := process.ListenUDP(netip.AddrPortFrom(netip.MustParseAddr("127.2.0.1"), uint16(1000+index)))
		if err != nil {
			t.Fatal(err)
		}
		f.peers[index] = &peer{Endpoint: endpoint}
		endpoint.Start(&f.peers[index].receiver)
	}
	return f
}

func (f *fixture) sendToPeer(peerIndex, count, size int) {
	for range count {
		sendStamped(f.host, f.Now(), f.peers[peerIndex].GetLocalAddress(), size)
	}
}

// openMapping sends one datagram to a peer and returns the source address that the peer saw.
func (f *fixture) openMapping(peerIndex int) netip.AddrPort {
	f.sendToPeer(peerIndex, 1, 8)
	f.RunFor(time.Millisecond)
	arrivals := f.peers[peerIndex].arrivals
	return arrivals[len(arrivals)-1].source
}

func (f *fixture) isReachable(peerIndex int, address netip.AddrPort) bool {
	previousCount := len(f.arrivals)
	sendStamped(f.peers[peerIndex], f.Now(), address, 8)
	f.RunFor(time.Millisecond)
	return len(f.arrivals) > previousCount
}

func expectNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= tolerance) {
		t.Errorf("%s = %g, expected %g ± %g", name, actual, expected, tolerance)
	}
}
