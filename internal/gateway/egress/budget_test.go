package egress

import (
	"context"
	"fmt"
	"math"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/egress/dns"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/wire"
)

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting for %s", description)
		}
	}
}

func (q *quota) isUnused() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.userAmounts) == 0
}

// resetSockets requires that the sockets were the only users of the budget, and return all of it.
func (f *fixture) resetSockets(sockets ...machine.Socket) {
	for _, socket := range sockets {
		f.loop.Call(func(machine.Time) { socket.Reset() })
	}
	budget := f.config.Budget
	waitUntil(f.t, "an unused budget", func() bool {
		return budget.state.isUnused() && budget.messages.isUnused() && budget.getPortQuota(netip.Addr{}).isUnused()
	})
}

func TestUDPFlowsLeavePortsAndMemoryToOthers(t *testing.T) {
	const flowLimit = 64
	byPorts, byMemory := NewBudget(1<<30), NewBudget(1<<30)
	if limit := len(byPorts.flowPorts); limit > len(netio.ListEphemeralPorts())*3/4 {
		t.Errorf("UDP flows may take %d of %d ports", limit, len(netio.ListEphemeralPorts()))
	}
	byPorts.flowPorts, byMemory.state = byPorts.flowPorts[:flowLimit], newQuota(flowLimit*socketStateBytes, math.MaxInt64)
	for _, budget := range []*Budget{byPorts, byMemory} {
		f := newFixture(t, Config{Budget: budget})
		f.listenUDP = func(netip.Addr) (packetConn, error) { return &mockPacketConn{closed: make(chan struct{})}, nil }
		var sockets []machine.Socket
		for _, expectedCount := range []int{flowLimit / 2, flowLimit * 3 / 4} {
			f.user++
			for range flowLimit {
				if result := f.dialTarget(wire.Target{Network: wire.NetworkUDP}); result.reason == wire.ReasonNone {
					sockets = append(sockets, result.socket)
				}
			}
			if len(sockets) != expectedCount {
				t.Errorf("%d users have %d flows, expected %d", f.user, len(sockets), expectedCount)
			}
		}
		f.resetSockets(sockets...)
	}
}

func TestEachSourceAddressHasItsOwnPorts(t *testing.T) {
	f := newFixture(t, Config{Sources: SourcePool{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")}})
	f.config.Budget.flowPorts = f.config.Budget.flowPorts[:1]
	f.listenUDP = func(netip.Addr) (packetConn, error) { return &mockPacketConn{closed: make(chan struct{})}, nil }
	result := f.dialTarget(wire.Target{Network: wire.NetworkUDP})
	if result.reason != wire.ReasonNone {
		t.Fatalf("a flow with one port on each of two addresses was refused: %v", result.reason)
	}
	f.resetSockets(result.socket)
}

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // A sync.Pool survives one collection.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestIdleUDPFlowHoldsNoBuffer(t *testing.T) {
	const flowCount, payloadSize = 200, 8000
	f := newFixture(t, Config{Sources: SourcePool{netip.MustParseAddr("127.0.0.1")}, Allow: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}})
	f.listenUDP = f.config.Budget.listenUDP
	origin, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer origin.Close()
	_ = origin.SetDeadline(time.Now().Add(time.Minute))
	frame, buffer := encodeFrame("127.0.0.1", origin.LocalAddr().(*net.UDPAddr).AddrPort().Port(), strings.Repeat("x", payloadSize)), make([]byte, 2*payloadSize)
	sockets, startBytes := make([]machine.Socket, flowCount), measureLiveHeap()
	for index := range sockets {
		socket := f.dialTarget(wire.Target{Network: wire.NetworkUDP}).socket
		_, _ = socket.Write([][]byte{frame})
		size, source, _ := origin.ReadFromUDPAddrPort(buffer)
		if !slices.Contains(f.config.Budget.flowPorts, source.Port()) {
			t.Fatalf("port %d belongs to name lookups", source.Port())
		}
		_, _ = origin.WriteToUDPAddrPort(buffer[:size], source)
		waitUntil(t, "the echo", func() bool {
			count, _ := socket.Read([][]byte{buffer})
			return count == len(frame)
		})
		sockets[index] = socket
	}
	if flowBytes := (measureLiveHeap() - startBytes) / flowCount; flowBytes > socketStateBytes {
		t.Errorf("an idle flow holds %d bytes, expected at most %d", flowBytes, socketStateBytes)
	}
	f.resetSockets(sockets...)
}

func TestUnreadMessagesAreChargedToTheirUser(t *testing.T) {
	const messageSize, limitBytes = 1000, 100 * (1000 + messageOverheadBytes)
	f := newFixture(t, Config{Budget: NewBudget(4 * limitBytes)})
	sockets := []machine.Socket{f.newMessageSocket(1), f.newMessageSocket(1), f.newMessageSocket(2)}
	for index, expectedCount := range []int{50, 0, 25} {
		count := 0
		for sockets[index].(*messageSocket).deliverMessage(make([]byte, messageSize), machine.Never) {
			count++
		}
		if count != expectedCount {
			t.Errorf("socket %d holds %d messages, expected %d", index, count, expectedCount)
		}
	}
	f.resetSockets(sockets...)
}

func TestOnlyWholeMessagesExpire(t *testing.T) {
	socket, buffer := newFixture(t, Config{}).newMessageSocket(1), make([]byte, 16)
	for _, data := range []string{"first", "second", "third"} {
		socket.deliverMessage([]byte(data), machine.Never)
	}
	_, _ = socket.Read([][]byte{buffer[:2]})
	socket.input.messages[0].expiresAt, socket.input.messages[1].expiresAt = 0, 0
	if count, _ := socket.Read([][]byte{buffer[2:4], buffer[4:]}); string(buffer[:2+count]) != "firstthird" {
		t.Errorf("read %q, expected the first and the third message", buffer[:2+count])
	}
}

func TestRepliesOfManyPeersAreAccepted(t *testing.T) {
	flow := openUDPFlow(t)
	for index := range maxPeerCount / 2 {
		host := fmt.Sprintf("2001:db8::1:%x", index)
		flow.expectDatagram(host, 443, "["+host+"]:443")
	}
	flow.conn.incoming <- mockDatagram{"[2001:db8::1:0]:443", "reply"}
	receiveValue(t, flow.received)
	flow.resetSockets(flow.socket)
}

func TestDatagramExpiresWhileItsNameResolves(t *testing.T) {
	flow, lookups := openUDPFlow(t), make(chan struct{})
	flow.maxDatagramDelay = -1
	flow.config.Names = dns.NewCache(func(ctx context.Context, question dns.Question) dns.Answer {
		lookups <- struct{}{}
		return flow.lookUpMock(ctx, question)
	})
	flow.writeBytes(encodeFrame("rotating", 1, "expired"))
	for range families {
		receiveValue(t, lookups)
	}
	waitUntil(t, "the end of the wait", flow.config.Budget.messages.isUnused)
	waitUntil(t, "a datagram", func() bool {
		flow.writeBytes(encodeFrame("rotating", 2, "current"))
		select {
		case sent := <-flow.conn.sent:
			if sent.payload != "current" {
				t.Errorf("sent %v, expected only a current datagram", sent)
			}
			return true
		case <-time.After(5 * time.Second):
			return false
		}
	})
	flow.resetSockets(flow.socket)
}
