package link

import (
	"math/rand/v2"
	"net/netip"
)

// maxBindAttempts bounds the search for a port that no other socket uses.
const maxBindAttempts = 200

// PortRange is the Count ports First, First + Stride and so on. The zero value is all unprivileged ports.
type PortRange struct{ First, Count, Stride int }

var unprivilegedPorts = PortRange{First: 1024, Count: 1<<16 - 1024, Stride: 1}

// bindRandomPort binds a port that is uniform among the free ones.
func (r PortRange) bindRandomPort(network Network, address netip.Addr, source rand.Source) (endpoint Endpoint, err error) {
	if r.Count == 0 {
		r = unprivilegedPorts
	}
	for range maxBindAttempts {
		port := r.First + int(source.Uint64()%uint64(r.Count))*r.Stride
		if endpoint, err = network.ListenUDP(netip.AddrPortFrom(address, uint16(port))); err == nil {
			break
		}
	}
	return endpoint, err
}

// PortPool is a FIFO of UDP ports, so a released port is reused as late as possible.
type PortPool struct {
	freePorts []uint16
}

// NewPortPool takes ownership of ports.
func NewPortPool(ports []uint16) *PortPool { return &PortPool{ports} }

// bindPort binds the first free port that no other socket uses and that is congruent to those of pattern. It returns nil if there is none.
func (p *PortPool) bindPort(network Network, address netip.Addr, pattern PortRange) Endpoint {
	for range len(p.freePorts) {
		port := p.freePorts[0]
		p.freePorts = p.freePorts[1:]
		if (int(port)-pattern.First)%max(pattern.Stride, 1) == 0 {
			if endpoint, err := network.ListenUDP(netip.AddrPortFrom(address, port)); err == nil {
				return endpoint
			}
		}
		p.releasePort(port)
	}
	return nil
}

func (p *PortPool) releasePort(port uint16) { p.freePorts = append(p.freePorts, port) }
