package systemtest

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

type capturedDatagram struct {
	source, destination netip.AddrPort
	content             []byte
}

// captureUserTraffic starts a user with a download, and returns the masked datagrams between it and the relays.
func (n *network) captureUserTraffic() (captured []capturedDatagram) {
	n.addMixedRelays(24)
	n.world.View = nil
	n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		if roles := [2]role{getRole(source), getRole(destination)}; roles == [2]role{roleUser, roleRelay} || roles == [2]role{roleRelay, roleUser} {
			captured = append(captured, capturedDatagram{source, destination, bytes.Clone(datagram)})
		}
		return true
	}
	user := n.addUser(link.Config{Delay: 20 * time.Millisecond})
	n.waitUntil(maxStall, "the session", user.isConnected)
	user.openIdleFlow().client.expectDelivery(300_000, maxStall)
	n.world.RunFor(30 * time.Second)
	return captured
}

func TestTrafficBetweenUserAndRelaysHasNoCommonByteOrSmallLength(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		captured := n.captureUserTraffic()
		countsByByte, countsBySize, smallCount := map[[2]int]int{}, map[int]int{}, 0
		for _, datagram := range captured {
			for index, value := range datagram.content[:min(len(datagram.content), wire.PacketHeaderSize+wire.TagSize)] {
				countsByByte[[2]int{index, int(value)}]++
			}
			if size := len(datagram.content); size < 256 {
				countsBySize[size]++
				smallCount++
			}
		}
		for key, count := range countsByByte {
			n.require(count <= len(captured)/20, "byte %d is %#x in %d of %d datagrams", key[0], key[1], count, len(captured))
		}
		for size, count := range countsBySize {
			n.require(count <= smallCount/8, "%d of %d small datagrams have %d bytes", count, smallCount, size)
		}
	})
}

func TestRelayAnswersNoStrangerAndNoReplay(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		captured, stranger := n.captureUserTraffic(), netip.AddrPortFrom(n.allocateAddress(roleForgedSource), 1)
		n.world.Filter = func(source, destination netip.AddrPort, _ []byte) bool {
			n.require(destination != stranger, "%v has answered the stranger", source)
			return true
		}
		for index, datagram := range captured {
			// A request that a NAT has discarded is new to its relay, so only public ones get replays.
			if relay := n.relays[index%len(n.relays)]; relay.link.NAT == (link.NATConfig{}) {
				address := relay.getStatus().ObservedAddress
				n.world.Inject(stranger, address, wire.Signal{Type: wire.TypeAttach + wire.Type(index%16), Gateway: 1}.Append(nil))
			}
			for _, relay := range n.relays {
				if relay.link.NAT == (link.NATConfig{}) && relay.link.Address == datagram.destination.Addr() {
					n.world.Inject(stranger, datagram.destination, datagram.content)
				}
			}
			n.world.RunFor(time.Millisecond)
		}
		n.world.RunFor(time.Second)
	})
}
