package link

import "net/netip"

// PortPool is a FIFO of UDP ports, so a released port is reused as late as possible.
type PortPool struct {
	freePorts []uint16
}

// NewPortPool takes ownership of ports.
func NewPortPool(ports []uint16) *PortPool { return &PortPool{ports} }

// bindPort binds the first free port that no other socket uses. It returns nil if there is none.
func (p *PortPool) bindPort(network Network, address netip.Addr) Endpoint {
	for range len(p.freePorts) {
		port := p.freePorts[0]
		p.freePorts = p.freePorts[1:]
		if endpoint, err := network.ListenUDP(netip.AddrPortFrom(address, port)); err == nil {
			return endpoint
		}
		p.releasePort(port)
	}
	return nil
}

func (p *PortPool) releasePort(port uint16) { p.freePorts = append(p.freePorts, port) }
