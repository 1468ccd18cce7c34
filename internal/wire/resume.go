package wire

import (
	"crypto/ed25519"
	"encoding/binary"
)

// FrameResume precedes the state of a flow that continues in a new session (docs/gateway-restarts.md).
const FrameResume FrameType = 0x20

// MessageRestart ends a session whose TCP flows the gateway's next process will hold. Payload
// lists the ShortPathID of each path on which the sender has confirmed all large packets.
const MessageRestart MessageKind = 0x20

// Association is a name of a session that only its two ends know.
type Association uint64

// FlowKey identifies one user's flow across sessions, by the session that opened it and its ID there.
type FlowKey struct {
	Association Association
	Flow        FlowID
}

// ResumeFlags qualify a Resume.
type ResumeFlags uint8

// The resume flags.
const (
	// ResumeHasOpen means that the sender has no answer to its Open, which follows.
	ResumeHasOpen ResumeFlags = 1 << iota
	// ResumeHasWaitingBytes means that the gateway has bytes for which the sender may have waited since the previous session.
	ResumeHasWaitingBytes
)

// Resume is a sender's request to continue the flow Key as Flow, or the gateway's answer, which has no Key.
type Resume struct {
	Flow  FlowID
	Flags ResumeFlags
	// Offset is that of the first byte that the frame's sender lacks.
	Offset Offset
	Key    FlowKey
}

// Append encodes f after buffer.
func (f Resume) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(FrameResume), byte(f.Flags))
	for _, value := range [...]uint64{uint64(f.Flow), uint64(f.Offset), uint64(f.Key.Association), uint64(f.Key.Flow)} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// ReadResume decodes a resume frame after its type byte.
func (r *Reader) ReadResume() Resume {
	return Resume{
		Flags: ResumeFlags(r.ReadUint(1)), Flow: FlowID(r.ReadVarint()), Offset: Offset(r.ReadVarint()),
		Key: FlowKey{Association(r.ReadVarint()), FlowID(r.ReadVarint())},
	}
}

// AppendRestartNotice is AppendStatelessReset for a session of the gateway's previous process, whose flows it holds.
func AppendRestartNotice(buffer []byte, route Route, tag PacketTag, key ed25519.PrivateKey) []byte {
	return appendSignedReset(buffer, route, tag, key, []byte{byte(ReasonRestarted)})
}

// GetResetReason returns why the session of a stateless reset or a restart notice has ended.
func GetResetReason(datagram []byte) Reason {
	if len(datagram) > RouteSize+8+ed25519.SignatureSize {
		return ReasonRestarted
	}
	return ReasonSessionLost
}
