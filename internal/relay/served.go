package relay

import "net/netip"

// servedCacheCapacity bounds the memory that recognizes a returning sender.
const servedCacheCapacity = 2048

// identifySender returns the same value for the attachments of one sender. Each TCP connection has another port.
func (r *Relay) identifySender(a *attachment) uint64 {
	address := a.toSender.destination
	if address.Addr().Zone() != "" {
		address = netip.AddrPortFrom(address.Addr(), 0)
	}
	return r.mac.Compute(address, 0, 0)
}

// recordServedSender counts the sender of an attachment that has a verified address and a datagram from the gateway.
func (r *Relay) recordServedSender(a *attachment) {
	if !a.isConfirmed || a.isProvisional() {
		return
	}
	sender := r.identifySender(a)
	if _, isKnown := r.servedSenders.Get(sender); !isKnown {
		r.servedSenders.Put(sender, struct{}{})
		r.counters.ServedSenderCount++
	}
}
