package link

import (
	"net/netip"
	"slices"
	"syscall"

	"lirra.example/lirra/internal/machine"
)

// localPort is one UDP socket of a host, with its own mappings. It implements machine.Port.
type localPort struct {
	host *Host
	ipv4 nat
	// ipv6 is nil unless the host is dual-stack.
	ipv6 *nat
	// receive is nil for the host's first port, whose datagrams go to its machine.
	receive  func(now machine.Time, source netip.AddrPort, datagram []byte)
	isClosed bool
}

func (p *localPort) initialize(host *Host) {
	p.host = host
	if p.ipv4 = newNAT(p); host.config.IsDualStack {
		p.ipv6 = newFirewall(p)
	}
}

// OpenPort implements machine.PortOpener. The port shares the host's link.
func (h *Host) OpenPort(receive func(now machine.Time, source netip.AddrPort, datagram []byte)) (machine.Port, error) {
	if e := h.emulator; e.SocketLimit > 0 && e.extraPortCount >= e.SocketLimit*3/4 {
		h.refusedPorts++
		return nil, syscall.EMFILE
	}
	h.emulator.extraPortCount++
	opened := &localPort{receive: receive}
	opened.initialize(h)
	h.ports = append(h.ports, opened)
	return opened, nil
}

// Send drops a datagram to an address family that the host lacks.
func (p *localPort) Send(destination netip.AddrPort, datagram []byte) {
	h, peer := p.host, makePeerKey(destination)
	if peer == 0 || peer.isIPv6() && p.ipv6 == nil {
		return
	}
	now := h.runTime
	if now == 0 {
		now = h.emulator.network.Now()
	}
	h.enqueue(now, &h.uplink, route{p, peer}, datagram)
}

// Close also ends the port's mappings, and drops its packets that are on the link.
func (p *localPort) Close() {
	if p.isClosed {
		return
	}
	p.isClosed = true
	p.host.emulator.extraPortCount--
	p.removeExpired(machine.Never)
	p.host.ports = slices.DeleteFunc(p.host.ports, func(other *localPort) bool { return other == p })
}

func (p *localPort) transmit(now machine.Time, peer peerKey, datagram []byte) {
	switch {
	case p.isClosed:
	case peer.isIPv6():
		p.ipv6.send(now, peer, datagram)
	default:
		p.ipv4.send(now, peer, datagram)
	}
}

func (p *localPort) deliver(now machine.Time, peer peerKey, datagram []byte) {
	switch {
	case p.receive == nil:
		p.host.handler.HandleDatagram(now, peer.getAddress(), datagram)
	case !p.isClosed:
		p.receive(now, peer.getAddress(), datagram)
	}
}

func (p *localPort) removeExpired(limit machine.Time) {
	if p.ipv4.removeExpired(limit); p.ipv6 != nil {
		p.ipv6.removeExpired(limit)
	}
}
