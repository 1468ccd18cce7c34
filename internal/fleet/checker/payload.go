package checker

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"
)

// TagSize is the length of the tag with which every upload starts. It tells
// the origin which flow a connection carries, and counts as request bytes.
const TagSize = 4

// payloadTableSize is prime, so that no shift by a buffer size maps the table onto itself.
const payloadTableSize = 4_194_301

var getPayloadTable = sync.OnceValue(func() []byte {
	table := make([]byte, payloadTableSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(table) // ChaCha8.Read never fails.
	return table
})

// Payload is the endless byte sequence of one direction of a flow: an optional
// tag, then a shared random table read cyclically from a seeded position.
type Payload struct {
	tag   []byte
	start int64
}

// NewPayload returns the payload without a tag that seed selects.
func NewPayload(seed uint32) Payload { return Payload{start: int64(seed)} }

func newTaggedPayload(seed, tag uint32) Payload {
	return Payload{tag: binary.BigEndian.AppendUint32(nil, tag), start: int64(seed)}
}

// GetBytes returns a non-empty, read-only prefix of the limit bytes at offset. limit must be positive.
func (p *Payload) GetBytes(offset, limit int64) []byte {
	data := getPayloadTable()[(p.start+offset)%payloadTableSize:]
	if offset < int64(len(p.tag)) {
		data = p.tag[offset:]
	}
	return data[:min(int64(len(data)), limit)]
}

// GetSeedAt returns the seed of the payload that equals p from offset, which must not be within the tag.
func (p *Payload) GetSeedAt(offset int64) uint32 {
	return uint32((p.start + offset) % payloadTableSize)
}

func (p *Payload) matchesAt(offset int64, data []byte) bool {
	for len(data) > 0 {
		expected := p.GetBytes(offset, int64(len(data)))
		if !bytes.HasPrefix(data, expected) {
			return false
		}
		data, offset = data[len(expected):], offset+int64(len(expected))
	}
	return true
}
