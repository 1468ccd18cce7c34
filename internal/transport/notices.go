package transport

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// maxNoticesSize leaves room for an acknowledgment block and a control frame in the same packet.
	maxNoticesSize = 700
	// maxNoticeSize bounds one encoded notice.
	maxNoticeSize = 17
	// maxClockDriftDivisor bounds the drift between two clocks at 1,000 ppm.
	maxClockDriftDivisor = 1000
)

// peerState is what the peer's acknowledgments say beyond their blocks.
type peerState struct {
	// ackSentAt is a lower bound, on the local clock, of the send time of the newest acknowledgment, or zero.
	ackSentAt machine.Time
	// clockLead is the peer's clock minus the local one, plus the least one-way delay, as of clockLeadAt.
	clockLeadAt     machine.Time
	clockLead       wire.Ticks
	ackTime         wire.Ticks
	hasUnprovenPath bool
}

func convertToDuration(difference wire.Ticks) time.Duration {
	return time.Duration(int32(difference)) * wire.TickDuration
}

func (p *peerState) addClockSample(now machine.Time, lead wire.Ticks) {
	if p.clockLeadAt == 0 || convertToDuration(lead-p.clockLead) <= now.Sub(p.clockLeadAt)/maxClockDriftDivisor {
		p.clockLead, p.clockLeadAt = lead, now
	}
}

// convertToLocalTime returns a lower bound of the local time at which the peer's clock read peerTime.
func (p *peerState) convertToLocalTime(now machine.Time, peerTime wire.Ticks) machine.Time {
	age := convertToDuration(convertToTicks(now)+p.clockLead-peerTime+2) + now.Sub(p.clockLeadAt)/maxClockDriftDivisor
	if p.clockLeadAt == 0 || age < 0 {
		// A negative age means that the local clock has stopped, as in a system suspend.
		p.clockLeadAt = 0
		return now
	}
	return now.Add(-age)
}

// encodeNotices returns the notice count and the notices that an acknowledgment sent now must carry, or nothing.
func (s *Session) encodeNotices(now machine.Time) []byte {
	encoded := append(s.Resources.encodedNotices[:0], 0)
	s.Resources.notices = s.appendPathNotices(now, s.Resources.notices[:0])
	encoded = appendNotices(encoded, s.Resources.notices...)
	if s.isGateway() {
		encoded = s.appendFlowNotices(now, encoded)
	}
	if encoded[0] == 0 {
		return nil
	}
	return encoded
}

// encodePartialNotices is encodeNotices for a packet that has no room for the state of other paths.
// It includes the flow notices if the result stays within sizeLimit.
func (s *Session) encodePartialNotices(now machine.Time, path *Path, sizeLimit int) []byte {
	encodePathState := func(value uint64) []byte {
		s.Resources.notices = path.appendNotice(now, append(s.Resources.notices[:0], wire.Notice{Kind: wire.NoticePartial, Subject: uint64(path.ID), Value: value}))
		return appendNotices(append(s.Resources.encodedNotices[:0], 0), s.Resources.notices...)
	}
	if s.isGateway() {
		if encoded := s.appendFlowNotices(now, encodePathState(wire.PartialCoversFlows)); len(encoded) <= sizeLimit {
			return encoded
		}
	}
	return encodePathState(0)
}

// appendNotices extends an encoded list, whose first byte is its count.
func appendNotices(encoded []byte, notices ...wire.Notice) []byte {
	for _, notice := range notices {
		encoded = notice.Append(encoded)
		encoded[0]++
	}
	return encoded
}

// coversFlows reports whether a notice list that starts with first has all flow notices.
func coversFlows(first wire.Notice) bool {
	return first.Kind != wire.NoticePartial || first.Value == wire.PartialCoversFlows
}

// omitsFlowNotices reports whether the notice list at reader covers no flow.
func omitsFlowNotices(reader wire.Reader) bool {
	return reader.ReadUint(1) > 0 && !coversFlows(reader.ReadNotice())
}

// handleNotices reads and applies the count notices of an acknowledgment that the peer sent at ackTime.
func (s *Session) handleNotices(now machine.Time, reader *wire.Reader, count uint64, ackTime wire.Ticks) {
	notices := s.Resources.notices[:0]
	for range count {
		notices = append(notices, reader.ReadNotice())
	}
	if s.Resources.notices = notices; reader.Err() != nil {
		return
	}
	peer := &s.peer
	sentAt := peer.convertToLocalTime(now, ackTime)
	isNewest := peer.ackSentAt == 0 || int32(ackTime-peer.ackTime) >= 0
	if len(notices) > 0 && notices[0].Kind == wire.NoticePartial {
		if path := s.FindPath(wire.PathID(notices[0].Subject)); path != nil && isNewest {
			peer.ackTime, path.doubt.partialAckSentAt = ackTime, sentAt
			s.applyPathNotice(now, sentAt, path, notices)
		}
		if !coversFlows(notices[0]) {
			return
		}
	} else if isNewest {
		if now.Sub(peer.ackSentAt) >= dataLease {
			s.resumeTransmission(now)
		}
		peer.ackSentAt, peer.ackTime = sentAt, ackTime
		s.applyPathNotices(now, notices)
	}
	if !s.isGateway() {
		s.applyFlowNotices(now, sentAt, notices)
	}
}

// resumeTransmission retries the data and control frames that found no usable path.
func (s *Session) resumeTransmission(now machine.Time) {
	s.transmitAt = now
	if s.hasPendingControl() {
		s.controlAt = now
	}
}
