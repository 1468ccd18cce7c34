//go:build !portable

package netio

import (
	"bytes"
	"io"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func TestInterleavedDatagramsShareMessages(t *testing.T) {
	// The kernel rejects GSO messages on a socket without checksums.
	for noChecksum, expectedMessageCount := range []uint64{4, 120} {
		loop := requireValue(NewLoop(LoopConfig{}))
		nodes := []*recorder{listenRecorder(loop, loopbackAddress), listenRecorder(loop, loopbackAddress)}
		if err := setOption(nodes[0].socket.fd, unix.SOL_SOCKET, unix.SO_NO_CHECK, int32(noChecksum)); err != nil || !nodes[0].socket.hasGSO {
			loop.Close()
			t.Skip("the kernel lacks UDP_SEGMENT or SO_NO_CHECK")
		}
		datagrams := slices.Collect(slices.Chunk(generateBytes(60*wire.MaxDatagramSize-1), wire.MaxDatagramSize))
		for _, datagram := range datagrams {
			for _, node := range nodes {
				nodes[0].Send(node.GetLocalAddress(), datagram)
			}
		}
		loop.poller.flushSends()
		if count := loop.GetCounters().SentMessages; count != expectedMessageCount {
			t.Errorf("SO_NO_CHECK=%d: sent %d messages, expected %d", noChecksum, count, expectedMessageCount)
		}
		runLoop(t, loop)
		for _, node := range nodes {
			waitUntil(t, loop, func() bool { return slices.EqualFunc(node.datagrams, datagrams, bytes.Equal) })
		}
	}
}

func TestKernelSteersSingleDatagrams(t *testing.T) {
	_, shards := createShards(t, 3)
	peer, _ := listenPeerUDP(t)
	for _, datagram := range buildShardDatagrams(len(shards)) {
		requireValue(peer.WriteToUDPAddrPort(datagram, shards[0].GetLocalAddress()))
		index := datagram[len(datagram)-1]
		for deadline := time.Now().Add(testTimeout); ; time.Sleep(time.Millisecond) {
			if _, err := unix.Read(shards[index].socket.fd, make([]byte, 16)); err == nil {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("datagram %x did not reach socket %d: %v", datagram, index, err)
			}
		}
	}
}

func TestSteadyStateDoesNotAllocate(t *testing.T) {
	loops, shards := createShards(t, 2)
	local, peer := connectTCPPair(t)
	writer, reader := requireValue(loops[0].AdoptTCP(local)), requireValue(loops[0].AdoptTCP(peer))
	sender, datagrams := requireValue(loops[0].ListenUDP(loopbackAddress, ListenConfig{})), buildShardDatagrams(len(shards))
	buffers, replyCount, done := [][]byte{{1}}, 0, make(chan struct{}, 1)
	reader.SetHandler(handlerFunc(func(machine.SocketEvents) {
		if _, err := reader.Read(buffers); err == nil {
			done <- struct{}{}
		}
	}))
	sender.Start(testMachine{handle: func(netip.AddrPort, []byte) {
		if replyCount++; replyCount%len(datagrams) == 0 {
			requireValue(writer.Write(buffers))
		}
	}})
	for index, shard := range shards {
		shard.Start(testMachine{handle: shard.Send, advance: func(now machine.Time) machine.Time { return now.Add(time.Second) }})
		runLoop(t, loops[index])
	}
	sendAll := func(machine.Time) {
		for _, datagram := range datagrams {
			sender.Send(shards[0].GetLocalAddress(), datagram)
		}
	}
	for _, idleDuration := range []time.Duration{0, 2 * maxHoldDuration} {
		allocationCount := testing.AllocsPerRun(50, func() {
			time.Sleep(idleDuration)
			sender.Post(sendAll)
			<-done
		})
		if allocationCount != 0 {
			t.Errorf("%v allocations per round after %v idle, expected 0", allocationCount, idleDuration)
		}
	}
}

func TestUrgentDataDoesNotStallTheStream(t *testing.T) {
	pair := openSocketPair(t, "adopted")
	_ = requireValue(pair.peer.(tcpPeer).SyscallConn()).Control(func(fd uintptr) { requireValue(0, unix.Send(int(fd), []byte("ab"), unix.MSG_OOB)) })
	requireValue(pair.peer.Write([]byte("c")))
	callOnLoop(t, pair.loop, func() { pair.socket.SetHandler(&echoHandler{socket: pair.socket}) })
	if echoed, err := io.ReadAll(io.LimitReader(pair.peer, 3)); string(echoed) != "abc" {
		t.Errorf("echo is %q with error %v, expected abc", echoed, err)
	}
}

func TestLargeWriteSuspendsCoalescing(t *testing.T) {
	loop := requireValue(NewLoop(LoopConfig{}))
	defer loop.Close()
	local, _ := connectTCPPair(t)
	_ = local.SetWriteBuffer(4 * maxUnsentBytes)
	socket := requireValue(loop.AdoptTCP(local))
	for _, size := range []int{1, maxUnsentBytes} {
		count := requireValue(socket.Write([][]byte{generateBytes(size)}))
		if expected := size == maxUnsentBytes; loop.poller.backlogged != expected {
			t.Errorf("backlogged is %t after a write of %d of %d bytes, expected %t", !expected, count, size, expected)
		}
	}
}

func TestHighDatagramRateShortensCoalescing(t *testing.T) {
	const interval = batchSampleInterval / 5
	loop := requireValue(NewLoop(LoopConfig{CoalesceInterval: interval}))
	defer loop.Close()
	now := Now()
	for _, sample := range []struct {
		sentCount, receivedCount uint64
		expected                 time.Duration
	}{
		{0, 0, interval},
		{4 * fullBatchSize, fullBatchSize, interval},
		{10 * fullBatchSize, 0, interval / 2},
		{0, 20 * fullBatchSize, interval / 4},
		{1, 0, interval},
	} {
		loop.counters.SentDatagrams += sample.sentCount
		loop.counters.ReceivedDatagrams += sample.receivedCount
		now = now.Add(batchSampleInterval)
		if actual := loop.poller.updateCoalesceInterval(now); actual != sample.expected {
			t.Errorf("the interval is %v after %d sent and %d received datagrams, expected %v", actual, sample.sentCount, sample.receivedCount, sample.expected)
		}
	}
}

type prefetchingMachine struct {
	testMachine
	prefetched chan []byte
}

func (m prefetchingMachine) PrefetchState(_ machine.Time, _ []netip.AddrPort, datagrams [][]byte) {
	m.prefetched <- bytes.Clone(datagrams[0])
}

func TestPrefetcherSeesDatagrams(t *testing.T) {
	loop := requireValue(NewLoop(LoopConfig{}))
	endpoint, node := requireValue(loop.ListenUDP(loopbackAddress, ListenConfig{})), prefetchingMachine{prefetched: make(chan []byte, 1)}
	endpoint.Start(node)
	expected := generateBytes(100)
	endpoint.Send(endpoint.GetLocalAddress(), expected)
	runLoop(t, loop)
	if actual := receiveValue(t, node.prefetched); !bytes.Equal(actual, expected) {
		t.Errorf("PrefetchState received %x, expected %x", actual, expected)
	}
}

func TestAllReadySocketsPrecedeExpiredTimers(t *testing.T) {
	const socketCount = 600
	loop := requireValue(NewLoop(LoopConfig{}))
	peer, peerAddress := listenPeerUDP(t)
	receivedCount, countAtTimer := 0, make(chan int, 1)
	for range socketCount {
		node := requireValue(loop.ListenUDP(loopbackAddress, ListenConfig{}))
		node.Start(testMachine{handle: func(source netip.AddrPort, _ []byte) {
			if source == peerAddress { // Other tests may still send to a reused port.
				receivedCount++
			}
		}})
		requireValue(peer.WriteToUDPAddrPort([]byte{1}, node.GetLocalAddress()))
		for readyCount := 0; readyCount < 1; {
			readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(node.socket.fd), Events: unix.POLLIN}}, -1)
		}
	}
	loop.Schedule(0, func(machine.Time) { countAtTimer <- receivedCount })
	runLoop(t, loop)
	if count := receiveValue(t, countAtTimer); count != socketCount {
		t.Errorf("the timer ran after %d datagrams, expected %d", count, socketCount)
	}
}

func TestSlowlyReadSocketDoesNotPostponeAdvance(t *testing.T) {
	const datagramCount = 150
	loop := requireValue(NewLoop(LoopConfig{}))
	endpoint := requireValue(loop.ListenUDP(loopbackAddress, ListenConfig{}))
	peer, _ := listenPeerUDP(t)
	for range datagramCount {
		requireValue(peer.WriteToUDPAddrPort([]byte{1}, endpoint.GetLocalAddress()))
	}
	receivedCount, countAtAdvance := 0, make(chan int, 1)
	endpoint.Start(testMachine{
		handle: func(netip.AddrPort, []byte) {
			receivedCount++
			time.Sleep(maxReceiveDuration / receiveBatchSize)
		},
		advance: func(machine.Time) machine.Time {
			countAtAdvance <- receivedCount
			endpoint.Close()
			return machine.Never
		},
	})
	runLoop(t, loop)
	if count := receiveValue(t, countAtAdvance); count > 2*receiveBatchSize {
		t.Errorf("Advance ran after %d datagrams, expected one batch each from the event and the drain", count)
	}
}
