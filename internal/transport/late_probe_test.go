package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/transport/congestion"
)

func TestProbeIsSmallIfItsLeaseEndsWithinARoundTrip(t *testing.T) {
	for rtt, expectedSize := range map[time.Duration]int32{100 * time.Millisecond: congestion.PacketSize, 4 * time.Second: smallPacketSize} {
		pair := newIdlePair(t)
		sender, path := pair.getSenderPath()
		pair.dropLargePacket()
		now := pair.now.Add(leaseDuration - 3*time.Second)
		sender.SetInitialRTT(rtt)
		path.received.highestAt = now
		if size := sender.getProbeSize(now, path); size != expectedSize {
			t.Errorf("probe size = %d at a round trip of %v, expected %d", size, rtt, expectedSize)
		}
	}
}

func TestPathThatEndsInAnOutageIsChargedForTheGatewaysPackets(t *testing.T) {
	pair := newIdlePair(t)
	sender, path := pair.getSenderPath()
	pair.dropLargePacket()
	sender.startOutage(pair.now)
	pair.now = pair.now.Add(gatewayTimeout)
	sender.RemovePath(pair.now, path)
	pair.now = pair.now.Add(leaseDuration - gatewayTimeout)
	sender.AddPath(pair.now, 1, relayAddress, 0, &pair.budget)
	pair.expectLargePackets(t, 3*time.Second, 0)
}
