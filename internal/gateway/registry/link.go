package registry

import (
	"math"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

const (
	// linkPeerCount gateways answer the probes, so that the median disregards one that is slow itself.
	linkPeerCount = 3
	// idleLinkProbeInterval applies without a rate, when the probes only measure the base round trips.
	idleLinkProbeInterval = 2 * time.Second
	// A probe is lost linkProbeTimeout after its base round trip. The loss of all counts as lossDelay, as in congestion.Bottleneck.
	linkProbeTimeout, lossDelay = 500 * time.Millisecond, time.Second
	// These are the numbers of probes in the means. A loss of a few percent needs many.
	queueSampleCount, lossSampleCount, baseSampleCount = 4, 32, 8
	// linkProbeSize is that of a data packet, because a full queue or a policer passes small ones.
	linkProbeSize = 1200
)

// linkProbe measures the path to one other gateway, with one Hello at a time.
type linkProbe struct {
	// sentAt is the send time of the Hello with sequence, which is never zero.
	sentAt     machine.Time
	sequence   uint32
	isPending  bool
	wasLimited bool
	// queueDelay is the mean excess over baseRTT, and lossDelay the mean loss as a delay.
	baseRTT, queueDelay, lossDelay time.Duration
}

func (p *linkProbe) recordAnswer(now machine.Time, sequence uint32) {
	if !p.isPending || sequence != p.sequence {
		return
	}
	rtt := now.Sub(p.sentAt)
	if p.baseRTT == 0 || rtt < p.baseRTT {
		p.baseRTT = rtt
	} else if !p.wasLimited {
		p.baseRTT += (rtt - p.baseRTT) / baseSampleCount
	}
	p.isPending, p.queueDelay, p.lossDelay = false, p.queueDelay+(rtt-p.baseRTT-p.queueDelay)/queueSampleCount, p.lossDelay-p.lossDelay/lossSampleCount
}

// MeasureLink returns the delay that the gateway's own link or input adds, as Hellos to other machines show it. A queue in front of
// its relays or users does not count. isLimited means that a rate has recently been in force. Without a peer the result is the largest duration.
func (r *Registry) MeasureLink(now machine.Time, isLimited bool) time.Duration {
	f, delays := &r.fleet, make([]time.Duration, 0, linkPeerCount)
	// Each gateway probes its successors, and so answers equally many.
	ownIndex := slices.Index(f.cells, f.own)
	for offset := 1; offset <= len(f.cells) && len(delays) < linkPeerCount; offset++ {
		if c := f.cells[(ownIndex+offset)%len(f.cells)]; c.Host != f.own.Host && c.isReported(now) && len(c.addresses) > 0 {
			r.sendLinkProbe(now, c, isLimited)
			delays = append(delays, c.link.queueDelay+c.link.lossDelay)
		}
	}
	if len(delays) == 0 {
		return math.MaxInt64
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

func (r *Registry) sendLinkProbe(now machine.Time, c *cellView, isLimited bool) {
	p := &c.link
	switch age := now.Sub(p.sentAt); {
	case p.isPending && age < p.baseRTT+linkProbeTimeout, !isLimited && age < idleLinkProbeInterval:
		return
	case p.isPending:
		p.lossDelay += (lossDelay - p.lossDelay) / lossSampleCount
	}
	p.sentAt, p.sequence, p.isPending, p.wasLimited = now, max(p.sequence+1, 1), true, isLimited
	hello := r.fleet.buildPeerHello(c, p.sequence).Append(r.host.GetSendBuffer())
	if isLimited {
		hello = wire.AppendPadding(hello, linkProbeSize)
	}
	r.host.Send(c.addresses[0], hello)
}

// buildPeerHello returns a Hello whose token names c and sequence, which is zero for probePeers.
func (f *fleetView) buildPeerHello(c *cellView, sequence uint32) relaywire.Packet {
	return relaywire.Packet{Type: relaywire.TypeHello, Token: f.probeSecret ^ relaywire.Token(c.Gateway) ^ relaywire.Token(sequence)<<32, Version: wire.RelayProtocolVersion}
}
