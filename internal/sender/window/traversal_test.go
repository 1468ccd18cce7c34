package window

import (
	"crypto/rand"
	"net/netip"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/handshake"
)

type introductionCounter struct {
	discovery.Directory
	count int
}

func (d *introductionCounter) Introduce(wire.GatewayID, []discovery.Introduction) { d.count++ }

// The window starts its reconnect only at the Advance that follows the session's end.
func TestAttestationJustAfterTheSessionsEndGoesToADirectory(t *testing.T) {
	w, _ := newPollingWindow()
	directory := &introductionCounter{}
	w.Directory, w.Entropy, w.IntroductionKey = directory, rand.Reader, identity.NewIntroductionKey([32]byte{1})
	w.reconnect.since = 0
	w.traversal.phase, w.traversal.candidate.Key = traversalAttesting, wire.PublicKey{9}
	w.SetSession(firstPollTime, nil)
	w.HandleAttestation(firstPollTime, &nat.Attestation{})
	if directory.count != 1 {
		t.Errorf("introductions = %d, expected 1", directory.count)
	}
}

// discardingHost is a host, its only additional port, and a session's owner. It discards every datagram.
type discardingHost struct {
	machine.Host
	machine.Machine
	transport.Owner
	receive func(machine.Time, netip.AddrPort, []byte)
}

func (*discardingHost) GetSendBuffer() []byte                               { return nil }
func (*discardingHost) Send(netip.AddrPort, []byte)                         {}
func (*discardingHost) HandleDatagram(machine.Time, netip.AddrPort, []byte) {}
func (*discardingHost) Wake()                                               {}
func (*discardingHost) Close()                                              {}

func (h *discardingHost) OpenPort(receive func(machine.Time, netip.AddrPort, []byte)) (machine.Port, error) {
	h.receive = receive
	return h, nil
}

// newTraversedWindow returns a window whose traversal has just found a port for its candidate.
func newTraversedWindow() *Window {
	w, _ := newPollingWindow()
	host, address := &discardingHost{}, netip.MustParseAddrPort("192.0.2.1:1000")
	w.Host, w.Ports = host, nat.NewPortSet(host, host)
	w.Ports.SetMachine(host)
	w.Ports.StartTraversal(address, 1, nil)
	host.receive(firstPollTime, address, nil)
	w.traversal.phase, w.traversal.candidate = traversalProbing, discovery.Candidate{ID: 1, Address: address, Reachability: wire.ReachabilityCone}
	w.SetSession(firstPollTime, transport.NewSenderSession(firstPollTime, transport.Config{
		SendKey: &handshake.Secret{}, ReceiveKey: &handshake.Secret{}, Host: host, Owner: host,
		Resources: transport.NewResources(1 << 20), Counters: &transport.Counters{}, Random: w.Random,
	}))
	return w
}

func TestTraversalClosesThePathOfTheMemberThatItReplaces(t *testing.T) {
	w := newTraversedWindow()
	w.addMember(firstPollTime, w.traversal.candidate, 0)
	w.addPath(firstPollTime, w.members[0])
	w.handleTraversalSignal(firstPollTime, wire.Signal{})
	if pathCount := len(w.session.GetPaths()); pathCount != 0 || w.countMembers(w.isTraversed) != 1 {
		t.Errorf("paths = %d and traversed members = %d, expected 0 and 1", pathCount, w.countMembers(w.isTraversed))
	}
}

func TestTraversedMemberAttachesWithoutCredit(t *testing.T) {
	w := newTraversedWindow()
	w.handleTraversalSignal(firstPollTime, wire.Signal{})
	w.drainCredit(firstPollTime)
	if w.attemptAttach(firstPollTime, w.members[0]); w.Counters.Attaches != 1 {
		t.Errorf("attaches = %d, expected 1", w.Counters.Attaches)
	}
}
