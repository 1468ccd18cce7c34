package daemon

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"

	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/directory/dashboard"
	"lirra.example/lirra/internal/discovery/contact"
	"lirra.example/lirra/internal/identity"
)

// DirectoryConfig holds the parameters of a directory replica.
type DirectoryConfig struct {
	ManifestSource
	// MaxLookupRate is in lookups per second. Zero selects the default.
	MaxLookupRate int
	// DNSAddress, unless zero, is where the replica serves the zones of its DNS carriers.
	DNSAddress netip.AddrPort
}

// GetRole implements RoleConfig.
func (*DirectoryConfig) GetRole() lifecycle.Role { return lifecycle.RoleDirectory }

// StartService implements lifecycle.RoleConfig.
func (c *DirectoryConfig) StartService(ctx context.Context, node lifecycle.NodeConfig) (*lifecycle.Service, error) {
	self, err := c.loadIdentity(ctx, lifecycle.RoleDirectory, node, (*identity.Manifest).FindDirectoryIndex)
	if err != nil {
		return nil, err
	}
	manifest, signingKey := self.store.Get(), identity.GetPublicKey(self.key.Signing)
	listZones := func() []string {
		if manifest := self.store.Get(); manifest.FindDirectoryIndex(signingKey) >= 0 {
			return contact.ListZones(manifest.Directories[manifest.FindDirectoryIndex(signingKey)].Carriers)
		}
		return nil
	}
	var server *directory.Server
	var tasks []func(context.Context)
	descriptorCount := getDescriptorLimit() - reservedDescriptorCount
	if c.DNSAddress.IsValid() {
		var nameServer *contact.DNSServer
		if nameServer, err = contact.ListenDNS(c.DNSAddress, listZones, func(sealed []byte) []byte {
			response, _ := server.AnswerContact(sealed) // The sender takes an empty response for a failure.
			return response
		}); err != nil {
			return nil, fmt.Errorf("--dns-listen: %w", err)
		}
		defer func() {
			if err != nil {
				nameServer.Close()
			}
		}()
		tasks, descriptorCount = append(tasks, nameServer.Run), descriptorCount-contact.MaxDNSConnectionCount
	}
	server, err = directory.Listen(directory.Config{
		Key: self.key, Store: self.store, MaxLookupRate: c.MaxLookupRate, Logger: node.Logger, FollowsListedPort: !node.ListenAddress.IsValid(),
		MaxConnectionCount: min(directory.DefaultMaxConnectionCount, max(1, descriptorCount)),
		Address:            selectListenAddress(node.ListenAddress, manifest.Directories[manifest.FindDirectoryIndex(signingKey)].Addresses),
	})
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	return &lifecycle.Service{
		Run: self.addBackgroundTasks(server.Run, tasks...), Address: server.GetAddress().String(),
		Handlers: map[string]http.Handler{"GET /{$}": dashboard.NewHandler(server, self.store)},
		FillStatus: func(status *lifecycle.Status) {
			snapshot := &DirectoryStatus{server.GetStatus()}
			if status.Details = snapshot; snapshot.CellCount == 0 {
				status.NotReadyReason = "no gateway has pushed a relay table"
			}
			if err := server.GetPortError(); err != nil {
				status.NotReadyReason = "cannot listen on the manifest's port: " + err.Error()
			}
			if self.store.Get().FindDirectoryIndex(signingKey) < 0 {
				status.NotReadyReason = "the manifest no longer lists this directory's key"
			}
			status.AddWarning(self.store.GetStorageError())
			status.AddWarning(self.store.GetRecordsWarning())
			if zones := listZones(); len(zones) > 0 && !c.DNSAddress.IsValid() {
				status.AddWarning(fmt.Errorf("the manifest lists the carrier dns:%s for this directory, which needs --dns-listen", zones[0]))
			}
			for _, id := range snapshot.DuplicateGateways {
				status.AddWarning(fmt.Errorf("two processes use the key of the gateway with ID %d", id))
			}
		},
	}, nil
}
