package volunteer

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/relay/usage"
)

const (
	keyFileName      = "relay.key"
	usageFileName    = "usage.json"
	settingsFileName = "settings.json"
	lockFileName     = "relay.lock"
)

// ErrNoNetwork means that Config.Network is empty, and that no earlier Start has stored a network.
var ErrNoNetwork = errors.New("a network string is required")

// stateDirectory is the relay's durable state. The lock keeps two relays from
// sharing one identity and from spending one data cap twice.
type stateDirectory struct {
	lock      *flock.Flock
	network   identity.Network
	key       identity.KeyPair
	manifests *identity.ManifestStore
	// ledger and zone are nil without a data cap.
	ledger   *usage.Ledger
	zone     *time.Location
	demand   demandEstimate
	settings settingsFile
	// hasNewSettings means that settings differs from its file, which only a successful Start writes.
	hasNewSettings bool
}

// openStateDirectory also applies the inherited settings to config.
func openStateDirectory(config *Config) (*stateDirectory, error) {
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

// openManifestStore uses the stored network string if there is neither a configured one nor a valid manifest.
func (s *stateDirectory) openManifestStore(config *Config) (err error) {
	path := filepath.Join(config.StateDirectory, identity.ManifestFileName)
	if s.manifests, err = s.network.OpenPublicStore(path); config.Network != "" || err == nil && s.manifests.Get() != nil {
		return err
	}
	if s.settings.stored.Network == "" {
		return cmp.Or(err, fmt.Errorf("%w: state directory %s has no manifest", ErrNoNetwork, config.StateDirectory))
	} else if s.network, err = identity.ParseNetwork(s.settings.stored.Network); err != nil {
		return fmt.Errorf("settings file %s: %w", s.settings.path, err)
	}
	s.manifests, err = s.network.OpenPublicStore(path)
	return err
}

func (s *stateDirectory) loadFiles(config *Config) (err error) {
	s.settings.path = filepath.Join(config.StateDirectory, settingsFileName)
	if s.hasNewSettings, err = s.settings.load(config); err != nil {
		return err
	}
	if err = s.openManifestStore(config); err != nil {
		return err
	}
	key, err := identity.LoadOrCreateNodeKey(filepath.Join(config.StateDirectory, keyFileName))
	usagePath := filepath.Join(config.StateDirectory, usageFileName)
	if s.key = key.Exchange; err == nil && config.DataCapBytes > 0 {
		s.zone = usage.FindLocalZone()
		s.ledger, err = usage.Open(usagePath, config.DataCapPeriod, uint64(config.DataCapBytes))
	} else if _, statError := os.Stat(usagePath); err == nil && statError == nil && s.hasNewSettings {
		config.Logger.Warn("an earlier start had a data cap, but this one has none")
	}
	return err
}

func (s *stateDirectory) close() error { return s.lock.Close() }
