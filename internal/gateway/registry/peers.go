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
			sendPacket(r.host, address, f.buildPeerHello(c, 0))
		}
	}
}

// handlePeerCookie reports whether cookie answers a Hello of buildPeerHello.
func (r *Registry) handlePeerCookie(now machine.Time, source netip.AddrPort, cookie relaywire.Packet) bool {
	token := cookie.Token ^ r.fleet.probeSecret
	c, sequence := r.fleet.findCell(wire.GatewayID(token)), uint32(token>>32)
	switch {
	case c == nil || !slices.Contains(c.addresses, source):
		return false
	case sequence == 0:
		c.probe = peerProbe{hasAnswered: true}
	default:
		c.link.recordAnswer(now, sequence)
	}
	return true
}
