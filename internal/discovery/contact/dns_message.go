package contact

import (
	"encoding/base32"
	"encoding/binary"
	"slices"
	"strings"

	"lirra.example/lirra/internal/wire"
)

const (
	// fragmentSize bytes of a request fit a name of 253 characters in any zone.
	fragmentSize     = 100
	maxFragmentCount = (MaxRequestSize + fragmentSize - 1) / fragmentSize
	// chunkSize bytes of a response fit, in base64 and beside such a name, the 1,232 bytes that resolvers send over UDP.
	chunkSize    = 660
	maxLabelSize = 63
)

// nameEncoding survives resolvers that randomize the case of a name.
var nameEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// exchangeID is random, and joins the queries of one exchange.
type exchangeID [8]byte

// dnsQuery uploads the fragment at index of fragmentCount, or with a fragmentCount of zero asks for the chunk at index.
type dnsQuery struct {
	exchange      exchangeID
	fragmentCount int
	index         int
	fragment      []byte
}

// buildName returns the absolute name of q in zone.
func (q dnsQuery) buildName(zone string) string {
	content := append(binary.BigEndian.AppendUint16(append(q.exchange[:], byte(q.fragmentCount)), uint16(q.index)), q.fragment...)
	var name strings.Builder
	for label := range slices.Chunk(nameEncoding.AppendEncode(nil, content), maxLabelSize) {
		name.WriteString(strings.ToLower(string(label)) + ".")
	}
	return name.String() + zone + "."
}

// parseDNSQuery reverses buildName for the labels before the zone.
func parseDNSQuery(labels string) (query dnsQuery, isValid bool) {
	content, err := nameEncoding.DecodeString(strings.ToUpper(strings.ReplaceAll(labels, ".", "")))
	reader := wire.NewReader(content)
	reader.ReadInto(query.exchange[:])
	query.fragmentCount, query.index, query.fragment = int(reader.ReadUint(1)), int(reader.ReadUint(2)), reader.ReadRest()
	if query.fragmentCount == 0 {
		isValid = len(query.fragment) == 0
	} else {
		isValid = query.fragmentCount <= maxFragmentCount && query.index < query.fragmentCount && len(query.fragment) > 0 && len(query.fragment) <= fragmentSize
	}
	return query, isValid && err == nil && reader.Err() == nil
}

// buildAnswer returns the size of response, which is empty until the request is complete, and its chunk at index.
func buildAnswer(response []byte, index int) []byte {
	start := min(index*chunkSize, len(response))
	return append(wire.AppendUint(nil, uint64(len(response)), 3), response[start:min(start+chunkSize, len(response))]...)
}

// parseAnswer reverses buildAnswer.
func parseAnswer(answer []byte, index int) (responseSize int, chunk []byte, err error) {
	reader := wire.NewReader(answer)
	responseSize, chunk = int(reader.ReadUint(3)), reader.ReadRest()
	if responseSize > maxResponseSize || len(chunk) != min(max(responseSize-index*chunkSize, 0), chunkSize) {
		reader.Fail()
	}
	return responseSize, chunk, reader.Err()
}
