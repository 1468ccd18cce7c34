package handshake_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"testing"

	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/handshake"
)

func sealSample(aead cipher.AEAD) []byte {
	return aead.Seal(nil, make([]byte, aead.NonceSize()), []byte("data"), nil)
}

// The expected keys were computed with Python's hmac module.
func TestPacketKeysMatchTheDocumentedDerivation(t *testing.T) {
	var secret handshake.Secret
	for index := range secret {
		secret[index] = byte(index)
	}
	for epoch, expectedKey := range map[wire.KeyEpoch]string{
		{}:                                 "000102030405060708090a0b0c0d0e0f",
		{Packet: 1}:                        "43cda5892a7a6fae284bdb4d1e39e636",
		{Path: 1}:                          "495f89b5ba2e838a10bb27b20397bf3e",
		{Path: 0x3fffff, Packet: 0x3ffffe}: "d7c3af96c5872da69a99581e89522d53",
	} {
		block := identitytest.RequireValue(aes.NewCipher(identitytest.RequireValue(hex.DecodeString(expectedKey))))
		if !bytes.Equal(sealSample(secret.DeriveCipher(epoch)), sealSample(identitytest.RequireValue(cipher.NewGCM(block)))) {
			t.Errorf("the key of epoch %+v is not %s", epoch, expectedKey)
		}
	}
}

func BenchmarkDeriveCipher(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		new(handshake.Secret).DeriveCipher(wire.KeyEpoch{Packet: 1})
	}
}
