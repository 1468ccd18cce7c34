package relay

import (
	"net/netip"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/wire"
)

// keepalives keeps the mappings toward idle senders behind a NAT or firewall that expires them early.
type keepalives struct {
	tests [wire.IPVersionCount]nat.LifetimeTest
	// testedIPs are the public addresses to which the tests' results apply.
	testedIPs [wire.IPVersionCount]netip.Addr
	sendTime  machine.Time
}

// meteredHost charges the datagrams that package nat sends to the relay's rate and counters.
type meteredHost struct {
	machine.Host
	relay *Relay
	now   machine.Time
}

func (h *meteredHost) Send(destination netip.AddrPort, datagram []byte) {
	h.relay.sendUnqueued(h.now, destination, datagram)
}

// sendKeepalives needs no timer of its own, because heartbeats are far more frequent.
func (r *Relay) sendKeepalives(now machine.Time) {
	k := &r.keepalives
	if now < k.sendTime {
		return
	}
	k.sendTime = now.Add(nat.KeepaliveInterval - quietHeartbeatInterval)
	host := &meteredHost{r.host, r, now}
	for family := range wire.IPVersionCount {
		c, test := &r.link.classifications[family], &k.tests[family]
		if !c.isFiltered() {
			continue
		}
		if ip := c.listed.Address.Addr(); ip != k.testedIPs[family] {
			k.testedIPs[family], *test = ip, nat.LifetimeTest{}
		}
		if test.Advance(now, host, r.random, r.config.Manifest, family); !test.NeedsKeepalives(now) {
			continue
		}
		for a := range r.attachments.iterate() {
			if sender := a.toSender.destination; wire.GetIPVersion(sender) == family {
				nat.SendKeepalive(host, sender)
			}
		}
	}
}

// handleAddressResponse reports whether response answers a mapping test or a lifetime test.
func (r *Relay) handleAddressResponse(now machine.Time, response wire.Signal) bool {
	if _, isValid := r.directoryTokens.GetAge(now, uint64(response.Token)); isValid {
		r.handleSecondAddress(now, response.ObservedAddress)
		return true
	}
	return r.keepalives.tests[wire.GetIPVersion(response.ObservedAddress)].HandleResponse(now, response.Token)
}
