package transport

import (
	"cmp"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

// SharedRelay connects one path to a gateway's measurements of the relay, which all sessions share.
type SharedRelay interface {
	// GetPacer returns the model of the relay's uplink.
	GetPacer() *congestion.Pacer
	// Charge accounts for byteCount bytes on that uplink, and returns their predicted queueing delay.
	Charge(now machine.Time, byteCount int) time.Duration
	PrefetchForCharge(now machine.Time)
	GetQueueLimit() time.Duration
	GetProvenPacketCount() int
	HasConfirmedData() bool
	GetRateHint(now machine.Time) wire.Rate

	IsSilent(now machine.Time) bool
	IsAdmitted(now machine.Time) bool
	// IsCrowded reports whether the relay is at its limit on active users, among which this one may be.
	IsCrowded() bool
	// HasReserve reports whether the relay admits an initial response even if IsAdmitted is false.
	HasReserve() bool
	IsFast() bool
	NeedsShortQueue() bool
	GetCloseReason(now machine.Time) wire.PathCloseReason

	MarkActive(now machine.Time)
	// RecordOutcome counts a data packet that waited for backlog at the relay's pacer.
	RecordOutcome(isConfirmed bool, backlog time.Duration)
	// RecordExcessDelay stores the queueing delay that no pacer predicted.
	RecordExcessDelay(delay time.Duration)
	ReportOutcomes(now machine.Time)
	ReportConfirmation(sendTime machine.Time)
	ReportTimeout(now, sendTime machine.Time)
	RecordUpload(missingCount int) bool
	GetUploadLoss() (loss float32, isMeasured bool)
	ReportUploads(now machine.Time, baselineLoss float32)

	// Detach is called once, when the path closes.
	Detach()
}

// unpooledState is the part of a path that a gateway with pooled state does not need.
type unpooledState struct {
	// pacer and queueLimit follow the rate hints, if any arrive.
	pacer                    congestion.Pacer
	queueLimit               time.Duration
	sentBytes, receivedBytes uint64
	// delivery measures confirmations, and reception the arriving bytes.
	delivery, reception congestion.DeliveryMeter
	// retiringUntil is the time up to which the gateway may still act on RequestRetirement.
	retiringUntil machine.Time
	// refreshedAt is the time of the last refresh.
	refreshedAt machine.Time
	// budget is set at a sender only.
	budget *RelayBudget
}

func (p *Path) isPooled() bool { return p.shared != nil }

// HasConfirmedData reports whether the sender has confirmed a data packet on a gateway's path.
// Without pooled state no count exists, and every path qualifies.
func (p *Path) HasConfirmedData() bool { return !p.isPooled() || p.shared.HasConfirmedData() }

// setSharedRelay selects the pooled state of the relay, or unpooled state if shared is nil.
func (p *Path) setSharedRelay(shared SharedRelay) {
	if p.shared = shared; p.isPooled() {
		p.pacer = shared.GetPacer()
	} else {
		p.unpooled = &unpooledState{}
		p.pacer = &p.unpooled.pacer
	}
}

func (p *Path) getPacer() *congestion.Pacer { return p.pacer }

func (p *Path) getQueueLimit() time.Duration {
	if p.isPooled() {
		return p.shared.GetQueueLimit()
	}
	return cmp.Or(p.unpooled.queueLimit, unknownQueueLimit)
}

// chargeRelay accounts for a datagram on the relay's uplink and returns its predicted queueing delay.
func (p *Path) chargeRelay(now machine.Time, byteCount int) time.Duration {
	if p.isPooled() {
		return p.shared.Charge(now, byteCount)
	}
	return p.unpooled.pacer.Charge(now, byteCount)
}

// recordUpload pools the gap in packet numbers before a data packet of size bytes on a pooled path.
func (s *Session) recordUpload(now machine.Time, path *Path, number wire.PacketNumber, size int) {
	highest := path.received.ranges[0].Last
	if size < wire.MaxDatagramSize/2 || number <= highest || !path.shared.RecordUpload(int(number-highest-1)) {
		return
	}
	var lossSum, pathCount float32
	for _, other := range s.paths {
		if other == path || !other.isPooled() {
			continue
		}
		if loss, isMeasured := other.shared.GetUploadLoss(); isMeasured {
			lossSum += loss
			pathCount++
		}
	}
	baselineLoss := float32(1) // Without other paths, any loss may be that of the user's uplink.
	if pathCount > 0 {
		baselineLoss = lossSum / pathCount
	}
	path.shared.ReportUploads(now, baselineLoss)
}

// updateRateHint reports whether the user's share of the relay has changed enough to tell the sender.
func (s *Session) updateRateHint(now machine.Time, path *Path) bool {
	if !path.isPooled() || now.Sub(path.hintedAt) < rateHintInterval {
		return false
	}
	path.hintedAt = now
	share, isCrowded := path.shared.GetRateHint(now), path.shared.IsFast() && !path.shared.IsAdmitted(now)
	switch isContended := s.GetDataExpectedTime() != 0 && path.getPacer().GetBacklog(now) > bulkQueueDelay; {
	case s.isProtected(now, path):
		share = congestion.MinRate / 4
	case isContended && s.Resources.IsCapacityScarce:
		share /= 4 // An upload has the rank of a transfer, but does not wait for the relay's pacer.
	case isContended && s.scheduler.backloggedSince != 0:
		share /= 2 // Both directions want the user's share, and only the download waits for the relay's pacer.
	}
	if path.state == pathActive && isCrowded == path.isCrowded && share > path.hintedRate.Scale(0.95) && share < path.hintedRate.Scale(1.05) {
		return false
	}
	path.hintedRate, path.isCrowded = share, isCrowded
	return true
}

// recordOutcome adds the outcome of a data packet to the relay's pooled loss.
func (p *Path) recordOutcome(packet *sentPacket, isConfirmed bool) {
	if p.isPooled() {
		p.shared.RecordOutcome(isConfirmed, packet.relayBacklog)
	}
}
