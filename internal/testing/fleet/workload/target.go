package workload

import (
	"fmt"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/wire"
)

const (
	// tlsHostFormat takes the destination's index and the origin's port.
	tlsHostFormat = "d%d.p%d.origin.test"
	tlsPort       = 443
)

// destination is a scenario's destination with its index.
type destination struct {
	scenario.Destination
	index int
}

// getTarget returns a host name on a TLS port for a flow with a TLS handshake, and else the origin's address.
func (f *flow) getTarget() wire.Target {
	target := f.user.generator.target
	if f.class.TLSHandshake {
		target.Host, target.Port = fmt.Sprintf(tlsHostFormat, f.destination.index, target.Port), tlsPort
	}
	return target
}

// GetOriginPort returns the port of the origin that serves a flow's target.
func GetOriginPort(target wire.Target) uint16 {
	var index int
	var port uint16
	if _, err := fmt.Sscanf(target.Host, tlsHostFormat, &index, &port); err != nil {
		return target.Port
	}
	return port
}

// SplitDialer opens the flows with a TLS handshake through TLS, and the others through Plain.
type SplitDialer struct{ Plain, TLS Dialer }

// Open implements Dialer.
func (d SplitDialer) Open(now machine.Time, target wire.Target, application *Socket) Connection {
	if application.flow.class.TLSHandshake {
		return d.TLS.Open(now, target, application)
	}
	return d.Plain.Open(now, target, application)
}
