//go:build !linux || portable

package netio

import (
	"net/netip"
	"testing"
)

// Each datagram causes another, so the queue is never empty for drainInterval.
func TestDrainEndsUnderSteadyTraffic(t *testing.T) {
	loop := requireValue(NewLoop(LoopConfig{}))
	defer loop.Close()
	endpoint := requireValue(loop.ListenUDP(loopbackAddress, ListenConfig{}))
	peer, _ := listenPeerUDP(t)
	sentCount := 0
	sendDatagram := func(netip.AddrPort, []byte) {
		sentCount++
		requireValue(peer.WriteToUDPAddrPort([]byte{1}, endpoint.GetLocalAddress()))
	}
	endpoint.Start(testMachine{handle: sendDatagram})
	sendDatagram(netip.AddrPort{}, nil)
	if endpoint.socket.drain(); sentCount > maxDrainCount {
		t.Errorf("drain delivered %d datagrams, expected it to end at the marker", sentCount-1)
	}
}
