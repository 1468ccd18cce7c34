package handshake

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

// FuzzRequestPayload covers correctly encrypted requests, which anyone with the manifest can build.
func FuzzRequestPayload(f *testing.F) {
	network := identitytest.NewNetwork(1)
	gateway := network.Gateways[0].Exchange
	f.Add(byte(wire.ProtocolVersion), []byte{})
	f.Add(byte(wire.ProtocolVersion), make([]byte, 72))
	f.Add(byte(wire.ProtocolVersion+1), []byte("another layout"))
	f.Fuzz(func(t *testing.T, version byte, payload []byte) {
		state := identitytest.RequireValue(newState(network.Gateways[1].Exchange, gateway.Public[:], [32]byte{}))
		request, _, _, err := state.WriteMessage(nil, append([]byte{version}, payload[:min(len(payload), wire.MaxDatagramSize)]...))
		if err != nil {
			t.Fatal(err)
		}
		expected := wire.ReasonUnauthorized
		if version != wire.ProtocolVersion {
			expected = wire.ReasonVersionMismatch
		}
		if acceptance, err := Respond(time.Time{}, gateway, &network.Manifest, request, 1, func(wire.UserID) Refusal { return Refusal{} }, [32]byte{1}); err != nil || acceptance.Reason != expected {
			t.Errorf("Respond returned %v and %v, expected %v", acceptance.Reason, err, expected)
		}
	})
}
