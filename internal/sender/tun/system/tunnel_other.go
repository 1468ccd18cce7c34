//go:build !linux

package system

import (
	"errors"
	"log/slog"

	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/proxy"
)

var errUnsupported = errors.New("a TUN device is supported only on Linux")

// Tunnel exists only on Linux.
type Tunnel struct{}

// OpenTunnel fails.
func OpenTunnel(*slog.Logger) (*Tunnel, error) { return nil, errUnsupported }

// StartStack fails.
func (*Tunnel) StartStack(*client.Opener, *proxy.Server) error { return errUnsupported }

// GetError fails.
func (*Tunnel) GetError() error { return errUnsupported }

// Close fails.
func (*Tunnel) Close(bool) error { return errUnsupported }

// ProtectSocket fails.
func ProtectSocket(uintptr) error { return errUnsupported }

// ListDirectResolvers returns address.
func ListDirectResolvers(address string) []string { return []string{address} }

// RestoreNetwork fails.
func RestoreNetwork() error { return errUnsupported }

// HoldBlock fails.
func HoldBlock() (release func(), err error) { return nil, errUnsupported }

// RunSupervisor fails.
func RunSupervisor() error { return errUnsupported }
