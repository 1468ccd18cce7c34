package handshake

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/flynn/noise"

	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

func TestKeyExchangeMatchesTheLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	statics := []noise.DHKey{identitytest.RequireValue(noise.DH25519.GenerateKeypair(random)), identitytest.RequireValue(noise.DH25519.GenerateKeypair(random))}
	for index := range 6 {
		exchange, seed := &keyExchange{}, [32]byte{byte(index), 1}
		ephemeral := identitytest.RequireValue(exchange.GenerateKeypair(rand.NewChaCha8(seed)))
		if expected := identitytest.RequireValue(noise.DH25519.GenerateKeypair(rand.NewChaCha8(seed))); !bytes.Equal(ephemeral.Public, expected.Public) {
			t.Fatalf("public key = %x, expected %x", ephemeral.Public, expected.Public)
		}
		for _, private := range [][]byte{ephemeral.Private, statics[index/2%2].Private} {
			secret, expected := identitytest.RequireValue(exchange.DH(private, statics[0].Public)), identitytest.RequireValue(noise.DH25519.DH(private, statics[0].Public))
			if !bytes.Equal(secret, expected) {
				t.Fatalf("secret = %x, expected %x", secret, expected)
			}
			if _, err := exchange.DH(private, make([]byte, 32)); err == nil {
				t.Fatal("a public key of low order was accepted")
			}
		}
	}
}

func BenchmarkRespond(b *testing.B) {
	network := identitytest.NewNetwork(1)
	key := network.Gateways[0].Exchange
	request := identitytest.RequireValue(NewInitiator(network.IssueCredential(7), key.Public, network.Random)).GetRequest()
	for b.Loop() {
		identitytest.RequireValue(Respond(time.Time{}, key, &network.Manifest, request, 1, func(wire.UserID) Refusal { return Refusal{} }, [32]byte{1}))
	}
}
