package handshake_test

import (
	"bytes"
	"testing"

	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/handshake"
)

var ciphers = map[string]handshake.Cipher{"AES-GCM": handshake.CipherAESGCM, "ChaCha20-Poly1305": handshake.CipherChaCha20Poly1305}

func TestBothEndsUseTheRequestedCipher(t *testing.T) {
	network := identitytest.NewNetwork(1)
	key, credential := network.Gateways[0].Exchange, network.IssueCredential(7)
	for requested, expected := range map[handshake.Cipher]handshake.Cipher{
		handshake.CipherAESGCM: handshake.CipherAESGCM, handshake.CipherChaCha20Poly1305: handshake.CipherChaCha20Poly1305, 9: handshake.CipherAESGCM,
	} {
		initiator := identitytest.RequireValue(requested.NewInitiator(credential, key.Public, network.Random))
		acceptance := identitytest.RequireValue(answerRequest(network, initiator.GetRequest(), wire.ReasonNone, 1))
		sender, gateway := identitytest.RequireValue(initiator.Finish(acceptance.Response)).Keys, acceptance.Keys
		var previous []byte
		for _, epoch := range []wire.KeyEpoch{{}, {Packet: 1}} {
			sealed := sealSample(sender.Cipher.NewSecret(sender.Send).DeriveCipher(epoch))
			isAES := bytes.Equal(sealed, sealSample(sender.Send.DeriveCipher(epoch)))
			if !bytes.Equal(sealed, sealSample(gateway.Cipher.NewSecret(gateway.Receive).DeriveCipher(epoch))) || bytes.Equal(sealed, previous) || isAES != (expected == handshake.CipherAESGCM) {
				t.Errorf("cipher %d, epoch %+v: the sender has cipher %d and the gateway %d, expected %d with one new key", requested, epoch, sender.Cipher, gateway.Cipher, expected)
			}
			previous = sealed
		}
	}
}

func BenchmarkSealPacket(b *testing.B) {
	for name, kind := range ciphers {
		b.Run(name, func(b *testing.B) {
			aead, buffer := kind.NewSecret(handshake.Secret{}).DeriveCipher(wire.KeyEpoch{}), make([]byte, wire.MaxDatagramSize)
			nonce := make([]byte, aead.NonceSize())
			b.SetBytes(wire.MaxDatagramSize)
			for b.Loop() {
				aead.Seal(buffer[:0], nonce, buffer[:len(buffer)-aead.Overhead()], nil)
			}
		})
	}
}
