package trace

import (
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

// purpose is the reason for which a datagram was sent. A session's packet has the highest purpose among its frames.
type purpose uint8

const (
	purposeAck purpose = iota
	purposeProbe
	purposeRevalidation
	purposeProgress
	purposeState
	purposeRepair
	purposeRepeatedData
	purposeData
	purposeUnknownFrame

	purposeHandshake
	purposeAttach
	purposeReceipt
	purposeTraversal
	purposeNAT
	purposeHeartbeat
	purposeRegistration
	purposeCount
)

var purposeNames = [purposeCount]string{
	"acknowledgment", "probe", "revalidation", "progress", "flow state or message", "repair symbol", "resend or copy", "data", "unknown frame",
	"handshake or reset", "attach or detach", "relay's receipt", "NAT traversal", "address test or NAT keepalive", "relay's heartbeat", "relay's registration",
}

// classifyDatagram returns the purpose of a datagram that is not of wire.TypeData.
func classifyDatagram(datagramType wire.Type) purpose {
	switch {
	case datagramType.IsForwarded():
		return purposeHandshake
	case datagramType <= wire.TypeDetached:
		return purposeAttach
	case datagramType <= wire.TypeReceipt:
		return purposeReceipt
	case datagramType == wire.TypeTraversalProbe:
		return purposeTraversal
	case datagramType < wire.FirstRelayControlType:
		return purposeNAT
	case datagramType == relaywire.TypeSealed:
		return purposeHeartbeat
	default:
		return purposeRegistration
	}
}

// packetContent describes the frames of one packet.
type packetContent struct {
	purpose purpose
	// flow, start and end locate the bytes of purposeData, or those that a symbol of purposeRepair covers.
	flow       wire.FlowID
	start, end int64
	data       []byte
}

// frameParser holds the scratch space for acknowledgments.
type frameParser struct {
	block  wire.AckBlock
	report wire.PathReport
}

func (p *frameParser) parseFrames(frames []byte) (content packetContent) {
	reader := wire.NewReader(frames)
	for reader.Len() > 0 {
		content.purpose = max(content.purpose, p.parseFrame(&reader, &content))
	}
	if reader.Err() != nil {
		return packetContent{purpose: purposeUnknownFrame}
	}
	return content
}

func (p *frameParser) parseFrame(reader *wire.Reader, content *packetContent) purpose {
	switch frameType := wire.FrameType(reader.ReadUint(1)); frameType {
	case wire.FrameStream, wire.FrameStreamTail:
		segment := reader.ReadSegment()
		content.flow, content.start, content.end, content.data = segment.Flow, int64(segment.Offset), int64(segment.Offset)+int64(len(segment.Data)), segment.Data
		return purposeData
	case wire.FrameRepair:
		repair := reader.ReadRepair()
		content.flow, content.start, content.end = repair.Flow, int64(repair.Start), int64(repair.End)
		return purposeRepair
	case wire.FrameOpen:
		reader.ReadOpen()
		return purposeState
	case wire.FrameResume:
		reader.ReadResume()
		return purposeState
	case wire.FrameFlowState:
		reader.ReadFlowState()
		return purposeState
	case wire.FrameMessage:
		reader.ReadMessage()
		return purposeState
	case wire.FrameAnnouncement:
		reader.ReadAnnouncement()
		return purposeProgress
	case wire.FrameProgressRequest:
		reader.ReadProgressRequest()
		return purposeProgress
	case wire.FrameProgressReport:
		reader.ReadProgressReport()
		return purposeProgress
	case wire.FrameEcho:
		reader.ReadUint(1)
		return purposeRevalidation
	case wire.FrameRevalidation:
		return purposeRevalidation
	case wire.FrameProbe, wire.FramePing:
		return purposeProbe
	case wire.FrameAck:
		p.skipAck(reader)
	case wire.FrameRateHint:
		reader.ReadRateHint()
	case wire.FramePadding:
		reader.ReadBytes(reader.Len())
	default:
		reader.Fail()
	}
	return purposeAck
}

func (p *frameParser) skipAck(reader *wire.Reader) {
	header := reader.ReadAckHeader()
	for range header.BlockCount {
		reader.ReadAckBlock(&p.block)
	}
	if header.HasPathReport {
		reader.ReadPathReport(&p.report)
	}
}
