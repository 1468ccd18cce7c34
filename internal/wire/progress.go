package wire

import "encoding/binary"

// MaxProgressEntrySize bounds an encoded ProgressReport, and a ProgressRequest without its data.
const MaxProgressEntrySize = 5 + 9 + 4

// ProgressRequest is one entry of a FrameProgressRequests: the first unconfirmed bytes of a flow.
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
	return AppendShortBytes(binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(e.Flow)), offsetAndFlag), e.Data)
}

// ReadProgressRequest decodes one entry. Its data is borrowed.
func (r *Reader) ReadProgressRequest() ProgressRequest {
	flow, offsetAndFlag := FlowID(r.ReadVarint()), r.ReadVarint()
	return ProgressRequest{Segment{Flow: flow, Offset: Offset(offsetAndFlag >> 1), Data: r.ReadShortBytes()}, offsetAndFlag&1 != 0}
}

// ProgressReport is one entry of a FrameProgressReports, and answers a ProgressRequest.
type ProgressReport struct {
	Flow FlowID
	// ReceivedOffset ends the contiguous bytes that have arrived.
	ReceivedOffset Offset
	// Time is the last moment at which the flow's reader had a new byte to read.
	Time Ticks
}

// Append encodes e after buffer.
func (e ProgressReport) Append(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(e.Flow)), uint64(e.ReceivedOffset)), uint32(e.Time))
}

// ReadProgressReport decodes one entry.
func (r *Reader) ReadProgressReport() ProgressReport {
	return ProgressReport{Flow: FlowID(r.ReadVarint()), ReceivedOffset: Offset(r.ReadVarint()), Time: Ticks(r.ReadUint(4))}
}
