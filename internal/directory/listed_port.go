package directory

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
)

const portCheckInterval = 250 * time.Millisecond

// portRequest asks followListedPort to bind the replica's port in manifest. result has room for the answer.
type portRequest struct {
	manifest *identity.Manifest
	result   chan error
}

// GetPortError returns the reason for which the replica does not listen on its listed port, or nil.
func (s *Server) GetPortError() error {
	if err := s.portError.Load(); err != nil {
		return *err
	}
	return nil
}

// bindRequestedPort binds the replica's port in the uploaded manifest, which must not be older than its own. It stores nothing.
func (s *Server) bindRequestedPort(ctx context.Context, request *apiRequest) error {
	body, err := s.readUpload(request, identity.MaxPublicManifestSize)
	if err != nil {
		return err
	}
	candidate := identity.NewStaticManifestStore(s.config.Store.Get())
	if err := candidate.Update(identity.StripPolicy(body)); err != nil {
		return err
	} else if !s.config.FollowsListedPort {
		return errors.New("--listen fixes the directory's port: change it, and restart the directory")
	}
	result := make(chan error, 1)
	select {
	case s.portRequests <- portRequest{candidate.Get(), result}:
		return <-result
	case <-ctx.Done():
		return ctx.Err()
	}
}

// followListedPort serves each port that the manifest or a portRequest lists for the replica, on goroutines of group, until ctx ends.
// Earlier ports stay open, because invitations and outdated manifests name them.
func (s *Server) followListedPort(ctx context.Context, group *sync.WaitGroup) {
	isBound := map[uint16]bool{s.GetAddress().Port(): true}
	bindListedPort := func(manifest *identity.Manifest) (err error) {
		var listener net.Listener
		port := s.GetAddress().Port()
		if index := manifest.FindDirectoryIndex(s.publicKey); index >= 0 {
			port = manifest.Directories[index].Addresses[0].Port()
		}
		if !isBound[port] {
			s.udpLoop.Call(func(machine.Time) { listener, err = s.bindPorts(netip.AddrPortFrom(s.config.Address.Addr(), port)) })
		}
		if listener != nil {
			isBound[port] = true
			context.AfterFunc(ctx, func() { _ = listener.Close() }) // Closing a listener loses nothing.
			group.Go(func() { s.acceptConnections(ctx, listener, group) })
		}
		return err
	}
	for ticks := time.Tick(portCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case request := <-s.portRequests:
			request.result <- bindListedPort(request.manifest)
		case <-ticks:
			s.portError.Store(new(bindListedPort(s.config.Store.Get())))
		}
	}
}
