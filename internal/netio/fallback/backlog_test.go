package fallback

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/knownbug"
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

// distantSocket has a round trip of 3 s. Its connection's output stands for the unacknowledged bytes.
type distantSocket struct{ machine.Socket }

func (distantSocket) GetUnacknowledgedBytes() (int, error) { return 0, nil }
func (distantSocket) GetMinRTT() time.Duration             { return 3 * time.Second }

func TestBacklogLimitGrowsAtALongRoundTrip(t *testing.T) {
	const frameSize = lengthSize + wire.MaxDatagramSize
	c := &connection{carrier: &carrier{}, socket: distantSocket{}}
	for range 9 {
		c.carrier.now, c.output = c.carrier.now.Add(distantSocket{}.GetMinRTT()), nil
		for c.admitFrame(frameSize) {
			c.output = append(c.output, make([]byte, frameSize)...)
		}
	}
	if count := len(c.output) / frameSize; count != maxOutputBytes/frameSize {
		t.Errorf("the last flight has %d datagrams, expected %d", count, maxOutputBytes/frameSize)
	}
}

// The transport needs several round trips to resend each datagram that the limit drops.
func TestShortTransferTakesTwoFlightsAtALongRoundTrip(t *testing.T) {
	knownbug.ExpectFailure(t, "record-4", "two flights of a window carry", func(t *testing.T) {
		const relayCount, transferSize, frameSize = 10, 100_000, lengthSize + wire.MaxDatagramSize
		c, carriedBytes := &connection{carrier: &carrier{}, socket: distantSocket{}}, 0
		for range 2 {
			c.carrier.now, c.output = c.carrier.now.Add(distantSocket{}.GetMinRTT()), nil
			for ; c.admitFrame(frameSize); carriedBytes += relayCount * wire.MaxSegmentSize {
				c.output = append(c.output, make([]byte, frameSize)...)
			}
		}
		if carriedBytes < transferSize {
			t.Errorf("two flights of a window carry %d bytes, expected %d", carriedBytes, transferSize)
		}
	})
}
