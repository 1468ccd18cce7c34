package transport

import (
	"crypto/cipher"
	"slices"

	"lirra.example/lirra/internal/wire"
)

// maxCachedCipherCount holds the current and the next epoch of every path.
const maxCachedCipherCount = 2 * MaxPathCount

// Secret derives the packet keys of one direction of a session.
type Secret interface {
	// DeriveCipher returns a cipher whose key depends only on the secret and epoch.
	DeriveCipher(epoch wire.KeyEpoch) cipher.AEAD
	// EraseCipher overwrites a result of DeriveCipher, and Erase the secret itself.
	EraseCipher(aead cipher.AEAD)
	Erase()
}

type cachedCipher struct {
	epoch wire.KeyEpoch
	aead  cipher.AEAD
}

// cipherCache memoizes Secret.DeriveCipher, newest entry last. Its content never decides whether a packet is accepted.
type cipherCache []cachedCipher

func (c *cipherCache) getCipher(secret Secret, epoch wire.KeyEpoch) cipher.AEAD {
	for _, entry := range slices.Backward(*c) {
		if entry.epoch == epoch {
			return entry.aead
		}
	}
	if len(*c) == maxCachedCipherCount {
		c.erase(secret)
	}
	aead := secret.DeriveCipher(epoch)
	*c = append(*c, cachedCipher{epoch, aead})
	return aead
}

// releaseOldEpochs empties a cache with several entries. Those still in use are derived again.
func (c *cipherCache) releaseOldEpochs(secret Secret) {
	if len(*c) > 1 {
		c.erase(secret)
	}
}

func (c *cipherCache) erase(secret Secret) {
	for _, entry := range *c {
		secret.EraseCipher(entry.aead)
	}
	*c = nil
}

// eraseKeys overwrites the key material of a closed session.
func (s *Session) eraseKeys() {
	s.sendCiphers.erase(s.SendKey)
	s.receiveCiphers.erase(s.ReceiveKey)
	s.SendKey.Erase()
	s.ReceiveKey.Erase()
}
