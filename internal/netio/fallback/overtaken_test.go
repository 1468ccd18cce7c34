package fallback

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// Requests to relays that have exited make a sender with working UDP dial each further relay.
func TestChallengeOverUDPDelaysTheAttachOverTCP(t *testing.T) {
	for token, isOvertaken := range map[wire.AttachToken]bool{7: true, 8: false} {
		f := newConnectedFixture(t)
		f.senderWrapper.hasReceivedUDP = true
		f.senderWrapper.Post(func(machine.Time) { f.senderWrapper.Send(relayAddresses[1], attachRequest) })
		f.Inject(relayAddresses[1], senderAddress, wire.Signal{Type: wire.TypeChallenge, Token: token}.Append(nil))
		if f.RunFor(sendInterval); f.relays[1].isLastSourceTCP() == isOvertaken {
			t.Fatalf("after a challenge with token %d, the relay received from %v", token, f.relays[1].sources)
		}
		// The padded request is lost on a path with a small MTU.
		if f.sendAttaches(1, time.Second/2); !f.relays[1].isLastSourceTCP() {
			t.Fatalf("the next request did not arrive over TCP, after a challenge with token %d", token)
		}
	}
}
