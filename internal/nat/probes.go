package nat

import (
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
)

// probePortLifetime is far below the interval between two checks of one relay.
const probePortLifetime = time.Second

// ProbeHost sends from a port that keeps changing. Probes from a fixed port would refresh the entry
// that the first one created in a NAT or firewall, and so still pass after it has closed to new peers.
type ProbeHost struct {
	machine.Host
	opener     machine.PortOpener
	readClock  func() machine.Time
	port       machine.Port
	expiryTime machine.Time
}

// NewProbeHost wraps host, whose own port is used only until opener has provided one.
func NewProbeHost(host machine.Host, opener machine.PortOpener, readClock func() machine.Time) *ProbeHost {
	return &ProbeHost{Host: host, opener: opener, readClock: readClock}
}

// Send implements machine.Host.
func (h *ProbeHost) Send(destination netip.AddrPort, datagram []byte) {
	previous := h.port
	if now := h.readClock(); now >= h.expiryTime {
		h.expiryTime = now.Add(probePortLifetime)
		if opened, err := h.opener.OpenPort(func(machine.Time, netip.AddrPort, []byte) {}); err == nil {
			h.port = opened
			defer closePort(&previous) // Close may invalidate the send buffer that holds datagram.
		}
	}
	if h.port != nil {
		h.port.Send(destination, datagram)
	} else {
		h.Host.Send(destination, datagram)
	}
}
