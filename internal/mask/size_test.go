package mask

import (
	"bytes"
	"math"
	"testing"

	"lirra.example/lirra/internal/wire"
)

func TestMeanEncodedSizeMatchesEncode(t *testing.T) {
	const sampleCount = 2000
	key, random := NewKey(wire.PublicKey{1}), newRandom()
	for _, datagram := range [][]byte{attachRequest, traversalProbe, buildDataPacket(60, random), buildDataPacket(maxPaddedSize, random), wire.AppendPadding(bytes.Clone(attachRequest), wire.MaxDatagramSize)} {
		totalSize := 0
		for range sampleCount {
			totalSize += len(encode(key, datagram, random))
		}
		if actual, expected := float64(totalSize)/sampleCount, GetMeanEncodedSize(datagram); math.Abs(actual-float64(expected)) > 1 {
			t.Errorf("%d bytes became %.1f on average, expected %d", len(datagram), actual, expected)
		}
	}
}
