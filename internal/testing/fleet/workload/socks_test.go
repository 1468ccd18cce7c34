package workload

import (
	"bytes"
	"net/netip"
	"testing"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/origin"
)

var socksSuccess = []byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0}

// scriptedProxy answers the two handshake messages, then hands its socket to the origin.
type scriptedProxy struct {
	t      *testing.T
	origin *origin.Server
	socket machine.Socket
	reply  []byte
}

func (p *scriptedProxy) HandleSocketEvents(now machine.Time, _ machine.SocketEvents) {
	buffer := make([]byte, 64)
	count, err := p.socket.Read([][]byte{buffer})
	switch {
	case err != nil:
	case bytes.Equal(buffer[:count], []byte{5, 1, 0}):
		_, _ = p.socket.Write([][]byte{{5, 0}})
	case bytes.Equal(buffer[:count], []byte{5, 1, 0, 1, 127, 0, 0, 1, 0, 80}):
		_, _ = p.socket.Write([][]byte{p.reply})
		p.origin.Accept(now, p.socket, netip.AddrPort{})
	default:
		p.t.Errorf("unexpected handshake message %v", buffer[:count])
	}
}

func newSOCKSSystem(t *testing.T, reply []byte) *testSystem {
	system := newTestSystem(parseTestScenario(t, oneRequestPerUser), 0, 1)
	dialer := NewSOCKSDialer(func(done func(machine.Time, machine.Socket, error)) {
		local, remote := system.newSocketPair()
		remote.SetHandler(&scriptedProxy{t, system.origin, remote, reply})
		system.process.Schedule(0, func(now machine.Time) { done(now, local, nil) })
	})
	for _, user := range system.users {
		user.Resume(system.world.Now(), dialer)
	}
	return system
}

func TestSOCKSDialerCarriesRequests(t *testing.T) {
	summary := newSOCKSSystem(t, socksSuccess).computeResult(t).Summary
	expectNoViolation(t, &summary)
	expectNear(t, "completed probes", summary.AllProbes.Count, 10, 0)
}

func TestSOCKSErrorReplyIsARefusal(t *testing.T) {
	summary := newSOCKSSystem(t, []byte{5, 5, 0, 1, 0, 0, 0, 0, 0, 0}).computeResult(t).Summary
	expectNear(t, "refusals", summary.FailureReasons["refused: SOCKS5 reply code 5"], 10, 0)
	expectNear(t, "accepted flows", summary.AcceptedFlowCount, 0, 0)
}

func FuzzParseSOCKSReplies(f *testing.F) {
	f.Add(append([]byte{5, 0}, socksSuccess...))
	f.Add([]byte{5, 0, 5, 0, 0, 3, 1, 'a', 0, 80})
	f.Add([]byte{5, 255})
	f.Fuzz(func(t *testing.T, data []byte) {
		if isComplete, _ := parseSOCKSReplies(data); !isComplete {
			return
		}
		for length := range data {
			if isComplete, err := parseSOCKSReplies(data[:length]); isComplete || err != nil {
				t.Fatalf("prefix of %d bytes: complete = %v, error = %v", length, isComplete, err)
			}
		}
	})
}
