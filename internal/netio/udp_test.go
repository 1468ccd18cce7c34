package netio

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func listenPeerUDP(t testing.TB) (*net.UDPConn, netip.AddrPort) {
	conn := requireValue(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(loopbackAddress)))
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	return conn, unmapAddress(conn.LocalAddr().(*net.UDPAddr).AddrPort())
}

// recorder is an endpoint that stores what it receives.
type recorder struct {
	*Endpoint
	datagrams [][]byte
	sources   []netip.AddrPort
	// peers, unless nil, are the only sources that count. Other tests still send to the ports of nodes that they have stopped.
	peers []*recorder
}

func listenRecorder(loop *Loop, address netip.AddrPort) *recorder {
	r := &recorder{Endpoint: requireValue(loop.ListenUDP(address, ListenConfig{}))}
	r.Start(testMachine{handle: func(source netip.AddrPort, datagram []byte) {
		if r.peers != nil && !slices.ContainsFunc(r.peers, func(peer *recorder) bool { return peer.GetLocalAddress() == source }) {
			return
		}
		r.datagrams, r.sources = append(r.datagrams, bytes.Clone(datagram)), append(r.sources, source)
		clear(datagram[:cap(datagram)])
	}})
	return r
}

func TestDatagramsKeepContentAndOrder(t *testing.T) {
	loop := requireValue(NewLoop(LoopConfig{}))
	var nodes [12]*recorder
	for index := range nodes {
		nodes[index] = listenRecorder(loop, loopbackAddress)
		nodes[index].peers = nodes[:]
	}
	runLoop(t, loop)
	random, pattern := rand.New(rand.NewPCG(1, 2)), generateBytes(1<<16)
	sizes := []int{0, 1, 60, 1199, 1200, 1200, 1200, 1200, 1200, 1200, sendBufferSize}
	for round := range 20 {
		// Each round overflows the send queue, but not a default-sized receive buffer.
		var expected [len(nodes)][][]byte
		callOnLoop(t, loop, func() {
			for range 600 {
				index := random.IntN(len(nodes))
				sender, datagram := nodes[index%3], pattern[random.IntN(1<<15):][:sizes[random.IntN(len(sizes))]]
				expected[index] = append(expected[index], datagram)
				if random.IntN(2) == 0 {
					datagram = append(sender.GetSendBuffer(), datagram...)
				}
				sender.Send(nodes[index].GetLocalAddress(), datagram)
			}
		})
		for index, node := range nodes {
			waitUntil(t, loop, func() bool { return len(node.datagrams) >= len(expected[index]) })
			if !slices.EqualFunc(node.datagrams, expected[index], bytes.Equal) {
				t.Fatalf("round %d: node %d received different datagrams", round, index)
			}
			if sources := slices.Compact(node.sources); len(sources) != 1 || sources[0] != nodes[index%3].GetLocalAddress() {
				t.Fatalf("round %d: node %d received from %v", round, index, sources)
			}
			node.datagrams, node.sources = nil, nil
		}
	}
}

func TestFailedSendsDoNotAffectOthers(t *testing.T) {
	loop := requireValue(NewLoop(LoopConfig{}))
	node := listenRecorder(loop, loopbackAddress)
	sender := requireValue(loop.ListenUDP(loopbackAddress, ListenConfig{}))
	for _, invalid := range []netip.AddrPort{{}, loopbackAddress, loopbackAddress, netip.MustParseAddrPort("[::1]:0")} {
		sender.Send(invalid, []byte("invalid"))
	}
	sender.Send(node.GetLocalAddress(), make([]byte, maxUDPPayloadSize+1))
	sender.Send(node.GetLocalAddress(), []byte("valid"))
	sender.Close()
	sender.Send(node.GetLocalAddress(), []byte("closed"))
	if counters := loop.GetCounters(); counters.DroppedDatagrams != 6 || counters.SentDatagrams != 1 {
		t.Errorf("counters are %+v, expected 6 dropped and 1 sent", counters)
	}
	runLoop(t, loop)
	waitUntil(t, loop, func() bool { return len(node.datagrams) == 1 })
}

