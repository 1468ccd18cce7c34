package systemtest

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// countSentDatagrams counts user's datagrams by type from now on. It drops any node's datagrams for which isDropped holds.
func (n *network) countSentDatagrams(user *userNode, isDropped func(datagram []byte) bool) map[wire.Type]int {
	counts := map[wire.Type]int{}
	n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		if source.Addr() == user.link.Address {
			counts[wire.Type(datagram[0])]++
		}
		return !isDropped(datagram) && n.filterDatagram(source, destination, datagram)
	}
	return counts
}

func TestAttachTimeoutGrowsWithRoundTripTime(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		for range 48 {
			n.addRelay(link.Config{}, 2*wire.Mbit, hostile.Config{})
		}
		n.world.RunFor(3 * time.Second)
		user := n.addUser(link.Config{Delay: 900 * time.Millisecond})
		n.waitUntil(20*time.Second, "a session at an RTT of 1.8 s", user.isConnected)
		n.world.RunFor(40 * time.Second)

		counts := n.countSentDatagrams(user, func([]byte) bool { return false })
		initialCount := user.getStatus().Counters.Window.Attaches
		for index, relay := range user.listWindowRelays() {
			// Three members die in any case, because an idle window that keeps eight needs no attach.
			if index < 3 || slices.Contains(n.relays[:24], relay) {
				relay.process.Kill()
			}
		}
		n.world.RunFor(time.Minute)
		attachCount := int(user.getStatus().Counters.Window.Attaches - initialCount)
		n.require(attachCount > 0 && counts[wire.TypeAttach] <= 5*attachCount, "%d requests for %d attaches, expected at most 5 each", counts[wire.TypeAttach], attachCount)
	})
}

func TestReceiptRequestsAreBoundedWhileMostPathsFail(t *testing.T) {
	cluster{relayCount: 128}.runTest(t, func(n *network, user *userNode) {
		// Only the first attachment that sends keeps delivering.
		var working *wire.AttachmentID
		counts := n.countSentDatagrams(user, func(datagram []byte) bool {
			route, err := wire.ParseRoute(datagram)
			if err == nil && working == nil {
				working = &route.Attachment
			}
			return err == nil && route.Attachment != *working
		})
		n.world.RunFor(time.Minute)
		n.require(counts[wire.TypeReceiptRequest] <= 60, "%d receipt requests in a minute, expected at most 60", counts[wire.TypeReceiptRequest])
	})
}
