package handshake

import (
	"crypto/cipher"
	"runtime"

	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/sys/cpu"

	"lirra.example/lirra/internal/wire"
)

// Cipher is the AEAD of a session's packets. The sender chooses it.
type Cipher uint8

// The ciphers. A gateway answers a request for an unknown one with CipherAESGCM.
const (
	CipherAESGCM Cipher = iota
	CipherChaCha20Poly1305
)

// optionCipher is an optional field of both handshake messages.
const optionCipher wire.OptionTag = 1

// GetPreferredCipher returns ChaCha20-Poly1305 on a processor without AES
// instructions, where AES is slower and does not run in constant time.
func GetPreferredCipher() Cipher {
	isAppleSilicon := runtime.GOARCH == "arm64" && (runtime.GOOS == "darwin" || runtime.GOOS == "ios")
	if runtime.GOARCH == "amd64" && cpu.X86.HasAES && cpu.X86.HasPCLMULQDQ || cpu.ARM64.HasAES && cpu.ARM64.HasPMULL || isAppleSilicon {
		return CipherAESGCM
	}
	return CipherChaCha20Poly1305
}

func readCipher(options *wire.Reader) Cipher {
	for tag, value := options.ReadOption(); tag != 0; tag, value = options.ReadOption() {
		if tag == optionCipher && value.ReadVarint() == uint64(CipherChaCha20Poly1305) {
			return CipherChaCha20Poly1305
		}
	}
	return CipherAESGCM
}

// PacketSecret derives the packet keys of one direction of a session.
type PacketSecret interface {
	DeriveCipher(epoch wire.KeyEpoch) cipher.AEAD
	EraseCipher(aead cipher.AEAD)
	Erase()
}

// NewSecret returns a copy of secret that derives ciphers of kind c.
func (c Cipher) NewSecret(secret Secret) PacketSecret {
	if c == CipherChaCha20Poly1305 {
		return &chaChaSecret{secret}
	}
	return &secret
}

type chaChaSecret struct{ Secret }

// DeriveCipher returns ChaCha20-Poly1305 with a key that depends on the whole secret.
func (s *chaChaSecret) DeriveCipher(epoch wire.KeyEpoch) cipher.AEAD {
	key := deriveKey(s.Secret[:], epoch)
	defer clear(key)
	aead, _ := chacha20poly1305.New(key) // Only another key size is an error.
	return aead
}
