package wire

import "encoding/binary"

// ProgressRequest carries the first unconfirmed bytes of a flow.
type ProgressRequest struct {
	Segment
	// IsTail means the same as FrameStreamTail.
	IsTail bool
}

// Append encodes e after buffer. e has at most 255 bytes of data.
func (e ProgressRequest) Append(buffer []byte) []byte {
	offsetAndFlag := uint64(e.Offset) << 1
	if e.IsTail {
		offsetAndFlag |= 1
	}
	return AppendShortBytes(binary.AppendUvarint(binary.AppendUvarint(append(buffer, byte(FrameProgressRequest)), uint64(e.Flow)), offsetAndFlag), e.Data)
}

// ReadProgressRequest decodes the frame after its type byte. Its data is borrowed.
func (r *Reader) ReadProgressRequest() ProgressRequest {
	flow, offsetAndFlag := FlowID(r.ReadVarint()), r.ReadVarint()
	return ProgressRequest{Segment{Flow: flow, Offset: Offset(offsetAndFlag >> 1), Data: r.ReadShortBytes()}, offsetAndFlag&1 != 0}
}

// ProgressReport answers a ProgressRequest.
type ProgressReport struct {
	Flow FlowID
	// ReceivedOffset ends the contiguous bytes that have arrived.
	ReceivedOffset Offset
	// Time is the last moment at which the flow's reader had a new byte to read.
	Time Ticks
}

// Append encodes e after buffer.
func (e ProgressReport) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(FrameProgressReport)), uint64(e.Flow))
	return binary.BigEndian.AppendUint32(binary.AppendUvarint(buffer, uint64(e.ReceivedOffset)), uint32(e.Time))
}

// ReadProgressReport decodes the frame after its type byte.
func (r *Reader) ReadProgressReport() ProgressReport {
	return ProgressReport{Flow: FlowID(r.ReadVarint()), ReceivedOffset: Offset(r.ReadVarint()), Time: Ticks(r.ReadUint(4))}
}
