package relay

import (
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/wire"
)

const (
	// ipv6Overhead is the size of the IPv6 and UDP headers.
	ipv6Overhead = 48
	// minShapingRate bounds the gateway's shaping rate, so that heartbeats always fit.
	minShapingRate = 64 * wire.Kbit
	// minDrainInterval makes a fast relay send batches instead of waking per packet.
	minDrainInterval = time.Millisecond
)

// getLinkSize returns the size of datagram with its IP and UDP headers.
func getLinkSize(peer netip.AddrPort, datagram []byte) int {
	switch {
	case peer.Addr().Is4():
		return len(datagram) + wire.IPOverhead
	case peer.Addr().Zone() != "":
		return len(datagram) + wire.TCPOverhead // Package fallback gives its peers a zone.
	default:
		return len(datagram) + ipv6Overhead
	}
}

// forwardDatagram reports whether datagram came from one end of an attachment.
func (r *Relay) forwardDatagram(now machine.Time, source netip.AddrPort, datagram []byte) bool {
	route, err := wire.ParseRoute(datagram)
	if err != nil {
		return false
	}
	var output *packetQueue
	switch a := r.attachments.findByID(route.Attachment); {
	case a == nil:
		return false
	case source == a.toGateway.destination:
		if _, maskedSize := mask.GetEncodedSizes(datagram); maskedSize <= a.unverifiedBytes {
			a.unverifiedBytes -= maskedSize
			r.sendUnqueued(now, a.unverified, datagram)
		} else if a.isProvisional() {
			r.attachments.hold(a, datagram)
		}
		if !a.isConfirmed {
			a.isConfirmed = true
			r.recordServedSender(a)
		}
		if a.isProvisional() {
			return true
		}
		a.receivedBytes += uint64(len(datagram))
		output = &a.toSender
	case source == a.toSender.destination:
		a.lastSenderTime = now
		a.receivedBytes += uint64(len(datagram))
		output = &a.toGateway
	default:
		return false
	}
	r.enqueueDatagram(now, output, datagram)
	return true
}

// forwardAttachPacket forwards the packet of an Attach, whose sender may not know the ID of a yet.
func (r *Relay) forwardAttachPacket(now machine.Time, a *attachment, packet string) {
	datagram := []byte(packet)
	if route, err := wire.ParseRoute(datagram); err == nil {
		route.Attachment = a.id
		route.Append(datagram[:0])
		r.enqueueDatagram(now, &a.toGateway, datagram)
	}
}

// enqueueDatagram sends datagram at once if no other waits and the rate allows it.
func (r *Relay) enqueueDatagram(now machine.Time, output *packetQueue, datagram []byte) {
	if len(datagram) >= minDataSize {
		r.activity.lastDataTime = now
	}
	if r.counters.TrafficBytes > r.trafficLimit {
		r.counters.DroppedPackets++
		return
	}
	if r.shaper.isEmpty() && r.shaper.takeTokens(now, getLinkSize(output.destination, datagram)) {
		r.sendForwarded(output.destination, datagram)
	} else {
		r.counters.DroppedPackets += uint64(r.shaper.enqueue(output, datagram))
	}
}

// drainShaper sends the queued packets that the rate allows and returns the time of the next one.
func (r *Relay) drainShaper(now machine.Time) machine.Time {
	for !r.shaper.isEmpty() {
		queue := r.shaper.selectQueue()
		if !r.shaper.takeTokens(now, queue.GetHead().linkSize) {
			return max(r.shaper.getSendTime(queue.GetHead().linkSize), now.Add(minDrainInterval))
		}
		r.sendForwarded(queue.destination, queue.GetHead().getDatagram())
		r.shaper.dequeue(queue)
	}
	return machine.Never
}

func (r *Relay) sendForwarded(destination netip.AddrPort, datagram []byte) {
	r.counters.ForwardedPackets++
	r.counters.ForwardedBytes += uint64(len(datagram))
	r.sendDatagram(destination, datagram)
}

// sendUnqueued sends a control datagram ahead of the queue and charges it to the rate.
func (r *Relay) sendUnqueued(now machine.Time, destination netip.AddrPort, datagram []byte) {
	r.shaper.borrowTokens(now, getLinkSize(destination, datagram))
	r.sendDatagram(destination, datagram)
}

func (r *Relay) sendDatagram(destination netip.AddrPort, datagram []byte) {
	r.counters.SentBytes += uint64(len(datagram) + wire.IPOverhead)
	r.counters.TrafficBytes += uint64(getLinkSize(destination, datagram))
	r.host.Send(destination, datagram)
}

// applyShapingRate limits the relay to the lower of the configured rate and gatewayRate.
func (r *Relay) applyShapingRate(gatewayRate wire.Rate) {
	rate := r.config.Rate
	if bounded := max(gatewayRate, minShapingRate); gatewayRate > 0 && (rate == 0 || bounded < rate) {
		rate = bounded
	}
	r.shaper.setRate(rate)
	r.admission.setLimits(rate, r.attachments.limit)
}
