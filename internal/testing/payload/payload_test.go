package payload

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
)

func TestVerificationDetectsWrongBytes(t *testing.T) {
	const size, patternOffset = 2 * PatternPeriod, 100
	seed, randomBytes := [32]byte{1}, make([]byte, size+1)
	_, _ = rand.NewChaCha8(seed).Read(randomBytes)
	for kind, source := range map[string]struct {
		data      []byte
		newStream func() *Stream
	}{
		"pattern": {bytes.Repeat(defaultPattern()[:PatternPeriod], 3)[patternOffset:], func() *Stream { return &Stream{Offset: patternOffset, Size: size} }},
		"random":  {randomBytes, func() *Stream { return NewRandomStream(seed, size) }},
	} {
		stream := source.newStream()
		if err := errors.Join(stream.VerifyBytes(source.data[:7]), stream.VerifyBytes(source.data[7:size])); err != nil || stream.Size != 0 {
			t.Errorf("intact %s stream: error %v, with %d bytes remaining", kind, err, stream.Size)
		}
		corrupt := bytes.Clone(source.data[:size])
		corrupt[size-1] ^= 1
		for name, data := range map[string][]byte{"corrupt": corrupt, "shifted": source.data[1:size], "extended": source.data[:size+1]} {
			if err := source.newStream().VerifyBytes(data); !errors.Is(err, ErrCorrupt) {
				t.Errorf("%s %s stream: error %v, expected ErrCorrupt", name, kind, err)
			}
		}
	}
}
