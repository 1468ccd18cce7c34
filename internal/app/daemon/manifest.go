package daemon

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"sync"

	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
)

// ManifestSource provides the first manifest of a gateway or directory. Both
// fields may be empty once the state directory holds a manifest.
type ManifestSource struct {
	// ManifestPath names a signed manifest.
	ManifestPath string
	// Network is a network string, whose directories serve the manifest.
	Network string
}

// operatorIdentity is the key of a gateway or directory and a manifest that lists it.
type operatorIdentity struct {
	key        identity.NodeKey
	store      *identity.ManifestStore
	fetcher    discovery.ManifestFetcher
	replicator *discovery.Replicator
	logger     *slog.Logger
}

// findEntryFunc returns the index of the manifest entry with signingKey, or -1.
type findEntryFunc func(manifest *identity.Manifest, signingKey ed25519.PublicKey) int

// loadIdentity contacts the directories only if no local manifest lists the node.
func (s ManifestSource) loadIdentity(ctx context.Context, role lifecycle.Role, node lifecycle.NodeConfig, findEntry findEntryFunc) (*operatorIdentity, error) {
	stateDirectory := node.StateDirectory
	key, err := lifecycle.LoadOrCreateKey(stateDirectory)
	if err != nil {
		return nil, err
	}
	signingKey := identity.GetPublicKey(key.Signing)
	store, bootstrap, err := s.openStore(stateDirectory, node.Logger)
	if err != nil {
		return nil, err
	}
	fetcher := discovery.ManifestFetcher{Store: store, Bootstrap: bootstrap}
	var fetchError error
	if store.Get() == nil || findEntry(store.Get(), signingKey) < 0 {
		fetchError = fetcher.Fetch(ctx)
	}
	if store.Get() == nil {
		node.Logger.Warn("waiting for a directory of --network to deliver the manifest", "error", fetchError)
		waitContext, stopWaiting := context.WithCancel(ctx)
		store.Subscribe(func(*identity.Manifest) { stopWaiting() })
		fetcher.Poll(waitContext, nil, slog.New(slog.DiscardHandler))
	}
	if store.Get() == nil {
		return nil, fmt.Errorf("no directory of --network delivered the manifest: %w", fetchError)
	}
	if findEntry(store.Get(), signingKey) < 0 {
		return nil, errors.Join(fmt.Errorf("manifest %d lists no %s with the key in %s; run: lirra network add-%[2]s NAME --address IP:PORT --key %[4]s",
			store.Get().Serial, role, stateDirectory, key.EncodePublic()), fetchError)
	}
	return &operatorIdentity{key, store, fetcher, discovery.NewReplicator(key.Signing, store, node.Logger), node.Logger}, nil
}

// addBackgroundTasks returns a function that calls run. Until that returns, it runs roleTasks and keeps the manifest and policy current.
func (o *operatorIdentity) addBackgroundTasks(run func(ctx context.Context) error, roleTasks ...func(ctx context.Context)) func(ctx context.Context) error {
	return func(ctx context.Context) error {
		var tasks sync.WaitGroup
		defer tasks.Wait()
		lifetime, stop := context.WithCancel(context.WithoutCancel(ctx))
		defer stop()
		for _, task := range append(roleTasks, o.replicator.Run) {
			tasks.Go(func() { task(lifetime) })
		}
		// Polling needs no directory's key, so it also works after all of them were replaced.
		tasks.Go(func() { o.fetcher.Poll(lifetime, o.replicator.IsIsolated, o.logger) })
		return run(ctx)
	}
}

func (s ManifestSource) openStore(stateDirectory string, logger *slog.Logger) (*identity.ManifestStore, []identity.DirectoryEntry, error) {
	var network identity.Network
	if s.Network != "" {
		var err error
		if network, err = identity.ParseNetwork(s.Network); err != nil {
			return nil, nil, err
		}
	}
	store, err := network.OpenStore(filepath.Join(stateDirectory, identity.ManifestFileName))
	if err != nil {
		return nil, nil, err
	}
	if s.ManifestPath != "" {
		signed, err := os.ReadFile(s.ManifestPath)
		var file *identity.RecordSet
		if err == nil {
			file, err = identity.OpenRecordSet(signed, nil)
		}
		if stored := store.GetRecords(); err == nil && (stored == nil || stored.ContinuesSnapshots(file)) {
			err = store.Update(signed)
		} else if err != nil && stored != nil {
			logger.Warn("cannot read --manifest; starting with the stored manifest", "path", s.ManifestPath, "error", err)
			err = nil
		}
		// The file stays in the node's configuration while newer manifests arrive over the network.
		if errors.Is(err, identity.ErrOtherSuccessor) && store.Get() != nil {
			logger.Warn("--manifest has another root chain than the stored manifest, whose chain stays in use", "path", s.ManifestPath)
		} else if err != nil && !errors.Is(err, identity.ErrOutdatedManifest) {
			return nil, nil, fmt.Errorf("--manifest %s: %w", s.ManifestPath, err)
		}
	}
	if store.Get() == nil && s.Network == "" {
		return nil, nil, fmt.Errorf("--manifest or --network is required: state directory %s has no manifest", stateDirectory)
	}
	return store, network.Directories, nil
}

// selectListenAddress defaults to all interfaces and the port of the first public address.
func selectListenAddress(configured netip.AddrPort, publicAddresses []netip.AddrPort) netip.AddrPort {
	if configured.IsValid() {
		return configured
	}
	return netip.AddrPortFrom(netip.IPv6Unspecified(), publicAddresses[0].Port())
}
