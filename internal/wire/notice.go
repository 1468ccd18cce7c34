package wire

import (
	"encoding/binary"
	"math"
	"time"
)

const (
	// AckHasNotices in an acknowledgment's block count means that a notice count and the notices follow the blocks.
	AckHasNotices = 0x80
	// ImpliedUnlistedAge applies to a gateway's acknowledgment without a NoticeUnlisted.
	ImpliedUnlistedAge = 600 * time.Millisecond
	// PartialCoversFlows as the Value of a NoticePartial means that the list has all flow notices.
	PartialCoversFlows = 1
	// RefillDelayUnit is the unit of the Value of a NoticePathUnproven.
	RefillDelayUnit = 100 * time.Millisecond
	noticeAgeUnit   = 50 * time.Millisecond
)

// NoticeKind selects the meaning of a Notice's fields.
type NoticeKind uint8

// The notice kinds. A sender transmits only NoticePathUnproven and NoticePartial.
const (
	// NoticePathUnproven reports that the path Subject may have dropped a packet Age ago.
	// Value is 0 if a small probe can refute that. Otherwise a large one is needed,
	// and the relay's allowance covers it after Value-1 times RefillDelayUnit.
	NoticePathUnproven NoticeKind = iota
	// NoticeDataPending reports that the flow Subject has had bytes to deliver, up to the offset Value, for Age.
	NoticeDataPending
	// NoticeDataAwaited reports that the upload of the flow Subject has been at the offset Value for Age.
	NoticeDataAwaited
	// NoticeFinished repeats that the flow Subject has the final offset Value.
	NoticeFinished
	// NoticeReset repeats that the flow Subject was reset with the Reason in Value.
	NoticeReset
	// NoticeUnlisted reports that no flow without a notice in this acknowledgment has waited for longer than Age.
	NoticeUnlisted
	// NoticePartial comes first in a list that covers only the path Subject, and no flow unless Value is PartialCoversFlows.
	NoticePartial
)

// Notice is overdue state that every acknowledgment repeats, so that no
// acknowledgment can show its sender to be alive without also showing that state.
type Notice struct {
	Kind NoticeKind
	// Age is relative to the acknowledgment's send time. It is rounded up, and saturates at 12.75 s.
	Age            time.Duration
	Subject, Value uint64
}

// Append encodes n after buffer.
func (n Notice) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(n.Kind), byte(min(max(n.Age+noticeAgeUnit-1, 0)/noticeAgeUnit, math.MaxUint8)))
	return binary.AppendUvarint(binary.AppendUvarint(buffer, n.Subject), n.Value)
}

// ReadNotice decodes one notice.
func (r *Reader) ReadNotice() Notice {
	return Notice{Kind: NoticeKind(r.ReadUint(1)), Age: time.Duration(r.ReadUint(1)) * noticeAgeUnit, Subject: r.ReadVarint(), Value: r.ReadVarint()}
}
