package relay

import (
	"bytes"
	"iter"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// idleTimeout ends an attachment whose sender is silent.
	idleTimeout = 90 * time.Second
	// unconfirmedTimeout applies instead while the gateway has never sent on it.
	unconfirmedTimeout = 10 * time.Second
	sweepInterval      = time.Second
	minSlotCount       = 8
	// maxProvisionalCount bounds the attachments without a verified address. Further senders need a second round trip.
	maxProvisionalCount = 256
	// A provisional attachment holds up to maxHeldCount datagrams, and all together maxTotalHeldCount.
	maxHeldCount, maxTotalHeldCount = 16, 256
)

// attachment connects one sender to the gateway. The queues hold both addresses.
// That of the sender is zero while the attachment is provisional, which means that no cookie has returned.
type attachment struct {
	toSender, toGateway packetQueue
	lastSenderTime      machine.Time
	receivedBytes       uint64
	id                  wire.AttachmentID
	// isConfirmed means that the gateway has sent on the attachment.
	isConfirmed bool
	token       wire.AttachToken
	// closeTime is set once the sender has been told that the relay leaves.
	closeTime machine.Time
	// unverified is the source of the last forwarded Attach without a valid cookie. It gets copies of
	// the gateway's datagrams up to unverifiedBytes, which is what remains of the size of that request.
	unverified      netip.AddrPort
	unverifiedBytes int
	// held are the gateway's other datagrams while the attachment is provisional. Without
	// them, the loss of one cookie would lose a path's first window, and could get the relay evicted.
	held [][]byte
}

func (a *attachment) isProvisional() bool { return !a.toSender.destination.IsValid() }

func (a *attachment) isClosing() bool { return a.closeTime != 0 }

func (a *attachment) getExpiryTime() machine.Time {
	switch {
	case a.isClosing():
		return a.closeTime
	case a.isConfirmed && !a.isProvisional():
		return a.lastSenderTime.Add(idleTimeout)
	default:
		return a.lastSenderTime.Add(unconfirmedTimeout)
	}
}

// attachmentTable indexes attachments by the low bits of their IDs. IDs increase,
// so one is reused only after the 16-bit counter wraps, while the array stays small.
type attachmentTable struct {
	limit int
	// slots has a power-of-two length and is at most half full.
	slots     []*attachment
	nextID    wire.AttachmentID
	byToken   map[wire.AttachToken]*attachment
	countByIP map[netip.Addr]int
	// dominantIPCount is the number of IP addresses above getFairIPShare.
	dominantIPCount, provisionalCount, heldCount int
	sweepTime                                    machine.Time
}

func newAttachmentTable(limit int, firstID wire.AttachmentID) attachmentTable {
	return attachmentTable{limit: limit, nextID: firstID, sweepTime: machine.Never}
}

// getCount omits the provisional attachments.
func (t *attachmentTable) getCount() int { return len(t.byToken) - t.provisionalCount }

// getFairIPShare returns the number of attachments that one IP address keeps
// when the table is full and other addresses ask for room.
func (t *attachmentTable) getFairIPShare() int { return max(maxEndpointAttachmentCount, t.limit/8) }

// isFull reports whether a sender from a new IP address would be refused.
func (t *attachmentTable) isFull() bool { return t.getCount() >= t.limit && t.dominantIPCount == 0 }

func (t *attachmentTable) getSlot(id wire.AttachmentID) **attachment {
	return &t.slots[int(id)&(len(t.slots)-1)]
}

func (t *attachmentTable) findByID(id wire.AttachmentID) *attachment {
	if len(t.slots) > 0 {
		if found := *t.getSlot(id); found != nil && found.id == id {
			return found
		}
	}
	return nil
}

// iterate yields the attachments in slot order. The caller may remove them.
func (t *attachmentTable) iterate() iter.Seq[*attachment] {
	slots := t.slots
	return func(yield func(*attachment) bool) {
		for _, a := range slots {
			if a != nil && !yield(a) {
				return
			}
		}
	}
}

// add returns a provisional attachment.
func (t *attachmentTable) add(now machine.Time, token wire.AttachToken, gateway netip.AddrPort) *attachment {
	if t.byToken == nil {
		t.byToken, t.countByIP = map[wire.AttachToken]*attachment{}, map[netip.Addr]int{}
	}
	if 2*len(t.byToken) >= len(t.slots) {
		existing := t.iterate()
		t.slots = make([]*attachment, max(minSlotCount, 2*len(t.slots)))
		for a := range existing {
			*t.getSlot(a.id) = a
		}
	}
	for *t.getSlot(t.nextID) != nil {
		t.nextID++
	}
	added := &attachment{id: t.nextID, token: token, lastSenderTime: now}
	added.toGateway.destination = gateway
	t.nextID++
	*t.getSlot(added.id), t.byToken[token] = added, added
	t.provisionalCount++
	t.sweepTime = min(t.sweepTime, added.getExpiryTime())
	return added
}

func (t *attachmentTable) move(a *attachment, sender netip.AddrPort) {
	t.adjustIPCount(a.toSender.destination.Addr(), -1)
	t.adjustIPCount(sender.Addr(), 1)
	a.toSender.destination, a.unverifiedBytes = sender, 0
}

// hold keeps a copy of datagram for the provisional attachment a, if there is room.
func (t *attachmentTable) hold(a *attachment, datagram []byte) {
	if len(a.held) < maxHeldCount && t.heldCount < maxTotalHeldCount {
		a.held = append(a.held, bytes.Clone(datagram))
		t.heldCount++
	}
}

func (t *attachmentTable) takeHeld(a *attachment) [][]byte {
	held := a.held
	a.held, t.heldCount = nil, t.heldCount-len(held)
	return held
}

// remove frees a's slot. The shaper still sends the packets that a has queued.
func (t *attachmentTable) remove(a *attachment) {
	*t.getSlot(a.id) = nil
	t.takeHeld(a)
	delete(t.byToken, a.token)
	t.adjustIPCount(a.toSender.destination.Addr(), -1)
}

func (t *attachmentTable) adjustIPCount(ip netip.Addr, delta int) {
	if !ip.IsValid() {
		t.provisionalCount += delta
		return
	}
	before := t.countByIP[ip]
	if share := t.getFairIPShare(); (before > share) != (before+delta > share) {
		t.dominantIPCount += delta
	}
	if t.countByIP[ip] = before + delta; before+delta == 0 {
		delete(t.countByIP, ip)
	}
}

func (t *attachmentTable) removeExpired(now machine.Time) {
	earliest := machine.Never
	for a := range t.iterate() {
		if expiryTime := a.getExpiryTime(); expiryTime <= now {
			t.remove(a)
		} else {
			earliest = min(earliest, expiryTime)
		}
	}
	if t.sweepTime = max(earliest, now.Add(sweepInterval)); len(t.byToken) == 0 {
		*t = newAttachmentTable(t.limit, t.nextID)
	}
}

// findFirstToExpire returns the matching attachment with the earliest expiry
// time, and the number of matches.
func (t *attachmentTable) findFirstToExpire(matches func(sender netip.AddrPort) bool) (first *attachment, matchCount int) {
	for a := range t.iterate() {
		if !matches(a.toSender.destination) {
			continue
		}
		if matchCount++; first == nil || a.getExpiryTime() < first.getExpiryTime() {
			first = a
		}
	}
	return first, matchCount
}
