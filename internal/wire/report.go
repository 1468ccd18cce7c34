package wire

import (
	"encoding/binary"
	"math"
	"time"
)

// AgeUnit is the resolution of an Age.
const AgeUnit = 50 * time.Millisecond

// Age is the time from an event to the send time of an acknowledgment, rounded up to a multiple of AgeUnit.
type Age uint8

// MaxAge stands for 12.75 s or more.
const MaxAge Age = math.MaxUint8

// NewAge rounds duration up.
func NewAge(duration time.Duration) Age {
	return Age(min(max(duration+AgeUnit-1, 0)/AgeUnit, time.Duration(MaxAge)))
}

// GetDuration reverses NewAge.
func (a Age) GetDuration() time.Duration { return time.Duration(a) * AgeUnit }

// Two flags share a byte with an acknowledgment's block count.
const (
	ackHasPathReport = 0x80
	ackHasLimit      = 0x40
	// MaxAckBlocks is the most blocks in one acknowledgment.
	MaxAckBlocks = ackHasLimit - 1
)

// RateLimit is a session's share of the gateway's rate, and the congestion that has caused it.
type RateLimit struct {
	// Each end may send PacketCount packets per Interval.
	PacketCount int
	Interval    time.Duration
	// Delay is the queueing delay of a round trip, and Loss the share of the packets that most sessions lose.
	Delay time.Duration
	Loss  float64
}

// limitTimeUnit and limitLossUnit are the resolutions of an encoded RateLimit, whose fields have one byte each.
const limitTimeUnit, limitLossUnit = 16 * time.Millisecond, 1.0 / 255

func (l RateLimit) appendTo(buffer []byte) []byte {
	encodeTime := func(duration time.Duration) byte { return byte(min(duration/limitTimeUnit, 255)) }
	return append(buffer, byte(min(l.PacketCount, 255)), encodeTime(l.Interval), encodeTime(l.Delay), byte(min(l.Loss, 1)/limitLossUnit+0.5))
}

func (r *Reader) readRateLimit() RateLimit {
	limit := RateLimit{
		PacketCount: int(r.ReadUint(1)), Interval: time.Duration(r.ReadUint(1)) * limitTimeUnit,
		Delay: time.Duration(r.ReadUint(1)) * limitTimeUnit, Loss: float64(r.ReadUint(1)) * limitLossUnit,
	}
	if limit.PacketCount == 0 {
		r.Fail()
	}
	return limit
}

// AckHeader starts an acknowledgment frame. BlockCount AckBlocks follow it, and then any PathReport.
type AckHeader struct {
	Time          Ticks
	BlockCount    uint8
	HasPathReport bool
	// Limit is zero unless a gateway sees a bottleneck that many of its sessions share.
	Limit RateLimit
	// WatermarkAge bounds the wait of all bytes, FINs and resets of which the frame's receiver may not know.
	WatermarkAge Age
}

// Append encodes h after buffer. The size depends only on Limit.
func (h AckHeader) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(FrameAck)), uint32(h.Time))
	if h.HasPathReport {
		h.BlockCount |= ackHasPathReport
	}
	if h.Limit.PacketCount == 0 {
		return append(buffer, h.BlockCount, byte(h.WatermarkAge))
	}
	return h.Limit.appendTo(append(buffer, h.BlockCount|ackHasLimit, byte(h.WatermarkAge)))
}

// ReadAckHeader decodes an AckHeader after the frame's type byte.
func (r *Reader) ReadAckHeader() AckHeader {
	sendTime, flags := Ticks(r.ReadUint(4)), uint8(r.ReadUint(1))
	header := AckHeader{Time: sendTime, BlockCount: flags & MaxAckBlocks, WatermarkAge: Age(r.ReadUint(1)), HasPathReport: flags&ackHasPathReport != 0}
	if flags&ackHasLimit != 0 {
		header.Limit = r.readRateLimit()
	}
	return header
}

// PathAge is the age of a path's oldest unvalidated packet.
type PathAge struct {
	Path ShortPathID
	Age  Age
}

// PathReport bounds the age of the oldest unvalidated packet of every path.
type PathReport struct {
	// UnlistedAge applies to the paths that Listed omits.
	UnlistedAge Age
	Listed      []PathAge
}

// GetSize returns the encoded size.
func (p *PathReport) GetSize() int { return 2 + 3*len(p.Listed) }

// Append encodes p, which lists at most 255 paths, after buffer.
func (p *PathReport) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(p.UnlistedAge), byte(len(p.Listed)))
	for _, entry := range p.Listed {
		buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(entry.Path)), byte(entry.Age))
	}
	return buffer
}

// ReadPathReport decodes a report into p, and reuses the memory of p.Listed.
func (r *Reader) ReadPathReport(p *PathReport) {
	p.UnlistedAge, p.Listed = Age(r.ReadUint(1)), p.Listed[:0]
	for range r.ReadUint(1) {
		p.Listed = append(p.Listed, PathAge{ShortPathID(r.ReadUint(2)), Age(r.ReadUint(1))})
	}
}

// Announcement reports that a gateway has had bytes of a flow to deliver, up to End, since the time Since on its clock.
type Announcement struct {
	Flow  FlowID
	End   Offset
	Since Ticks
}

// Append encodes f after buffer.
func (f Announcement) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(append(buffer, byte(FrameAnnouncement)), uint64(f.Flow)), uint64(f.End))
	return binary.BigEndian.AppendUint32(buffer, uint32(f.Since))
}

// ReadAnnouncement decodes an announcement frame after its type byte.
func (r *Reader) ReadAnnouncement() Announcement {
	return Announcement{Flow: FlowID(r.ReadVarint()), End: Offset(r.ReadVarint()), Since: Ticks(r.ReadUint(4))}
}
