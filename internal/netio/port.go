package netio

import (
	"net/netip"

	"lirra.example/lirra/internal/machine"
)

// portReceiver passes the datagrams of an additional port to its owner's machine.
type portReceiver struct {
	owner   *Endpoint
	receive func(now machine.Time, source netip.AddrPort, datagram []byte)
}

func (r portReceiver) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	r.receive(now, source, datagram)
	r.owner.Wake()
}

func (portReceiver) Advance(machine.Time) machine.Time { return machine.Never }

// OpenPort implements machine.PortOpener, at e's IP address and with its ListenConfig.
func (e *Endpoint) OpenPort(receive func(now machine.Time, source netip.AddrPort, datagram []byte)) (machine.Port, error) {
	opened, err := e.loop.ListenUDP(netip.AddrPortFrom(e.localAddress.Addr(), 0), e.config)
	if err != nil {
		return nil, err
	}
	opened.Start(portReceiver{e, receive})
	return opened, nil
}
