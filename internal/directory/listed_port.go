package directory

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"lirra.example/lirra/internal/machine"
)

const portCheckInterval = 250 * time.Millisecond

// GetPortError returns the reason for which the replica does not listen on its listed port, or nil.
func (s *Server) GetPortError() error {
	if err := s.portError.Load(); err != nil {
		return *err
	}
	return nil
}

// followListedPort serves each port that the manifest lists for the replica, on goroutines of group, until ctx ends.
// Earlier ports stay open, because invitations and outdated manifests name them.
func (s *Server) followListedPort(ctx context.Context, group *sync.WaitGroup) {
	isBound := map[uint16]bool{s.GetAddress().Port(): true}
	for ticks := time.Tick(portCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		var listener net.Listener
		var err error
		manifest, port := s.config.Store.Get(), s.GetAddress().Port()
		if index := manifest.FindDirectoryIndex(s.publicKey); index >= 0 {
			port = manifest.Directories[index].Addresses[0].Port()
		}
		if !isBound[port] {
			s.udpLoop.Call(func(machine.Time) { listener, err = s.bindPorts(netip.AddrPortFrom(s.config.Address.Addr(), port)) })
		}
		if s.portError.Store(&err); listener != nil {
			isBound[port] = true
			context.AfterFunc(ctx, func() { _ = listener.Close() }) // Closing a listener loses nothing.
			group.Go(func() { s.acceptConnections(ctx, listener, group) })
		}
	}
}
