package fallback

import (
	"bytes"
	"slices"
	"testing"

	"lirra.example/lirra/internal/wire"
)

// FuzzParseFrames checks that the frames re-encode to the input, wherever a read ends.
func FuzzParseFrames(f *testing.F) {
	largest := bytes.Repeat([]byte{byte(wire.TypeData)}, wire.MaxDatagramSize)
	valid := appendFrame(appendFrame(nil, largest), []byte{byte(wire.TypeAttach)})
	for _, seed := range [][]byte{valid, valid[:700], {0, 0, 1}, {255, 255, 1}, {0, 1, byte(wire.FirstRelayControlType)}} {
		f.Add(seed, uint8(0))
		f.Add(seed, uint8(200))
	}
	f.Fuzz(func(t *testing.T, input []byte, readSize uint8) {
		var encoded, rest []byte
		var err error
		for chunk := range slices.Chunk(input, int(readSize)+1) {
			rest, err = parseFrames(append(rest, chunk...), func(datagram []byte) {
				if !isCarried(datagram) || len(datagram) > wire.MaxDatagramSize {
					t.Fatalf("accepted the datagram %x", datagram)
				}
				encoded = appendFrame(encoded, datagram)
			})
			if err != nil {
				break
			}
		}
		if _, unsplitError := parseFrames(input, func([]byte) {}); (err == nil) != (unsplitError == nil) {
			t.Fatalf("error = %v with split input and %v with unsplit input", err, unsplitError)
		}
		if err == nil && !bytes.Equal(append(encoded, rest...), input) {
			t.Fatal("the frames and the rest differ from the input")
		}
	})
}
