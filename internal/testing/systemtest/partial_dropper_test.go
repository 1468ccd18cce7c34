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

// checkResponsesBesidePartialDroppers sends responses that need several of the relays, whose delays differ.
func (n *network) checkResponsesBesidePartialDroppers(isDropped func(source role, size int) bool) {
	for range 9 {
		n.addRelay(link.Config{Delay: drawBetween(n, 5*time.Millisecond, 30*time.Millisecond)}, 3*wire.Mbit, hostile.Config{})
	}
	n.world.RunFor(3 * time.Second)
	f := n.addUser(link.Config{Delay: 10 * time.Millisecond}).openIdleFlow()
	n.world.RunFor(time.Second / 2)
	n.dropAtRelays(n.relays[:3], isDropped)
	for range 50 {
		f.client.expectDelivery(3000, maxStall)
		f.origin.expectDelivery(50_000, maxStall)
		n.world.RunFor(time.Second)
	}
}
