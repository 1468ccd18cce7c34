package systemtest

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// In these tests, relays begin to drop with a delayed packet of the gateway that no acknowledgment covers, after their paths have been validated.

// lateDropDelay stays below the 5 s by which packets may overtake each other.
const lateDropDelay = 4 * time.Second

// runLateDropTest calls start, and transfers bytes only after the eviction bound. minAffectedSize must let keepalives pass.
func runLateDropTest(t *testing.T, minAffectedSize int, start func(n *network, user *userNode)) {
	behavior := dropEverything
	behavior.MinAffectedSize = minAffectedSize
	cluster{behavior: behavior, relayCount: 6}.runTest(t, func(n *network, user *userNode) {
		start(n, user)
		n.waitUntil(maxStall, "a session", user.isConnected)
		idle := user.openIdleFlow()
		n.world.RunFor(lateDropDelay + maxEviction + time.Second)
		idle.origin.expectDelivery(1_000_000, maxStall)
		idle.client.expectDelivery(1_000_000, maxStall)
	})
}

// delayFirstDrop takes a datagram for one of the first half of the relays, and reports whether it did.
// If isDue holds after lateDropDelay, the datagram arrives and the relay becomes hostile.
func (n *network) delayFirstDrop(source, destination netip.AddrPort, datagram []byte, isDue func() bool) bool {
	index := slices.IndexFunc(n.relays[:len(n.relays)/2], func(r *relayNode) bool { return r.link.Address == destination.Addr() })
	if index < 0 {
		return false
	}
	datagram = slices.Clone(datagram)
	n.world.Schedule(lateDropDelay, func(machine.Time) {
		if isDue() {
			n.relays[index].isHostile = true
			n.world.Inject(source, destination, datagram)
		}
	})
	return true
}

func TestFirstDropOfALateHandshakeResponseStaysWithinTheEvictionBound(t *testing.T) {
	const belowResponseSize = 55
	runLateDropTest(t, belowResponseSize, func(n *network, user *userNode) {
		n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
			if wire.Type(datagram[0]) == wire.TypeHandshakeResponse && n.delayFirstDrop(source, destination, datagram, user.isConnected) {
				return false
			}
			return n.filterDatagram(source, destination, datagram)
		}
		user.restartSender()
	})
}

// None of the session's packets reaches the sender, which ends it. The gateway does not know that, and still sends a download.
func TestFirstDropOfAnEndedSessionsPacketStaysWithinTheEvictionBound(t *testing.T) {
	runLateDropTest(t, 70, func(n *network, user *userNode) {
		old := user.openIdleFlow()
		n.world.RunFor(time.Second)
		user.allowFailures(0)
		var oldSession wire.SessionID
		n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
			route, err := wire.ParseRoute(datagram)
			if err != nil || route.Type != wire.TypeData || getRole(source) != roleGateway || oldSession != 0 && route.Session != oldSession {
				return n.filterDatagram(source, destination, datagram)
			}
			oldSession = route.Session
			n.delayFirstDrop(source, destination, datagram, old.isResolved)
			return false
		}
		old.client.appendBytes(10)
		n.world.RunFor(lateDropDelay)
		old.origin.appendBytes(100_000)
		old.waitUntil(maxStall, "the session's end", old.isResolved)
		n.world.RunFor(time.Millisecond)
	})
}
