package packet

import (
	"cmp"
	"encoding/binary"
)

// addWord is the one's complement addition of RFC 1071.
func addWord(sum, word uint16) uint16 {
	total := uint32(sum) + uint32(word)
	return uint16(total + total>>16)
}

func addBytes(sum uint16, data []byte) uint16 {
	for ; len(data) >= 2; data = data[2:] {
		sum = addWord(sum, binary.BigEndian.Uint16(data))
	}
	if len(data) == 1 {
		sum = addWord(sum, uint16(data[0])<<8)
	}
	return sum
}

// adjustChecksum updates field after the sum of the covered bytes has grown by change (RFC 1624).
func adjustChecksum(field []byte, change uint16) {
	binary.BigEndian.PutUint16(field, ^addWord(^binary.BigEndian.Uint16(field), change))
}

func (p Packet) getChecksumField() []byte {
	switch p.Protocol {
	case TCP:
		return p.segment[16:18]
	case UDP:
		return p.segment[6:8]
	default:
		return p.segment[2:4]
	}
}

// sumSegment returns the sum of the segment and its pseudo-header.
func (p Packet) sumSegment() uint16 {
	var sum uint16
	if p.Protocol != ICMPv4 {
		sum = addBytes(addWord(uint16(p.Protocol), uint16(len(p.segment))), p.getAddressBytes())
	}
	return addBytes(sum, p.segment)
}

// ComputeChecksum replaces the transport checksum, which may be partial, with the complete one.
func (p Packet) ComputeChecksum() {
	clear(p.getChecksumField())
	// In UDP, zero means that there is no checksum.
	binary.BigEndian.PutUint16(p.getChecksumField(), cmp.Or(^p.sumSegment(), 0xffff))
}
