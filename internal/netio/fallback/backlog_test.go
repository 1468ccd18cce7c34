package fallback

import (
	"testing"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func TestFirstFlightOfAWindowFitsASlowLink(t *testing.T) {
	const relayCount, linkBytesPerSecond = 10, 8000
	f, datagram := newConnectedFixture(t), make([]byte, wire.MaxDatagramSize)
	datagram[0] = byte(wire.TypeData)
	sendFlight := func() (deliveredBytes int) {
		previousCount := len(f.relays[0].datagrams)
		f.senderWrapper.Post(func(machine.Time) {
			for range 20 {
				f.senderWrapper.Send(relayAddresses[0], datagram)
			}
		})
		f.RunFor(10 * latency)
		return (len(f.relays[0].datagrams) - previousCount) * len(datagram)
	}
	if seconds := float64(relayCount*sendFlight()) / linkBytesPerSecond; seconds == 0 || seconds > backlogDuration.Seconds() {
		t.Errorf("the first flight takes %.1f s of the link, expected at most %v", seconds, backlogDuration)
	}
	for range 5 {
		sendFlight()
	}
	if deliveredBytes := sendFlight(); deliveredBytes < 10*len(datagram) {
		t.Errorf("the seventh flight has %d bytes, expected at least 10 datagrams", deliveredBytes)
	}
}
