package systemtest

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

// delayLink adds delay to each direction of the user's link, and returns the growing number of datagrams that have entered it.
func (u *userNode) delayLink(delay time.Duration) (datagramCount *int) {
	world, datagramCount := u.network.world, new(int)
	world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		if source.Addr() != u.link.Address && destination.Addr() != u.link.Address {
			return true
		}
		*datagramCount++
		datagram = slices.Clone(datagram)
		world.Schedule(delay, func(machine.Time) { world.Inject(source, destination, datagram) })
		return false
	}
	return datagramCount
}

// The first answer takes over 5 s. Until then the sender cannot tell the queue from an outage, and a search for relays would lengthen it.
func TestIdleSenderAddsFewDatagramsToASuddenQueue(t *testing.T) {
	const delay, duration, maxDatagramCount = 2600 * time.Millisecond, 10 * time.Second, 70
	runIdleFlowTest(t, 20, 20*time.Millisecond, func(n *network, idle *flow) {
		n.world.RunFor(30 * time.Second) // The tests of the NATs' timeouts end the keepalives.
		datagramCount := idle.user.delayLink(delay)
		n.world.RunFor(duration)
		n.require(*datagramCount <= maxDatagramCount, "%d datagrams entered the queue in %v, expected at most %d", *datagramCount, duration, maxDatagramCount)
		n.world.Filter = nil
		n.world.RunFor(maxStall)
		idle.origin.expectDelivery(1000, time.Second)
	})
}
