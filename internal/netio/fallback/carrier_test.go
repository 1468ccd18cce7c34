package fallback

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func TestRelayCannotKeepAConnectionThatTheSenderNoLongerUses(t *testing.T) {
	f := newConnectedFixture(t)
	relay, peer := f.relayWrappers[relayAddresses[0]], f.relays[0].sources[len(f.relays[0].sources)-1]
	attached := wire.Signal{Type: wire.TypeAttached, Token: 7, ObservedAddress: senderAddress}.Append(nil)
	for range (idleTimeout + 2*time.Second) / time.Second {
		relay.Post(func(now machine.Time) {
			for _, current := range relay.connections {
				current.expiryTime = now.Add(idleTimeout)
			}
			relay.Send(peer, attached)
		})
		f.RunFor(time.Second)
	}
	if receivedCount, count := len(f.sender.datagrams), len(f.senderWrapper.connections); receivedCount < int(idleTimeout/time.Second) || count > 0 {
		t.Errorf("after %d datagrams of the relay, the sender has %d connections, expected none", receivedCount, count)
	}
}
