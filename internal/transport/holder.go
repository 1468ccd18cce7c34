package transport

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// This file records a gateway's session for its next process, and restores it there (docs/gateway-restarts.md).

// restartCopyCount paths carry the announcement of a restart, and its first notice.
const restartCopyCount = 2

// Holder is the part of a gateway's session that outlives the process.
type Holder interface {
	// AddPathRecord returns a copy of content that the next process gets, until RemovePathRecord.
	AddPathRecord(content PathRecord) *PathRecord
	RemovePathRecord(record *PathRecord)
	// TakeHeldFlow is that of flows.Session.
	TakeHeldFlow(now machine.Time, flow *flows.Flow, request wire.Resume) flows.HeldFlow
}

// PathRecord is what the next process needs of a path. It is part of the layout of package hold.
// Its unvalidated packets are stored before they leave, so no restart extends a lease.
type PathRecord struct {
	// since, newestAt and size are those of an unresolvedLoss that includes the packets in flight.
	since, newestAt machine.Time
	size            int16
	// rttMicroseconds is zero unless the path is active.
	rttMicroseconds int32
	attachment      wire.AttachmentID
	id              wire.PathID
	relay           wire.RelayID
	address         [16]byte
	port            uint16
	// isClosing is set while the sender has not confirmed the path's end.
	isClosing bool
}

// SessionRecord holds the estimates with which the next process starts. It is part of the layout of package hold.
type SessionRecord struct {
	rtt, baseRTT time.Duration
	bandwidth    wire.Rate
	highestPath  wire.PathID
}

// BuildRecord returns the session's current estimates.
func (s *Session) BuildRecord() SessionRecord {
	return SessionRecord{min(s.rate.commonRTT.latest, s.rate.commonRTT.previous), s.GetBaseRTT(), s.rate.access.GetBandwidth(), s.pathIDs.highest}
}

func (s flowSession) TakeHeldFlow(now machine.Time, flow *flows.Flow, request wire.Resume) flows.HeldFlow {
	if s.Holder == nil {
		return flows.LostFlow
	}
	return s.Holder.TakeHeldFlow(now, flow, request)
}

// holdPath records a new path before its first packet.
func (s *Session) holdPath(path *Path) {
	if s.Holder != nil {
		path.record = s.Holder.AddPathRecord(PathRecord{
			id: path.ID, relay: path.Relay, attachment: path.Attachment, address: path.Address.Addr().As16(), port: path.Address.Port(),
		})
	}
}

// releaseRecord ignores nil.
func (s *Session) releaseRecord(record *PathRecord) {
	if record != nil {
		s.Holder.RemovePathRecord(record)
	}
}

// recordPacket precedes each packet. It does not read the record, which would cost a cache miss.
func (p *Path) recordPacket(now machine.Time, size int16) {
	if p.record != nil && size > p.recordedSize {
		if p.recordedSize == 0 {
			p.record.since = now
		}
		p.record.size, p.recordedSize = size, size
	}
}

// updateRecord follows a confirmation or a change of the state. Any mixture of the old and the new fields is safe.
func (p *Path) updateRecord(now machine.Time) {
	record := p.record
	if record == nil {
		return
	}
	p.recordedSize = int16(max(p.getUnconfirmedSize(), p.lease.loss.size))
	record.since, record.newestAt, record.size = p.getUnvalidatedSince(now), p.lease.loss.newestAt, p.recordedSize
	if record.attachment, record.rttMicroseconds = p.Attachment, 0; p.state == pathActive {
		record.rttMicroseconds = int32(p.rtt.Smoothed.Microseconds())
	}
}

// Restore gives a gateway's new session the state of its previous process. No path has a lease before the sender's next path report.
func (s *Session) Restore(now machine.Time, record SessionRecord, paths []*PathRecord) {
	if s.SetInitialRTT(record.rtt); record.baseRTT > 0 {
		// The first samples may be behind a queue, which would otherwise pass for the route.
		s.rate.commonRTT.base.Update(now, record.baseRTT)
		s.rate.turn.vote.AddRTT(now, record.baseRTT, record.baseRTT, false)
	}
	s.rate.access.Init(cmp.Or(record.bandwidth, s.traits.initialRate))
	s.pathIDs.highest, s.monitor.outageEndedAt, s.peer.needsPathScan = record.highestPath, now, true
	for _, record := range paths {
		path := &Path{
			ID: record.id, Relay: record.relay, Attachment: record.attachment, Address: netip.AddrPortFrom(netip.AddrFrom16(record.address).Unmap(), record.port),
			state: pathRestricted, isListedByPeer: true, probes: probeSchedule{nextAt: machine.Never}, record: record, recordedSize: record.size,
		}
		if record.size > 0 {
			path.lease.loss = unresolvedLoss{since: min(max(record.since, 1), now), newestAt: min(record.newestAt, now), size: int32(record.size)}
		}
		if record.isClosing || len(s.paths) == MaxPathCount {
			s.pathIDs.add(path.ID)
			s.reportClosedPath(now, path, record, wire.PathRetired)
			continue
		}
		path.setSharedRelay(s.Acceptor.AcceptPath(path.Relay))
		if s.insertPath(path); record.rttMicroseconds > 0 {
			path.rtt.Update(time.Duration(record.rttMicroseconds) * time.Microsecond)
		}
	}
}

// poolRestoredPath reports whether the relay of an unpooled path, which the previous process did not pass on, has registered again.
func (s *Session) poolRestoredPath(path *Path) bool {
	if s.Holder != nil {
		if shared := s.Acceptor.AcceptPath(path.Relay); shared != nil {
			path.unpooled = nil
			path.setSharedRelay(shared)
		}
	}
	return path.isPooled()
}

// ListNoticePaths returns the restored paths that are most likely to reach the sender soon.
func (s *Session) ListNoticePaths() []*Path {
	paths := slices.DeleteFunc(slices.Clone(s.paths), func(path *Path) bool { return !path.rtt.Measured })
	slices.SortStableFunc(paths, func(a, b *Path) int { return cmp.Compare(a.rtt.Smoothed, b.rtt.Smoothed) })
	return paths[:min(len(paths), restartCopyCount)]
}
