package registry

import (
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

const (
	// peerProbesPerTick keeps the Hellos of gateways that share a prefix within groupHellosPerSecond.
	peerProbesPerTick = 40
	// peerProbeTimeout is the time after an unanswered Hello from which a gateway is presumed dead.
	peerProbeTimeout = 1200 * time.Millisecond
)

// peerProbe is the result of the Hellos to one other gateway.
type peerProbe struct {
	// unansweredSince is the time of the first Hello since the last answer, or zero.
	unansweredSince machine.Time
	hasAnswered     bool
}

func (p *peerProbe) hasTimedOut(now machine.Time) bool {
	return p.unansweredSince != 0 && now.Sub(p.unansweredSince) >= peerProbeTimeout
}

// probePeers finds the dead gateways while no directory does. A relay could only try them in turn, and its reports cannot be trusted.
func (r *Registry) probePeers(now machine.Time) {
	f := &r.fleet
	for range min(len(f.cells), peerProbesPerTick) {
		f.probeIndex = (f.probeIndex + 1) % len(f.cells)
		c := f.cells[f.probeIndex]
		if c == f.own || c.isReported(now) || f.isComplete(now) {
			c.probe = peerProbe{}
			continue
		}
		if c.probe.unansweredSince == 0 {
			c.probe.unansweredSince = now
		}
		for _, address := range c.addresses {
			sendPacket(r.host, address, relaywire.Packet{Type: relaywire.TypeHello, Token: f.probeSecret ^ relaywire.Token(c.Gateway), Version: wire.RelayProtocolVersion})
		}
	}
}

// handlePeerCookie reports whether cookie answers a Hello of probePeers.
func (r *Registry) handlePeerCookie(source netip.AddrPort, cookie relaywire.Packet) bool {
	id := cookie.Token ^ r.fleet.probeSecret
	c := r.fleet.findCell(wire.GatewayID(id))
	if c == nil || relaywire.Token(c.Gateway) != id || !slices.Contains(c.addresses, source) {
		return false
	}
	c.probe = peerProbe{hasAnswered: true}
	return true
}
