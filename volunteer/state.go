package volunteer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/relay/usage"
)

const (
	keyFileName   = "relay.key"
	usageFileName = "usage.json"
	lockFileName  = "relay.lock"
)

// stateDirectory is the relay's durable state. The lock keeps two relays from
// sharing one identity and from spending one data cap twice.
type stateDirectory struct {
	lock      *flock.Flock
	network   identity.Network
	key       identity.KeyPair
	manifests *identity.ManifestStore
	// ledger is nil without a data cap.
	ledger *usage.Ledger
}

func openStateDirectory(config Config) (*stateDirectory, error) {
	s := &stateDirectory{lock: flock.New(filepath.Join(config.StateDirectory, lockFileName))}
	if config.Network != "" {
		var err error
		if s.network, err = identity.ParseNetwork(config.Network); err != nil {
			return nil, err
		}
	}
	if err := os.MkdirAll(config.StateDirectory, 0o700); err != nil {
		return nil, fmt.Errorf("create state directory: %w", err)
	}
	if isLocked, err := identity.AcquireLock(s.lock); err != nil {
		return nil, fmt.Errorf("lock state directory %s: %w", config.StateDirectory, err)
	} else if !isLocked {
		return nil, fmt.Errorf("state directory %s is in use by another relay", config.StateDirectory)
	}
	if err := s.loadFiles(config); err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

func (s *stateDirectory) loadFiles(config Config) (err error) {
	if s.manifests, err = s.network.OpenStore(filepath.Join(config.StateDirectory, identity.ManifestFileName)); err != nil {
		return err
	}
	if config.Network == "" && s.manifests.Get() == nil {
		return fmt.Errorf("a network string is required: state directory %s has no manifest", config.StateDirectory)
	}
	key, err := identity.LoadOrCreateNodeKey(filepath.Join(config.StateDirectory, keyFileName))
	usagePath := filepath.Join(config.StateDirectory, usageFileName)
	if s.key = key.Exchange; err == nil && config.DataCapBytes > 0 {
		s.ledger, err = usage.Open(usagePath, config.DataCapPeriod, uint64(config.DataCapBytes))
	} else if _, statError := os.Stat(usagePath); err == nil && statError == nil {
		config.Logger.Warn("an earlier start had a data cap, but this one has none; set it again, or delete usage_file to end this warning", "usage_file", usagePath)
	}
	return err
}

func (s *stateDirectory) close() error { return s.lock.Close() }

func (r *Relay) fetchManifest(ctx context.Context) {
	if err := discovery.FetchManifest(ctx, r.state.manifests, nil); err != nil && ctx.Err() == nil {
		r.config.Logger.Warn("cannot fetch the manifest after a redirect", "error", err)
	}
}

// pollManifest polls more often while no gateway answers, because the cached list may be outdated.
func (r *Relay) pollManifest(ctx context.Context) {
	initial := r.state.manifests.Get()
	r.state.manifests.Subscribe(func(manifest *identity.Manifest) {
		if manifest != initial {
			r.loop.Post(func(machine.Time) { r.core.SetManifest(manifest) })
		}
	})
	isUrgent := func() (hasNoNetwork bool) {
		r.callOnLoop(func(now machine.Time) { hasNoNetwork = r.buildStatus(now).State == StateNoNetwork })
		return hasNoNetwork
	}
	discovery.PollManifest(ctx, r.state.manifests, r.state.network.Directories, isUrgent, r.config.Logger)
}
