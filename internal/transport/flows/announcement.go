package flows

import (
	"cmp"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// A sender cannot time the bytes that wait at the gateway until it knows of them. This file tracks and announces those waits.

// unannouncedBytes records the messages of a gateway's flow whose start the sender has not confirmed.
type unannouncedBytes struct {
	// since is when the oldest of them arrived from the origin, or zero. newestAt is when the newest was read.
	since, newestAt machine.Time
	// maxReadDelay is the longest time from the arrival of one of them to its read.
	maxReadDelay time.Duration
}

// GetUnannouncedSince returns the start of the flow's oldest wait of which the sender may not know, or now.
func (f *Flow) GetUnannouncedSince(now machine.Time) machine.Time {
	if !f.isAccepted && !f.hasOpenCredit {
		return now // The sender times an open until its answer arrives.
	}
	return min(cmp.Or(f.endedAt, now), cmp.Or(f.send.unannounced.since, now))
}

// confirmAnnouncement records that the sender knows of all bytes that the flow had read by sendTime.
func (f *Flow) confirmAnnouncement(sendTime machine.Time) {
	switch unannounced := &f.send.unannounced; {
	case unannounced.since == 0:
	case sendTime > unannounced.newestAt:
		*unannounced = unannouncedBytes{}
	default:
		unannounced.since = max(unannounced.since, sendTime.Add(-unannounced.maxReadDelay))
	}
}

// confirmIfDrained needs no announcement for a flow whose bytes are all confirmed.
func (f *Flow) confirmIfDrained() {
	if f.send.buffer.GetStart() == f.send.buffer.GetKnownEnd() {
		f.confirmAnnouncement(machine.Never)
	}
}

// appendAnnouncement follows each flow state.
func (f *Flow) appendAnnouncement(packet []byte) []byte {
	if f.send.unannounced.since == 0 {
		return packet
	}
	return wire.Announcement{Flow: f.id, End: f.send.buffer.GetKnownEnd(), Since: wire.ConvertToTicks(f.send.unannounced.since)}.Append(packet)
}

// HandleAnnouncement starts the wait for bytes that have been pending at the gateway from the local time since.
func (t *Table) HandleAnnouncement(now machine.Time, announcement wire.Announcement, since machine.Time) {
	flow := t.findLiveFlow(announcement.Flow)
	if flow == nil || announcement.End <= flow.receive.buffer.GetContiguousEnd() {
		return
	}
	receive := &flow.receive
	if receive.announcedOffset <= receive.buffer.GetContiguousEnd() && receive.waitingSince > receive.progressAt {
		// The timer started at the watermark, which another flow may have held back.
		receive.waitingSince = 0
	}
	receive.announcedOffset = max(receive.announcedOffset, announcement.End)
	flow.startWaiting(since)
}

// recordMessageStart is called when the flow has bytes that the peer does not expect.
func (f *Flow) recordMessageStart(now machine.Time) {
	if f.table.traits.announcesMessages {
		unannounced, eventTime := &f.send.unannounced, f.table.session.RecordEvent(now)
		*unannounced = unannouncedBytes{cmp.Or(unannounced.since, eventTime), now, max(unannounced.maxReadDelay, now.Sub(eventTime))}
	}
}

// FindOldestWait returns the least GetUnannouncedSince of the flows, except those for which isAnnounced holds. isAnnounced may be nil.
func (t *Table) FindOldestWait(now machine.Time, isAnnounced func(*Flow) bool) machine.Time {
	oldest := now
	for _, flow := range t.flows {
		if since := flow.GetUnannouncedSince(now); since < oldest && (isAnnounced == nil || !isAnnounced(flow)) {
			oldest = since
		}
	}
	return oldest
}

// getAnnouncementTime returns from when the flow repeats its state, because the peer has not confirmed a message or its end.
func (f *Flow) getAnnouncementTime() machine.Time {
	return f.GetUnannouncedSince(machine.Never).Add(ProgressInterval)
}

// announceWait repeats the flow's state if that is due. A late announcement breaks all idle flows,
// so it gets copies once two round trips of rtt would take its wait to half of StallTimeout.
func (f *Flow) announceWait(now machine.Time, rtt time.Duration) {
	if now >= f.getAnnouncementTime() {
		f.repeatState(now)
		f.isAnnouncementOverdue = now.Sub(f.GetUnannouncedSince(now))+2*rtt > StallTimeout/2
	}
}
