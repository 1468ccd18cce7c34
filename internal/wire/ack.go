package wire

import (
	"encoding/binary"
	"math"
	"time"
)

// MaxAckRanges is the most packet number ranges in one AckBlock.
const MaxAckRanges = 6

// Ticks is a wrapping timestamp or a duration in units of TickDuration.
type Ticks uint32

// TickDuration is the resolution of acknowledgment timestamps.
const TickDuration = 1 << 17 * time.Nanosecond

// PacketRange is the packet numbers from First to Last, inclusive.
type PacketRange struct{ First, Last PacketNumber }

// AckBlock reports the packets received on one path.
type AckBlock struct {
	Path ShortPathID
	// Delay is the time from the arrival of the highest packet to the frame's send time.
	Delay Ticks
	// Ranges holds RangeCount disjoint ranges in descending order.
	Ranges     [MaxAckRanges]PacketRange
	RangeCount int
}

// Contains reports whether the block acknowledges number.
func (b *AckBlock) Contains(number PacketNumber) bool {
	return b.ContainsRange(PacketRange{number, number})
}

// ContainsRange reports whether the block acknowledges every one of numbers.
func (b *AckBlock) ContainsRange(numbers PacketRange) bool {
	for _, packets := range b.Ranges[:b.RangeCount] {
		if numbers.First >= packets.First {
			return numbers.Last <= packets.Last
		}
	}
	return false
}

// Append encodes b, which must have at least one range, after buffer.
func (b *AckBlock) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(b.Path))
	buffer = binary.AppendUvarint(buffer, uint64(b.Delay)<<3|uint64(b.RangeCount))
	for index, packets := range b.Ranges[:b.RangeCount] {
		position := packets.Last
		if index > 0 {
			position = b.Ranges[index-1].First - packets.Last
		}
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(position)), uint64(packets.Last-packets.First))
	}
	return buffer
}

func (r *Reader) readPacketNumber() PacketNumber {
	value := r.ReadVarint()
	if value > math.MaxUint32 {
		r.Fail()
	}
	return PacketNumber(value)
}

// ReadAckBlock decodes one block into b.
func (r *Reader) ReadAckBlock(b *AckBlock) {
	b.Path = ShortPathID(r.ReadUint(2))
	delayAndCount := r.ReadVarint()
	b.Delay, b.RangeCount = Ticks(delayAndCount>>3), int(delayAndCount&7)
	if b.RangeCount == 0 || b.RangeCount > MaxAckRanges {
		b.RangeCount = 0
		r.Fail()
	}
	for index := range b.RangeCount {
		last, length := r.readPacketNumber(), r.readPacketNumber()
		if index > 0 {
			gap, previous := last, b.Ranges[index-1].First
			if gap == 0 || gap > previous {
				r.Fail()
			}
			last = previous - gap
		}
		if length > last {
			r.Fail()
		}
		b.Ranges[index] = PacketRange{First: last - length, Last: last}
	}
}
