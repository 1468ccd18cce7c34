package fallback

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/knownbug"
	"lirra.example/lirra/internal/testing/simulation"
)

// unacknowledgedSocket has a peer whose TCP acknowledges nothing.
type unacknowledgedSocket struct{ machine.Socket }

func (unacknowledgedSocket) GetUnacknowledgedBytes() (int, error) { return 1, nil }

// exceedHostLimit opens one connection per second from one host. The first deadCount acknowledge nothing.
func exceedHostLimit(t *testing.T, deadCount uint16) (sockets []*simulation.Socket) {
	f := newFixture(t)
	wrapper := f.relayWrappers[relayAddresses[0]]
	for index := range uint16(maxHostConnectionCount + 8) {
		local, remote := simulation.NewSocketPair(f.process, f.process, simulation.SocketConfig{Latency: latency, SendBufferBytes: 5000})
		accepted := machine.Socket(remote)
		if index < deadCount {
			accepted = unacknowledgedSocket{remote}
		}
		wrapper.Post(func(now machine.Time) {
			wrapper.AcceptConnection(now, accepted, netip.AddrPortFrom(senderAddress.Addr(), index))
		})
		if _, err := local.Write([][]byte{appendFrame(nil, attachRequest), appendFrame(nil, fullSizeData)}); err != nil {
			t.Fatal(err)
		}
		sockets = append(sockets, local)
		f.RunFor(time.Second)
	}
	return sockets
}

func TestConnectionAtTheLimitSurvivesAShortOutage(t *testing.T) {
	knownbug.ExpectFailure(t, "exchange-3", "connection reset", func(t *testing.T) {
		if _, err := exceedHostLimit(t, 1)[0].GetUnacknowledgedBytes(); err != nil {
			t.Fatal(err)
		}
	})
}

func TestOnlyDeadConnectionsGiveWayAtTheLimit(t *testing.T) {
	const deadCount = 3
	for index, socket := range exceedHostLimit(t, deadCount) {
		// The first connection beyond the limit only causes the probes.
		expectsReset := index < deadCount || index == maxHostConnectionCount || index > maxHostConnectionCount+deadCount
		if _, err := socket.GetUnacknowledgedBytes(); (err != nil) != expectsReset {
			t.Errorf("connection %d has the error %v, expected a reset: %t", index, err, expectsReset)
		}
	}
}
