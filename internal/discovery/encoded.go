package discovery

import (
	"math/rand/v2"
	"slices"

	"lirra.example/lirra/internal/wire"
)

// EncodedTable is a pushed table from which lookups copy candidates without
// encoding them again. It is safe for concurrent use.
type EncodedTable struct {
	Summary CellSummary
	// HasHTTPSPort means that a relay of the table is public at HTTPSPort.
	HasHTTPSPort bool

	data    []byte
	bounds  []candidateBounds
	indexes *indexSampler
}

type candidateBounds struct{ start, end int32 }

// ParseEncodedTable validates the result of CellTable.Encode. It retains data.
func ParseEncodedTable(data []byte) (*EncodedTable, error) {
	bounds, weights := make([]candidateBounds, 0, len(data)/minEntrySize), make([]entryWeights, 0, len(data)/minEntrySize)
	summary, err := parseTable(data, func(entry *TableEntry, start, end int) {
		bounds, weights = append(bounds, candidateBounds{int32(start), int32(end)}), append(weights, entry.getWeights())
	})
	if err != nil {
		return nil, err
	}
	hasHTTPSPort := slices.ContainsFunc(weights, func(entry entryWeights) bool { return entry.hasHTTPSPort })
	return &EncodedTable{Summary: summary, HasHTTPSPort: hasHTTPSPort, data: data, bounds: bounds, indexes: &indexSampler{entries: weights}}, nil
}

// AppendSample appends the encoding of the candidates that Sampler.Sample would return.
func (t *EncodedTable) AppendSample(buffer []byte, user wire.UserID, request LookupRequest, random *rand.Rand) []byte {
	sample, size := make([]candidateBounds, 0, MaxCandidateCount), 0
	for _, index := range t.indexes.sampleIndexes(make([]int32, 0, MaxCandidateCount), user, request, random) {
		sample = append(sample, t.bounds[index])
		size += int(t.bounds[index].end - t.bounds[index].start)
	}
	buffer = slices.Grow(buffer, size)
	// This loop is a prefetch: it is short enough for its cache misses to overlap. The next one overwrites its output.
	scratch := buffer[len(buffer):][:len(sample)]
	for position, bounds := range sample {
		scratch[position] = t.data[bounds.start] ^ t.data[bounds.end-1]
	}
	for _, bounds := range sample {
		buffer = append(buffer, t.data[bounds.start:bounds.end]...)
	}
	return buffer
}
