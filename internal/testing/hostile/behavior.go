package hostile

import (
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	minReplayDelay          = time.Second
	maxReplayDelay          = 20 * time.Second
	minThrottleQueuePackets = 3
)

// interception is a forwarded datagram of a known attachment.
type interception struct {
	attachment
	route       wire.Route
	destination netip.AddrPort
	datagram    []byte
}

func (i interception) isToUser() bool {
	return i.destination == i.address || i.destination == i.previousAddress
}

// behavior replaces the forwarding of one datagram. It must not retain the datagram.
type behavior func(w *Wrapper, intercepted interception)

// behaviors maps each value of a scenario's behavior key to its implementation.
var behaviors = map[string]behavior{
	"drop":        dropDatagram,
	"throttle":    throttleDatagram,
	"corrupt":     corruptDatagram,
	"replay":      replayDatagram,
	"close":       closeAttachment,
	"drop_bursts": dropBurst,
	"delay":       holdDatagram,
}

func dropDatagram(w *Wrapper, intercepted interception) {
	if w.config.OnDrop != nil {
		w.config.OnDrop(w.now, Drop{
			User: intercepted.pair.user, Gateway: intercepted.gateway,
			Datagram: intercepted.datagram, IsToUser: intercepted.isToUser(), attachSize: w.attachSize,
		})
	}
}

func throttleDatagram(w *Wrapper, intercepted interception) {
	rate, throttled := w.config.ThrottleRate, intercepted.pair
	if rate <= 0 {
		w.Host.Send(intercepted.destination, intercepted.datagram)
		return
	}
	departureTime := max(w.now, throttled.throttleTime).Add(rate.GetDuration(len(intercepted.datagram) + wire.IPOverhead))
	minQueueDuration := rate.GetDuration(minThrottleQueuePackets * (wire.MaxDatagramSize + wire.IPOverhead))
	if departureTime.Sub(w.now) > max(w.config.ThrottleQueueDuration, minQueueDuration) {
		dropDatagram(w, intercepted)
		return
	}
	throttled.throttleTime = departureTime
	w.delayDatagram(departureTime, intercepted.destination, intercepted.datagram)
}

func corruptDatagram(w *Wrapper, intercepted interception) {
	bitIndex := w.random.IntN(8 * len(intercepted.datagram))
	intercepted.datagram[bitIndex/8] ^= 1 << (bitIndex % 8)
	w.Host.Send(intercepted.destination, intercepted.datagram)
}

func replayDatagram(w *Wrapper, intercepted interception) {
	delay := minReplayDelay + time.Duration(w.random.Int64N(int64(maxReplayDelay-minReplayDelay)))
	w.delayDatagram(w.now.Add(delay), intercepted.destination, intercepted.datagram)
	w.Host.Send(intercepted.destination, intercepted.datagram)
}

// closeAttachment forwards the datagram, then tells both the user and the relay that the attachment has ended.
func closeAttachment(w *Wrapper, intercepted interception) {
	w.Host.Send(intercepted.destination, intercepted.datagram)
	delete(w.attachments, intercepted.route.Attachment)
	detached := wire.Signal{Type: wire.TypeDetached, Token: intercepted.token, Cause: wire.DetachLeaving}
	w.Host.Send(intercepted.address, detached.Append(w.GetSendBuffer()))
	detach := wire.Signal{Type: wire.TypeDetach, Token: intercepted.token}
	w.delayDatagram(w.now, intercepted.address, detach.Append(w.GetSendBuffer())).isInbound = true
}

// delayedDatagram waits to be sent to peer or, if isInbound, to be given to the relay as from peer.
type delayedDatagram struct {
	timer     machine.Timer[*delayedDatagram]
	peer      netip.AddrPort
	payload   []byte
	isInbound bool
}

func (w *Wrapper) delayDatagram(releaseTime machine.Time, peer netip.AddrPort, datagram []byte) *delayedDatagram {
	var delayed *delayedDatagram
	if freeCount := len(w.freeDelayed); freeCount > 0 {
		delayed, w.freeDelayed = w.freeDelayed[freeCount-1], w.freeDelayed[:freeCount-1]
	} else {
		delayed = &delayedDatagram{payload: make([]byte, 0, wire.MaxDatagramSize)}
		delayed.timer.Owner = delayed
	}
	delayed.peer, delayed.payload, delayed.isInbound = peer, append(delayed.payload[:0], datagram...), false
	w.delayed.Schedule(&delayed.timer, releaseTime)
	return delayed
}

func (w *Wrapper) releaseDelayed() {
	for due, found := w.delayed.PopExpired(w.now); found; due, found = w.delayed.PopExpired(w.now) {
		if due.isInbound {
			w.relay.HandleDatagram(w.now, due.peer, due.payload)
		} else {
			w.Host.Send(due.peer, due.payload)
		}
		w.freeDelayed = append(w.freeDelayed, due)
	}
}
