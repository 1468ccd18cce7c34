package machine

import (
	cryptorand "crypto/rand"
	"io"
	"math/rand/v2"
)

// Entropy is the source of a machine's keys. Its Read never fails.
type Entropy struct{ io.Reader }

// NewEntropy returns the operating system's generator if seed is zero. Any other seed makes
// a simulation reproducible, and gives up forward secrecy: its state determines every key.
func NewEntropy(seed [32]byte) Entropy {
	if seed == [32]byte{} {
		return Entropy{cryptorand.Reader}
	}
	return Entropy{rand.NewChaCha8(seed)}
}

// DrawSeed returns the next 32 bytes.
func (e Entropy) DrawSeed() (seed [32]byte) {
	_, _ = e.Read(seed[:])
	return seed
}

// NewRandom returns an unpredictable generator for values other than keys.
func (e Entropy) NewRandom() *rand.Rand { return rand.New(rand.NewChaCha8(e.DrawSeed())) }