func TestDualStackEndpointReportsUnmappedSources(t *testing.T) {
	for _, local := range []string{"127.0.0.1:0", "[::1]:0"} {
		loop := requireValue(NewLoop(LoopConfig{}))
		client, err := loop.ListenUDP(netip.MustParseAddrPort(local), ListenConfig{})
		if err != nil {
			loop.Close()
			t.Skipf("the host has no address %s: %v", local, err)
		}
		server := requireValue(loop.ListenUDP(netip.MustParseAddrPort("[::]:0"), ListenConfig{}))
		server.Start(testMachine{handle: func(source netip.AddrPort, _ []byte) { server.Send(source, []byte(source.String())) }})
		replies := make(chan string, 1)
		client.Start(testMachine{handle: func(_ netip.AddrPort, datagram []byte) { replies <- string(datagram) }})
		client.Send(netip.AddrPortFrom(client.GetLocalAddress().Addr(), server.GetLocalAddress().Port()), nil)
		runLoop(t, loop)
		if source := receiveValue(t, replies); source != client.GetLocalAddress().String() {
			t.Errorf("server saw source %s, expected %s", source, client.GetLocalAddress())
		}
	}
}

func createShards(t *testing.T, shardCount int) ([]*Loop, []*Endpoint) {
	loops := make([]*Loop, shardCount)
	for index := range loops {
		loops[index] = requireValue(NewLoop(LoopConfig{}))
		t.Cleanup(loops[index].Close)
	}
	return loops, requireValue(ListenShardedUDP(loops, loopbackAddress, ListenConfig{}))
}

// buildShardDatagrams returns datagrams whose last byte is the index of their shard.
func buildShardDatagrams(shardCount int) [][]byte {
	datagrams := [][]byte{{byte(wire.TypeData), 0}}
	for session := range 24 {
		route := wire.Route{Session: wire.SessionID(session * 1000)}
		for _, route.Type = range []wire.Type{wire.TypeData, wire.TypeStatelessReset, wire.TypeAttach - 1} {
			datagrams = append(datagrams, append(route.Append(nil), byte(route.Session)%byte(shardCount)))
		}
		for _, route.Type = range []wire.Type{0, wire.TypeAttach} {
			datagrams = append(datagrams, append(route.Append(nil), 0))
		}
	}
	return datagrams
}

func TestShardsReceiveTheirSessions(t *testing.T) {
	loops, shards := createShards(t, 3)
	if _, err := ListenShardedUDP(loops, shards[0].GetLocalAddress(), ListenConfig{}); !machine.HasErrno(err, syscall.EADDRINUSE) {
		t.Errorf("second listen on the address returned %v, expected EADDRINUSE", err)
	}
	sender, datagrams := listenRecorder(loops[0], loopbackAddress), buildShardDatagrams(len(shards))
	for _, datagram := range datagrams {
		sender.Send(shards[2].GetLocalAddress(), datagram)
	}
	var receivedCount atomic.Int64
	for index, shard := range shards {
		shard.Start(testMachine{handle: func(source netip.AddrPort, datagram []byte) {
			if int(datagram[len(datagram)-1]) != index || source != sender.GetLocalAddress() {
				t.Errorf("shard %d received %x from %v", index, datagram, source)
			}
			receivedCount.Add(1)
		}})
		runLoop(t, loops[index])
	}
	waitUntil(t, loops[0], func() bool { return int(receivedCount.Load()) == len(datagrams) })
}

func TestInboxIsBounded(t *testing.T) {
	_, shards := createShards(t, 1)
	for size, expectedCount := range map[int]int{0: maxInboxDatagramCount, 1024: maxInboxBytes / 1024} {
		for range expectedCount + 10 {
			shards[0].enqueueDatagram(loopbackAddress, make([]byte, size))
		}
		if count := shards[0].drainInbox(); count != expectedCount {
			t.Errorf("inbox held %d datagrams of %d bytes, expected %d", count, size, expectedCount)
		}
	}
}

func TestQueuedDatagramsPrecedeTimersAfterPause(t *testing.T) {
	const datagramCount = 150
	loop := requireValue(NewLoop(LoopConfig{}))
	endpoint := requireValue(loop.ListenUDP(loopbackAddress, ListenConfig{}))
	peer, _ := listenPeerUDP(t)
	receivedCount, countsAtAdvance := 0, make(chan int, datagramCount+1)
	endpoint.Start(testMachine{
		handle: func(netip.AddrPort, []byte) { receivedCount++ },
		advance: func(machine.Time) machine.Time {
			countsAtAdvance <- receivedCount
			return machine.Never
		},
	})
	// The pause falls between the loop's poll and its first call of Advance.
	loop.Post(func(machine.Time) {
		for range datagramCount {
			requireValue(peer.WriteToUDPAddrPort([]byte{1}, endpoint.GetLocalAddress()))
		}
		time.Sleep(10 * pauseThreshold)
	})
	runLoop(t, loop)
	if count := receiveValue(t, countsAtAdvance); count != datagramCount {
		t.Errorf("Advance ran after %d of %d queued datagrams", count, datagramCount)
	}
}
