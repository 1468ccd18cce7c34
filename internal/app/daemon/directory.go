package daemon

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"slices"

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

func findDirectoryEntry(manifest *identity.Manifest, signingKey ed25519.PublicKey) int {
	return slices.IndexFunc(manifest.Directories, func(entry identity.DirectoryEntry) bool { return signingKey.Equal(entry.SigningKey) })
}

func (c *DirectoryConfig) startService(ctx context.Context, node NodeConfig) (*service, error) {
	self, err := c.loadIdentity(ctx, RoleDirectory, node.StateDirectory, findDirectoryEntry)
	if err != nil {
		return nil, err
	}
	server, err := directory.Listen(directory.Config{
		Key: self.key, Store: self.store, MaxLookupRate: c.MaxLookupRate, Logger: node.Logger,
		MaxConnectionCount: min(directory.DefaultMaxConnectionCount, max(1, getDescriptorLimit()-reservedDescriptorCount)),
		Address:            selectListenAddress(node.ListenAddress, self.store.Get().Directories[self.entryIndex].Addresses),
	})
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	return &service{
		run: server.Run, address: server.GetAddress().String(),
		handlers: map[string]http.Handler{"GET /{$}": dashboard.NewHandler(server, self.store)},
		fillStatus: func(status *Status) {
			if status.Directory = new(server.GetStatus()); status.Directory.CellCount == 0 {
				status.NotReadyReason = "no gateway has pushed a relay table"
			}
		},
	}, nil
}
