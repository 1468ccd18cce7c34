package flows

import "math"

// GetAnswerPacketCount returns the calls of RecordDataPacket since the peer's data last arrived, up to math.MaxUint16.
func (f *Flow) GetAnswerPacketCount() int { return int(f.receive.answerPacketCount) }

// RecordDataPacket counts a packet that the scheduler has sent.
func (f *Flow) RecordDataPacket() {
	f.receive.answerPacketCount = min(f.receive.answerPacketCount, math.MaxUint16-1) + 1
}

// CountUnfinished returns the number of flows with undelivered bytes in either direction.
func (t *Table) CountUnfinished() (count int) {
	for _, flow := range t.flows {
		if flow.isLive() && (flow.send.hasPendingBytes() || flow.receive.waitingSince != 0) {
			count++
		}
	}
	return count
}
