package checker

import (
	"bytes"
	"encoding/binary"

	"lirra.example/lirra/internal/testing/payload"
)

// TagSize is the length of the tag with which every upload starts. It tells
// the origin which flow a connection carries, and counts as request bytes.
const TagSize = 4

const payloadPeriod = 4_194_301

var payloadPattern = payload.NewPattern(payloadPeriod)

// Payload is the endless byte sequence of one direction of a flow: an optional
// tag, then payloadPattern from a seeded position.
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
	if offset < int64(len(p.tag)) {
		return p.tag[offset:][:min(int64(len(p.tag))-offset, limit)]
	}
	return payloadPattern.GetChunk(uint64(p.start+offset), uint64(limit))
}

// GetSeedAt returns the seed of the payload that equals p from offset, which must not be within the tag.
func (p *Payload) GetSeedAt(offset int64) uint32 {
	return uint32((p.start + offset) % payloadPeriod)
}

func (p *Payload) matchesAt(offset int64, data []byte) bool {
	if offset < int64(len(p.tag)) {
		tag := p.GetBytes(offset, int64(len(data)))
		if !bytes.HasPrefix(data, tag) {
			return false
		}
		data, offset = data[len(tag):], offset+int64(len(tag))
	}
	expected := payload.Stream{Offset: uint64(p.start + offset), Size: uint64(len(data)), Pattern: payloadPattern}
	return expected.VerifyBytes(data) == nil
}
