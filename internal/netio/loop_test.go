package netio

import (
	"context"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

// With one processor the loop always parks. With more it also waits in raw system calls.
func TestPostAlwaysWakesTheLoop(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	loop := startLoop(t)
	for _, processorCount := range []int{1, 4} {
		runtime.GOMAXPROCS(processorCount)
		var posters sync.WaitGroup
		for range 3 {
			posters.Go(func() {
				for index := range 1000 {
					ranFirst := false
					loop.Post(func(machine.Time) { ranFirst = true })
					callOnLoop(t, loop, func() {
						if !ranFirst {
							t.Error("callbacks ran out of order")
						}
					})
					if index%100 == 0 {
						time.Sleep(10 * time.Millisecond)
						runtime.GC()
					}
				}
			})
		}
		posters.Wait()
	}
}

func TestAdvanceRunsAtDeadlines(t *testing.T) {
	for _, interval := range []time.Duration{0, time.Millisecond} {
		loop := requireValue(NewLoop(LoopConfig{CoalesceInterval: interval}))
		var expired []machine.Time
		startTime := Now()
		for index := range 200 {
			deadline, started := startTime.Add(time.Duration(index*77%200)*300*time.Microsecond), false
			loop.NewEndpoint().Start(testMachine{advance: func(now machine.Time) machine.Time {
				if !started {
					started = true
					return deadline
				}
				if now < deadline {
					t.Errorf("Advance ran %v before its deadline", deadline.Sub(now))
				}
				expired = append(expired, deadline)
				return machine.Never
			}})
		}
		loop.Schedule(0, func(machine.Time) { t.Error("a canceled timer ran") })()
		runLoop(t, loop)
		waitUntil(t, loop, func() bool { return len(expired) == 200 })
		if !slices.IsSorted(expired) {
			t.Error("deadlines expired out of order")
		}
	}
}

func TestAdvanceFollowsOffloadUntilClose(t *testing.T) {
	loop := startLoop(t)
	var endpoint *Endpoint
	computed, stored, observed := 0, 0, 0
	callOnLoop(t, loop, func() {
		endpoint = loop.NewEndpoint()
		endpoint.Start(testMachine{advance: func(machine.Time) machine.Time {
			observed = stored
			return machine.Never
		}})
		endpoint.Offload(func() { computed = 7 }, func(machine.Time) { stored = computed })
	})
	waitUntil(t, loop, func() bool { return observed == 7 })
	endpoint.Post(func(machine.Time) {
		stored = 8
		endpoint.Wake()
		endpoint.Close()
	})
	callOnLoop(t, loop, func() {})
	callOnLoop(t, loop, func() {
		if observed != 7 {
			t.Error("Advance ran after Close")
		}
	})
}

func TestBusyLoopStarvesNoSource(t *testing.T) {
	loop := requireValue(NewLoop(LoopConfig{}))
	endpoint := requireValue(loop.ListenUDP(loopbackAddress, ListenConfig{}))
	sendToSelf := func(netip.AddrPort, []byte) { endpoint.Send(endpoint.GetLocalAddress(), []byte{1}) }
	endpoint.Start(testMachine{handle: sendToSelf, advance: func(now machine.Time) machine.Time {
		sendToSelf(netip.AddrPort{}, nil)
		endpoint.Wake()
		return now
	}})
	var repost func(machine.Time)
	repost = func(machine.Time) { loop.Post(repost) }
	repost(0)
	timerRan, accepted := false, false
	loop.Schedule(50*time.Millisecond, func(machine.Time) { timerRan = true })
	listener := requireValue(loop.ListenTCP(loopbackAddress, func(machine.Time, machine.Socket, netip.AddrPort) { accepted = true }))
	runLoop(t, loop)
	defer requireValue(net.Dial("tcp", listener.GetLocalAddress().String())).Close()
	waitUntil(t, loop, func() bool { return timerRan && accepted })
}

func TestStopFlushesAndReleases(t *testing.T) {
	loop := requireValue(NewLoop(LoopConfig{}))
	endpoint := requireValue(loop.ListenUDP(loopbackAddress, ListenConfig{}))
	receiver, receiverAddress := listenPeerUDP(t)
	local, peer := connectTCPPair(t)
	requireValue(loop.AdoptTCP(local))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var sendWhenStopped func(machine.Time)
	sendWhenStopped = func(machine.Time) {
		if !loop.Post(sendWhenStopped) {
			endpoint.Send(receiverAddress, []byte("last"))
		}
	}
	sendWhenStopped(0)
	if err := loop.Run(ctx); err != nil {
		t.Fatal(err)
	}
	if size, err := receiver.Read(make([]byte, 16)); size != 4 {
		t.Errorf("received %d bytes and error %v, expected the last datagram", size, err)
	}
	if _, err := peer.Read(make([]byte, 1)); !machine.HasErrno(err, syscall.ECONNRESET) {
		t.Errorf("peer read %v, expected a reset", err)
	}
	if loop.Run(ctx) == nil {
		t.Error("a stopped loop ran again")
	}
	if _, err := loop.ListenUDP(loopbackAddress, ListenConfig{}); err == nil {
		t.Error("a stopped loop opened a socket")
	}
	for range 2 {
		unstarted := requireValue(NewLoop(LoopConfig{}))
		requireValue(unstarted.ListenUDP(endpoint.GetLocalAddress(), ListenConfig{}))
		unstarted.Close()
	}
}
