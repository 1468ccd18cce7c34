package egress

import (
	"bytes"
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/gateway/flowlog"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func listGateway(address string) func() *identity.Manifest {
	manifest := &identity.Manifest{Gateways: []identity.GatewayEntry{{Addresses: []netip.AddrPort{netip.AddrPortFrom(netip.MustParseAddr(address), 7400)}}}}
	return func() *identity.Manifest { return manifest }
}

func TestPolicyFollowsTheManifestsNodesAndDenyList(t *testing.T) {
	var current atomic.Pointer[identity.Manifest]
	current.Store(&identity.Manifest{})
	f := newFixture(t, Config{GetManifest: current.Load, Allow: []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")}})
	hosts := map[string]string{"192.0.2.1": "192.0.2.1", "name/2001:db8::2": "2001:db8::2", "198.51.100.3": "198.51.100.3", "64:ff9b::198.51.100.3": "64:ff9b::c633:6403"}
	for host, address := range hosts {
		f.checkDial(host, 22, wire.ReasonNone, address)
	}
	manifest := listGateway("192.0.2.1")()
	manifest.Directories = []identity.DirectoryEntry{{Addresses: []netip.AddrPort{netip.MustParseAddrPort("[2001:db8::2]:7443")}}}
	manifest.Policy.Restrictions = identity.Restrictions{
		DeniedDomains: []string{"example.test"}, DeniedPorts: []uint16{6667}, DeniedPrefixes: []netip.Prefix{netip.MustParsePrefix("198.51.100.0/30")},
	}
	manifest.Policy.Normalize()
	current.Store(manifest)
	for host := range hosts {
		f.checkDial(host, 22, wire.ReasonEgressDenied)
	}
	f.checkDial("WWW.Example.test.", 80, wire.ReasonEgressDenied)
	f.checkDial("198.51.100.4", 6667, wire.ReasonEgressDenied)
	f.checkDial("192.0.2.9", 445, wire.ReasonEgressDenied)
	f.checkDial("198.51.100.4", 445, wire.ReasonNone, "198.51.100.4")
}

func TestFlowLogHasEachConnectionAndNotEachDatagram(t *testing.T) {
	f, directory, startTime := openUDPFlow(t), t.TempDir(), time.Now()
	f.config.FlowLog = flowlog.New(directory, 1<<30, func() time.Duration { return time.Hour })
	f.checkDial("name/192.0.2.1", 80, wire.ReasonNone, "192.0.2.1")
	for range 4 {
		f.writeBytes(encodeFrame("192.0.2.2", 53, "query"))
		receiveValue(t, f.conn.sent)
	}
	f.loop.Post(func(machine.Time) { f.socket.Reset() })
	receiveValue(t, f.conn.closed)
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	f.config.FlowLog.Run(ctx)
	records, _, err := flowlog.Search(directory, startTime, time.Now(), func(netip.AddrPort) bool { return true })
	// A datagram is recorded again if a new minute has begun.
	if err != nil || len(records) < 2 || len(records) > 3 || records[0].Destination.String() != "192.0.2.1:80" || records[1].Destination.String() != "192.0.2.2:53" {
		t.Errorf("the log has %v, with error %v", records, err)
	}
}

func TestSourcesOfListedGatewaysAreDenied(t *testing.T) {
	sources := discovery.NewSourceTable()
	f := newFixture(t, Config{GetManifest: listGateway("192.0.2.1"), AllSources: sources})
	f.checkDial("192.0.2.2", 22, wire.ReasonNone, "192.0.2.2")
	sources.SetSources(0, []netip.Addr{netip.MustParseAddr("192.0.2.2")})
	sources.SetSources(9, []netip.Addr{netip.MustParseAddr("192.0.2.9")})
	f.checkDial("192.0.2.2", 22, wire.ReasonEgressDenied)
	f.checkDial("192.0.2.9", 22, wire.ReasonNone, "192.0.2.9")
	sources.SetSources(0, nil)
	f.checkDial("192.0.2.2", 22, wire.ReasonNone, "192.0.2.2")
}

func buildDenyList() *identity.Manifest {
	manifest := &identity.Manifest{}
	manifest.Policy.Restrictions = identity.Restrictions{
		DeniedDomains: []string{"rotating"}, DeniedPorts: []uint16{6667}, DeniedPrefixes: []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")},
	}
	manifest.Policy.Normalize()
	return manifest
}

type failureCounter struct{ failures chan struct{} }

func (c failureCounter) HandleSocketEvents(_ machine.Time, events machine.SocketEvents) {
	if events&machine.Failed != 0 {
		c.failures <- struct{}{}
	}
}

func TestNewDenialResetsExactlyTheConnectionsThatItCovers(t *testing.T) {
	var current atomic.Pointer[identity.Manifest]
	current.Store(&identity.Manifest{})
	f, counter := newFixture(t, Config{GetManifest: current.Load}), failureCounter{make(chan struct{}, 4*checkBatchSize)}
	targets := []wire.Target{{Host: "192.0.2.1", Port: 80}, {Host: "rotating", Port: 80}, {Host: "name/198.51.100.1", Port: 80}, {Host: "192.0.2.1", Port: 6667}}
	var sockets []machine.Socket
	for index := range 2 * checkBatchSize {
		sockets = append(sockets, f.dialTarget(targets[index%len(targets)]).socket)
		f.loop.Call(func(machine.Time) { sockets[index].SetHandler(counter) })
	}
	current.Store(buildDenyList())
	f.ResetDeniedConnections()
	for range len(sockets) - len(sockets)/len(targets) {
		receiveValue(t, counter.failures)
	}
	f.loop.Call(func(machine.Time) {
		for index, socket := range sockets {
			if _, err := socket.Write([][]byte{{1}}); (err == nil) != (index%len(targets) == 0) {
				t.Errorf("a write to %v returned %v", targets[index%len(targets)], err)
			}
			socket.Close()
		}
		if len(f.sockets) > 0 {
			t.Errorf("%d released sockets are still tracked", len(f.sockets))
		}
	})
}

func TestNewDenialStopsDatagramsInBothDirections(t *testing.T) {
	var current atomic.Pointer[identity.Manifest]
	current.Store(&identity.Manifest{})
	flow := openUDPFlow(t)
	flow.policy.getManifest = current.Load
	flow.expectDatagram("rotating", 443, "192.0.2.1:443")
	flow.expectDatagram("198.51.100.1", 443, "198.51.100.1:443")
	current.Store(buildDenyList())
	flow.writeBytes(append(encodeFrame("rotating", 443, "denied"), encodeFrame("198.51.100.1", 443, "denied")...))
	flow.expectDatagram("192.0.2.9", 443, "192.0.2.9:443")
	for _, source := range []string{"192.0.2.1:443", "198.51.100.1:443", "192.0.2.9:443"} {
		flow.conn.incoming <- mockDatagram{source, "reply"}
	}
	if actual, expected := receiveValue(t, flow.received), encodeFrame("192.0.2.9", 443, "reply"); !bytes.Equal(actual, expected) {
		t.Errorf("received %q, expected %q", actual, expected)
	}
	flow.loop.Post(func(machine.Time) { flow.socket.Reset() })
}
