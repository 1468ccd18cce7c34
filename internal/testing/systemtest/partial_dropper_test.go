package systemtest

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// dropAtRelays makes relays drop the forwarded datagrams for which isDropped holds. All datagrams
// that such a relay gets, forwarded ones too, must stay within the allowance of the network's only user.
func (n *network) dropAtRelays(relays []*relayNode, isDropped func(source role, size int) bool) {
	records := map[netip.Addr]*dropRecord{}
	for _, r := range relays {
		records[r.link.Address] = &dropRecord{firstTime: machine.Never}
	}
	n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		now, record := n.world.Now(), records[destination.Addr()]
		wireSize := len(datagram) + wire.IPOverhead
		if getRole(source) == roleUser {
			wireSize = mask.GetMeanEncodedSize(datagram) + wire.IPOverhead
		}
		if datagram = unwrapPacket(datagram); record == nil || !wire.Type(datagram[0]).IsForwarded() {
			return true
		}
		age := now.Sub(record.firstTime)
		n.require(age <= maxEviction || record.allowance.Take(now, probingAllowance, float64(wireSize)),
			"late eviction: %v got %d bytes, %v after its first drop", destination, wireSize, age)
		if isDropped(getRole(source), len(datagram)) {
			record.firstTime = min(record.firstTime, now)
			return false
		}
		return true
	}
}

func TestRevalidationPairsStayWithinTheAllowance(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addMixedRelays(24)
		user := n.addUser(link.Config{Delay: 30 * time.Millisecond, UplinkRate: 256 * wire.Kbit, DownlinkRate: 256 * wire.Kbit, QueueDuration: time.Second / 2})
		n.world.RunFor(3 * time.Second)
		n.dropAtRelays(n.relays[:6], func(source role, size int) bool { return source == roleGateway && size >= 300 })
		for range 40 {
			user.openFlow(planDownload(60_000))
			user.openFlow(planUpload(20_000))
			n.world.RunFor(3 * time.Second)
		}
	})
}

// checkPartialDroppers lets a user with little traffic echo messages beside three relays that drop when isDropped holds.
func (n *network) checkPartialDroppers(isDropped func(source role, size int) bool) {
	for range 9 {
		n.addRelay(link.Config{Delay: time.Millisecond}, 3*wire.Mbit, hostile.Config{})
	}
	n.world.RunFor(3 * time.Second)
	f := n.addUser(link.Config{Delay: time.Millisecond}).openIdleFlow()
	n.world.RunFor(20 * time.Millisecond) // A path that is still validating at the first drop never carries data.
	n.dropAtRelays(n.relays[:3], isDropped)
	for range 120 {
		f.client.expectDelivery(3000, maxStall)
		f.origin.expectDelivery(3000, maxStall)
		n.world.RunFor(time.Second / 2)
	}
}

func TestPartialDroppersStayWithinTheAllowance(t *testing.T) {
	t.Parallel()
	const period = machine.Time(3 * time.Second)
	for name, isDropped := range map[string]func(*network) bool{
		"bursts":     func(n *network) bool { return n.world.Now()%period < period/2 },
		"30-percent": func(n *network) bool { return n.drawChance(0.3) },
		"50-percent": func(n *network) bool { return n.drawChance(0.5) },
	} {
		t.Run(name+"/echoes", func(t *testing.T) {
			runSeeds(t, 8, func(t *testing.T, seed uint64) {
				n := newNetwork(t, networkConfig{seed: seed})
				n.checkPartialDroppers(func(role, int) bool { return isDropped(n) })
			})
		})
		t.Run(name+"/responses", func(t *testing.T) {
			runSeeds(t, 4, func(t *testing.T, seed uint64) {
				n := newNetwork(t, networkConfig{seed: seed})
				n.checkResponsesBesidePartialDroppers(func(role, int) bool { return isDropped(n) })
			})
		})
	}
}

// checkResponsesBesidePartialDroppers sends responses that need several of the relays.
func (n *network) checkResponsesBesidePartialDroppers(isDropped func(source role, size int) bool) {
	f := n.openFlowBesidePartialDroppers(isDropped)
	n.exchangeMessages(f, 3000, 50_000)
}

// openFlowBesidePartialDroppers adds nine relays whose delays differ, of which three drop when isDropped holds.
func (n *network) openFlowBesidePartialDroppers(isDropped func(source role, size int) bool) *flow {
	for range 9 {
		n.addRelay(link.Config{Delay: drawBetween(n, 5*time.Millisecond, 30*time.Millisecond)}, 3*wire.Mbit, hostile.Config{})
	}
	n.world.RunFor(3 * time.Second)
	f := n.addUser(link.Config{Delay: 10 * time.Millisecond}).openIdleFlow()
	n.world.RunFor(time.Second / 2)
	n.dropAtRelays(n.relays[:3], isDropped)
	return f
}

func (n *network) exchangeMessages(f *flow, requestSize, responseSize int) {
	for range 50 {
		f.client.expectDelivery(requestSize, maxStall)
		f.origin.expectDelivery(responseSize, maxStall)
		n.world.RunFor(time.Second)
	}
}

// The relay delivers all packets of the other direction, which must not end its doubt. They are outside the allowance here.
func TestOneWayDroppersStayWithinTheAllowanceInThatDirection(t *testing.T) {
	t.Parallel()
	for direction, droppedSource := range map[string]role{"upstream": roleUser, "downstream": roleGateway} {
		for workload, sizes := range map[string][2]int{"downloads": {3000, 50_000}, "uploads": {50_000, 3000}} {
			t.Run(direction+"/"+workload, func(t *testing.T) {
				runSeeds(t, 4, func(t *testing.T, seed uint64) {
					n := newNetwork(t, networkConfig{seed: seed})
					dropFraction := 0.3 + 0.2*float64(seed%2)
					f := n.openFlowBesidePartialDroppers(func(role, int) bool { return n.drawChance(dropFraction) })
					dropAndCount := n.world.Filter
					n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
						return getRole(source) != droppedSource || dropAndCount(source, destination, datagram)
					}
					n.exchangeMessages(f, sizes[0], sizes[1])
				})
			})
		}
	}
}
