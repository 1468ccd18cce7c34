//go:build !linux || portable

package netio

import (
	"errors"
	"net/netip"

	"lirra.example/lirra/internal/machine"
)

// InheritedTCP exists only on Linux, so its methods are never called.
type InheritedTCP struct{}

// GetCookie returns zero.
func (*InheritedTCP) GetCookie() uint64 { return 0 }

// Close does nothing.
func (*InheritedTCP) Close() {}

// Reset does nothing.
func (*InheritedTCP) Reset() {}

// GetDestination returns the zero value.
func (*InheritedTCP) GetDestination() netip.AddrPort { return netip.AddrPort{} }

// Inspect always fails.
func (*InheritedTCP) Inspect(uint64) (machine.SocketState, error) {
	return machine.SocketState{}, errors.ErrUnsupported
}

// AdoptInheritedTCP always fails.
func (*Loop) AdoptInheritedTCP(*InheritedTCP, machine.SocketState) (machine.Socket, error) {
	return nil, errors.ErrUnsupported
}

func (*Loop) continueConnect(*InheritedTCP, machine.SocketState, func(machine.Socket, error)) (abort func(), err error) {
	return nil, errors.ErrUnsupported
}
