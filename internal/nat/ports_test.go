package nat_test

import (
	"net/netip"
	"testing"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat"
)

type mockPort struct {
	receive  func(machine.Time, netip.AddrPort, []byte)
	isClosed bool
}

func (*mockPort) Send(netip.AddrPort, []byte) {}
func (p *mockPort) Close()                    { p.isClosed = true }

// mockOpener is also the machine, which ignores every datagram.
type mockOpener struct {
	machine.Machine
	ports []*mockPort
}

func (*mockOpener) HandleDatagram(machine.Time, netip.AddrPort, []byte) {}

func (o *mockOpener) OpenPort(receive func(machine.Time, netip.AddrPort, []byte)) (machine.Port, error) {
	o.ports = append(o.ports, &mockPort{receive: receive})
	return o.ports[len(o.ports)-1], nil
}

// A relay that answers a traversal without its token makes the sender start another one.
func TestRepeatedTraversalLeavesNoPortOpen(t *testing.T) {
	opener, relay := &mockOpener{}, netip.MustParseAddrPort("192.0.2.1:9")
	ports := nat.NewPortSet(nil, opener)
	ports.SetMachine(opener)
	for range 2 {
		ports.StartTraversal(relay, 4, nil)
		opener.ports[len(opener.ports)-1].receive(0, relay, nil)
	}
	ports.ReleasePeer(relay)
	for index, port := range opener.ports {
		if !port.isClosed {
			t.Errorf("port %d is open after ReleasePeer", index)
		}
	}
}
