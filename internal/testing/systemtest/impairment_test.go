package systemtest

import (
	"bytes"
	"hash/crc32"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// impairment holds the probabilities of the faults that each datagram suffers between two links.
type impairment struct {
	reordering, duplication, corruption, replay, garbage, forgery float64
}

func (n *network) injectLater(delay time.Duration, source, destination netip.AddrPort, datagram []byte) {
	datagram = bytes.Clone(datagram)
	n.world.Schedule(delay, func(machine.Time) { n.world.Inject(source, destination, datagram) })
}

// injectExtra injects a datagram beyond those that the nodes sent.
func (n *network) injectExtra(source, destination netip.AddrPort, datagram []byte) {
	n.monitor.extraCounts[crc32.ChecksumIEEE(datagram)]++
	n.world.Inject(source, destination, datagram)
}

func (n *network) filterDatagram(source, destination netip.AddrPort, datagram []byte) bool {
	n.checkDatagram(source, destination, datagram)
	switch faults := &n.impairment; {
	case n.isPartitioned(source, destination):
		return false
	case n.drawChance(faults.reordering):
		n.injectLater(drawBetween(n, 0, 60*time.Millisecond), source, destination, datagram)
		return false
	case n.drawChance(faults.corruption):
		corrupted := bytes.Clone(datagram)
		corrupted[n.random.IntN(len(corrupted))] ^= 1 << n.random.IntN(8)
		n.world.Inject(source, destination, corrupted)
		return false
	case n.drawChance(faults.duplication):
		n.injectExtra(source, destination, datagram)
	case n.drawChance(faults.replay):
		replayed := bytes.Clone(datagram)
		n.world.Schedule(drawBetween(n, 0, 20*time.Second), func(machine.Time) { n.injectExtra(source, destination, replayed) })
	case n.drawChance(faults.garbage):
		// A valid prefix takes the random bytes past the first parser.
		garbage := make([]byte, drawBetween(n, 0, drawOne(n, 40, wire.MaxDatagramSize)))
		_, _ = n.entropy.Read(garbage)
		copy(garbage, datagram[:n.random.IntN(min(len(datagram), 20))])
		n.injectExtra(source, destination, garbage)
	case n.drawChance(faults.forgery):
		forgedSource := netip.AddrPortFrom(n.allocateAddress(roleForgedSource), 1)
		maskedSize, _ := getMaskedSizes(destination, datagram)
		n.monitor.forgedSourceCredit[forgedSource] += maskedSize
		n.monitor.probingSources[forgedSource] = len(unwrapPacket(datagram)) < len(datagram)
		// The forged copy overtakes the original, so that replay protection does not reject it.
		n.world.Inject(forgedSource, destination, datagram)
	}
	return true
}
