package wire

import "encoding/binary"

// FrameResume precedes the state of a flow that continues with the gateway's next process (docs/gateway-restarts.md).
const FrameResume FrameType = 0x20

// MessageRestart announces that the gateway's process ends, and that the next one will continue the session.
const MessageRestart MessageKind = 0x20

// ResumeFlags qualify a Resume.
type ResumeFlags uint8

// The resume flags.
const (
	// ResumeHasOpen means that the sender has no answer to its Open, which follows.
	ResumeHasOpen ResumeFlags = 1 << iota
	// ResumeHasWaitingBytes means that the gateway has bytes for which the sender may have waited since the previous process.
	ResumeHasWaitingBytes
)

// Resume is a sender's request to continue Flow, or the gateway's answer.
type Resume struct {
	Flow  FlowID
	Flags ResumeFlags
	// Offset is that of the first byte that the frame's sender lacks.
	Offset Offset
}

// Append encodes f after buffer.
func (f Resume) Append(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(buffer, byte(FrameResume), byte(f.Flags)), uint64(f.Flow)), uint64(f.Offset))
}

// ReadResume decodes a resume frame after its type byte.
func (r *Reader) ReadResume() Resume {
	return Resume{Flags: ResumeFlags(r.ReadUint(1)), Flow: FlowID(r.ReadVarint()), Offset: Offset(r.ReadVarint())}
}
