package handshake

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"reflect"

	"github.com/flynn/noise"

	"lirra.example/lirra/internal/wire"
)

const packetKeySize = 16

// Secret is the Noise key of one direction of a session. Its first half is the
// packet key of the zero epoch, and its second half derives those of all others.
type Secret [2 * packetKeySize]byte

// Keys protects the packets of one session.
type Keys struct {
	Send, Receive Secret
	Cipher        Cipher
}

// exportKeys returns the keys of a completed handshake, and erases its ephemeral key and cipher states.
func exportKeys(state *noise.HandshakeState, send, receive *noise.CipherState) Keys {
	keys := Keys{Send: send.UnsafeKey(), Receive: receive.UnsafeKey()}
	clear(state.LocalEphemeral().Private)
	*send, *receive = noise.CipherState{}, noise.CipherState{}
	return keys
}

// Erase overwrites both secrets.
func (k *Keys) Erase() { *k = Keys{} }

// Erase overwrites the secret.
func (s *Secret) Erase() { clear(s[:]) }

// EraseCipher overwrites the key schedule of a result of DeriveCipher. Package cipher has no method for that.
func (*Secret) EraseCipher(aead cipher.AEAD) { erasePointee(aead) }

func erasePointee(pointer any) {
	if value := reflect.ValueOf(pointer); value.Kind() == reflect.Pointer {
		value.Elem().SetZero()
	}
}

// DeriveCipher returns AES-128-GCM with the packet key of epoch.
func (s *Secret) DeriveCipher(epoch wire.KeyEpoch) cipher.AEAD {
	key := s[:packetKeySize]
	if epoch != (wire.KeyEpoch{}) {
		key = deriveKey(s[packetKeySize:], epoch)[:packetKeySize]
		defer clear(key)
	}
	var aead cipher.AEAD
	block, err := aes.NewCipher(key)
	if err == nil {
		aead, err = cipher.NewGCM(block)
	}
	if err != nil {
		// The key size is constant, and the handshake has already used AES-GCM.
		panic(fmt.Errorf("create AES-GCM with a key of %d bytes: %w", len(key), err))
	}
	erasePointee(block) // aead has its own copy of the key schedule.
	return aead
}

func deriveKey(secret []byte, epoch wire.KeyEpoch) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write(wire.AppendUint(wire.AppendUint([]byte("lirra packet key"), uint64(epoch.Path), 4), uint64(epoch.Packet), 4))
	return mac.Sum(nil)
}
