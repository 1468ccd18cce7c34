//go:build !portable

package netio

import (
	"net/netip"
	"testing"
	"time"
)

func TestAnswersLeaveFromTheContactedAddress(t *testing.T) {
	for _, wildcard := range []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
		loop := requireValue(NewLoop(LoopConfig{}))
		endpoint := requireValue(loop.ListenUDP(netip.AddrPortFrom(wildcard, 0), ListenConfig{IsServer: true}))
		endpoint.Start(testMachine{handle: func(source netip.AddrPort, datagram []byte) {
			for range datagram[0] {
				endpoint.Send(source, datagram)
			}
		}})
		runLoop(t, loop)
		peer, _ := listenPeerUDP(t)
		// The second answer consists of two segments.
		for index, ip := range []string{"127.0.0.2", "127.0.0.3"} {
			contacted := netip.AddrPortFrom(netip.MustParseAddr(ip), endpoint.GetLocalAddress().Port())
			requireValue(peer.WriteToUDPAddrPort([]byte{byte(index + 1)}, contacted))
			for range index + 1 {
				_ = peer.SetReadDeadline(time.Now().Add(10 * time.Second))
				if _, source, err := peer.ReadFromUDPAddrPort(make([]byte, 1)); err != nil || unmapAddress(source) != contacted {
					t.Fatalf("the answer of %v came from %v with error %v, expected %v", wildcard, source, err, contacted)
				}
			}
		}
	}
}
