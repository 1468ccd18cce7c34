// Package payload generates and verifies the byte streams of the benchmarks and the fleet.
package payload

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
)

const (
	// PatternPeriod is the period of the default Pattern.
	PatternPeriod = 1_048_573
	// MaxChunkSize is the most bytes that Stream.GetNextChunk returns.
	MaxChunkSize = 256 << 10
	// randomChunkSize is the number of bytes that a random stream generates at one time.
	randomChunkSize = 32 << 10
)

// ErrCorrupt reports bytes that differ from a stream or exceed it.
var ErrCorrupt = errors.New("the received bytes differ from the sent bytes")

// Pattern returns one period of fixed random bytes, followed by MaxChunkSize bytes of the next.
type Pattern func() []byte

// NewPattern returns a pattern that is generated at its first use. period must exceed
// MaxChunkSize and should be prime, so that a shift by a packet or buffer size changes the bytes.
func NewPattern(period int) Pattern {
	return sync.OnceValue(func() []byte {
		pattern := make([]byte, period+MaxChunkSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(pattern[:period]) // ChaCha8.Read never fails.
		copy(pattern[period:], pattern)
		return pattern
	})
}

var defaultPattern = NewPattern(PatternPeriod)

// GetChunk returns a read-only prefix of the size bytes at offset, which is empty only if size is zero.
// A nil Pattern has PatternPeriod.
func (p Pattern) GetChunk(offset, size uint64) []byte {
	if p == nil {
		p = defaultPattern
	}
	pattern := p()
	return pattern[offset%uint64(len(pattern)-MaxChunkSize):][:min(size, MaxChunkSize)]
}

// Stream is the part of a byte stream that has not been transferred yet. Unless NewRandomStream
// created it, it is a range of Pattern, which costs no CPU time to generate.
type Stream struct {
	Offset, Size uint64
	Pattern      Pattern

	generator *rand.ChaCha8
	// generated is the suffix of buffer that starts at Offset.
	buffer, generated []byte
}

// NewRandomStream returns the first size bytes of seed's ChaCha8 stream, which has no period.
func NewRandomStream(seed [32]byte, size uint64) *Stream {
	return &Stream{Size: size, generator: rand.NewChaCha8(seed), buffer: make([]byte, min(size, randomChunkSize))}
}

// GetNextChunk returns a read-only prefix of s, which is empty only if Size is zero.
func (s *Stream) GetNextChunk() []byte {
	if s.generator == nil {
		return s.Pattern.GetChunk(s.Offset, s.Size)
	}
	if len(s.generated) == 0 {
		s.generated = s.buffer[:min(s.Size, randomChunkSize)]
		_, _ = s.generator.Read(s.generated) // ChaCha8.Read never fails.
	}
	return s.generated
}

// SkipBytes removes the first count bytes of the chunk that GetNextChunk returned.
func (s *Stream) SkipBytes(count int) {
	s.Offset, s.Size = s.Offset+uint64(count), s.Size-uint64(count)
	if s.generator != nil {
		s.generated = s.generated[count:]
	}
}

// VerifyBytes skips data if it is a prefix of s, and otherwise returns ErrCorrupt.
func (s *Stream) VerifyBytes(data []byte) error {
	for len(data) > 0 {
		expected := s.GetNextChunk()
		count := min(len(data), len(expected))
		if count == 0 || !bytes.Equal(data[:count], expected[:count]) {
			return fmt.Errorf("%w after offset %d, with %d bytes remaining", ErrCorrupt, s.Offset, s.Size)
		}
		s.SkipBytes(count)
		data = data[count:]
	}
	return nil
}
