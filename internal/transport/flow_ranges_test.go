package transport

import (
	"testing"

	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

func TestOutOfOrderRangesAreBoundedPerChunk(t *testing.T) {
	pair := newTestPair(t)
	pair.runSteps(5, nil)
	storedCount := 0
	for index := range wire.Offset(stream.MaxDisjointRanges) {
		pair.injectFrames(buildProgressRequest(wire.Segment{Offset: 2*index + 1, Data: []byte{1}}))
		if pair.gateway.session.flows[0].receive.buffer.Contains(stream.Range{Start: 2*index + 1, End: 2*index + 2}) {
			storedCount++
		}
	}
	if limit := stream.ChunkSize / 100; storedCount == 0 || storedCount > limit {
		t.Errorf("one chunk holds %d ranges, expected 1 to %d", storedCount, limit)
	}
}
