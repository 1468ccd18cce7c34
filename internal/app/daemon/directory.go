package daemon

import (
	"context"
	"fmt"
	"net/http"

	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/directory/dashboard"
	"lirra.example/lirra/internal/identity"
)

// DirectoryConfig holds the parameters of a directory replica.
type DirectoryConfig struct {
	ManifestSource
	// MaxLookupRate is in lookups per second. Zero selects the default.
	MaxLookupRate int
}

// GetRole implements RoleConfig.
func (*DirectoryConfig) GetRole() Role { return RoleDirectory }

func (c *DirectoryConfig) startService(ctx context.Context, node NodeConfig) (*service, error) {
	self, err := c.loadIdentity(ctx, RoleDirectory, node, (*identity.Manifest).FindDirectoryIndex)
	if err != nil {
		return nil, err
	}
	manifest, signingKey := self.store.Get(), identity.GetPublicKey(self.key.Signing)
	server, err := directory.Listen(directory.Config{
		Key: self.key, Store: self.store, MaxLookupRate: c.MaxLookupRate, Logger: node.Logger,
		MaxConnectionCount: min(directory.DefaultMaxConnectionCount, max(1, getDescriptorLimit()-reservedDescriptorCount)),
		Address:            selectListenAddress(node.ListenAddress, manifest.Directories[manifest.FindDirectoryIndex(signingKey)].Addresses),
	})
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	return &service{
		run: self.addBackgroundTasks(server.Run), address: server.GetAddress().String(),
		handlers: map[string]http.Handler{"GET /{$}": dashboard.NewHandler(server, self.store)},
		fillStatus: func(status *Status) {
			if status.Directory = new(server.GetStatus()); status.Directory.CellCount == 0 {
				status.NotReadyReason = "no gateway has pushed a relay table"
			}
			if self.store.Get().FindDirectoryIndex(signingKey) < 0 {
				status.NotReadyReason = "the manifest no longer lists this directory's key"
			}
			status.addWarning(self.store.GetStorageError())
			for _, id := range status.Directory.DuplicateGateways {
				status.addWarning(fmt.Errorf("two processes use the key of the gateway with ID %d", id))
			}
		},
	}, nil
}
