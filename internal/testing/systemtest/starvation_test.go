package systemtest

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// sharedQueue models a host that is short of CPU time: one FIFO queue with a fixed cost per datagram.
type sharedQueue struct {
	idleAt   machine.Time
	maxDelay time.Duration
}

// limitDatagramRate passes the datagrams of all nodes through one sharedQueue.
func (n *network) limitDatagramRate(datagramsPerSecond int) *sharedQueue {
	queue := &sharedQueue{}
	n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		n.checkDatagram(source, destination, datagram)
		now := n.world.Now()
		queue.idleAt = max(queue.idleAt, now).Add(time.Second / time.Duration(datagramsPerSecond))
		queue.maxDelay = max(queue.maxDelay, queue.idleAt.Sub(now))
		n.injectLater(queue.idleAt.Sub(now), source, destination, datagram)
		return false
	}
	return queue
}

// delayUserDatagrams adds delay to every datagram that a user sends.
func (n *network) delayUserDatagrams(delay time.Duration) (removeDelay func()) {
	filter := n.world.Filter
	n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		if isPassed := filter(source, destination, datagram); !isPassed || getRole(source) != roleUser {
			return isPassed
		}
		n.injectLater(delay, source, destination, datagram)
		return false
	}
	return func() { n.world.Filter = filter }
}

var starvedLink = link.Config{Delay: 10 * time.Millisecond}

func newNetworkWithPublicRelays(t *testing.T, seed uint64, gatewayCount int) *network {
	n := newNetwork(t, networkConfig{seed: seed, gatewayCount: gatewayCount})
	for range 60 * gatewayCount {
		n.addRelay(starvedLink, 4*wire.Mbit, hostile.Config{})
	}
	n.world.RunFor(8 * time.Second)
	return n
}

func (n *network) connectUsers(userCount int, timeout time.Duration) {
	n.t.Helper()
	for range userCount {
		n.addUser(starvedLink)
	}
	n.waitUntil(timeout, "all sessions", func() bool {
		return !slices.ContainsFunc(n.users, func(user *userNode) bool { return !user.isConnected() })
	})
}

func TestColdStartBehindSharedQueueCompletes(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n := newNetworkWithPublicRelays(t, seed, 2)
		n.limitDatagramRate(2600)
		n.connectUsers(100, time.Minute)
	})
}

func TestDownloadsDoNotFillSharedQueue(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n := newNetworkWithPublicRelays(t, seed, 1)
		n.connectUsers(80, 2*time.Second)
		n.world.RunFor(5 * time.Second)
		const datagramsPerSecond = 8000
		queue := n.limitDatagramRate(datagramsPerSecond)
		for _, user := range n.users {
			user.openFlow(planDownload(1 << 30))
			n.world.RunFor(50 * time.Millisecond)
		}
		n.world.RunFor(10 * time.Second)
		queue.maxDelay = 0
		initialCount := n.countDownloadedBytes()
		n.world.RunFor(20 * time.Second)
		n.require(queue.maxDelay < 500*time.Millisecond, "queueing delay = %v, expected less than 500ms", queue.maxDelay)
		// Each data packet passes the queue twice.
		share := float64(n.countDownloadedBytes()-initialCount) / (20 * datagramsPerSecond / 2 * wire.MaxSegmentSize)
		n.logEvent("the downloads used %.2f of the queue's rate", share)
		n.require(share > 0.4, "the downloads used %.2f of the queue's rate, expected more than 0.4", share)
	})
}

func (n *network) countDownloadedBytes() (byteCount int) {
	for _, f := range n.flows {
		byteCount += f.client.readBytes
	}
	return byteCount
}

func TestSenderConnectsAtRoundTripTimeOfSeconds(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		n := newNetworkWithPublicRelays(t, seed, 2)
		n.delayUserDatagrams(2500 * time.Millisecond)
		n.connectUsers(1, 12*time.Second)
		counters := n.users[0].getStatus().Counters.Window
		n.require(counters.Lookups == 1, "%d lookups, expected no attempt at a second gateway", counters.Lookups)
	})
}

func TestDelayOfAllPathsCausesFewProbes(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		user.openIdleFlow()
		counts := n.countSentDatagrams(user, func([]byte) bool { return false })
		n.delayUserDatagrams(2 * time.Second)
		n.world.RunFor(10 * time.Second)
		clear(counts)
		n.world.RunFor(40 * time.Second)
		n.require(counts[wire.TypeData] <= 30, "%d packets in 40 s, expected 20 keepalives and at most 10 others", counts[wire.TypeData])
		user.expectNoEviction()
	})
}

func TestSlowLinkIsNotTakenForLocalOutage(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		idle := user.openIdleFlow()
		user.allowFailures(0)
		n.countSentDatagrams(user, func(datagram []byte) bool { return wire.Type(datagram[0]).IsForwarded() })
		n.delayUserDatagrams(6 * time.Second)
		idle.origin.appendBytes(1000)
		idle.client.expectReset(maxStall)
	})
}

func TestAddressRequestsBackOff(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		n.deployment.Gateways[0].Process.Kill()
		n.world.RunFor(20 * time.Second)
		counts := n.countSentDatagrams(user, func([]byte) bool { return false })
		n.world.RunFor(time.Minute)
		n.require(counts[wire.TypeAddressRequest] <= 16, "%d address requests in a minute, expected at most 16", counts[wire.TypeAddressRequest])
	})
}
