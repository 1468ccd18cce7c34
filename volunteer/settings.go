package volunteer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"reflect"
	"slices"
	"sync/atomic"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/nat/portmap"
)

const settingsFormatVersion = 1

// Settings is a set of the fields of Config that every successful Start stores in the state directory.
type Settings uint8

// The stored settings.
const (
	SettingRate Settings = 1 << iota
	SettingDataCap
	SettingDataCapPeriod
	SettingMaxSenderCount
	SettingPortMapping
)

type storedSettings struct {
	Version            int    `json:"version"`
	RateBytesPerSecond int64  `json:"rate_bytes_per_second"`
	DataCapBytes       int64  `json:"data_cap_bytes"`
	DataCapPeriod      Period `json:"data_cap_period"`
	MaxSenderCount     int    `json:"max_users"`
	EnablePortMapping  bool   `json:"port_mapping"`
	// Network is the last Config.Network, which a start needs until a directory has delivered the manifest.
	Network string `json:"network,omitempty"`
	// MappedPort is the local port of a port mapping that has not been deleted. A start that reuses it
	// replaces the mapping of a killed process, instead of adding another.
	MappedPort uint16 `json:"mapped_port,omitempty"`
	// Leases describes that mapping. The files of earlier releases have only MappedPort.
	Leases []portmap.Lease `json:"port_mapping_leases,omitempty"`
}

type settingsFile struct {
	path   string
	stored storedSettings
	// writeError is the result of the last write.
	writeError atomic.Pointer[error]
}

// mergeSetting copies one value to the other.
func mergeSetting[T any](isInherited bool, configured, stored *T) {
	if isInherited {
		*configured = *stored
	}
	*stored = *configured
}

// load replaces config's InheritedSettings and an omitted data cap by the stored values, and reports whether the others differ from the file.
func (f *settingsFile) load(config *Config) (hasChanged bool, err error) {
	inherited, s := config.InheritedSettings, &f.stored
	content, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		inherited = 0
	} else if err != nil {
		return false, fmt.Errorf("read the relay's settings: %w", err)
	} else if err := json.Unmarshal(content, s); err != nil {
		return false, fmt.Errorf("settings file %s is corrupt (delete it, and give the rate and data cap again): %w", f.path, err)
	} else if s.Version != settingsFormatVersion {
		return false, fmt.Errorf("settings file %s has format version %d, expected %d", f.path, s.Version, settingsFormatVersion)
	}
	previous := *s
	if config.DataCapBytes == NoDataCap {
		config.DataCapBytes = 0
	} else if config.DataCapBytes == 0 && s.DataCapBytes != 0 && inherited&SettingDataCap == 0 {
		// An omitted field must not remove the limit on what the owner pays.
		inherited |= SettingDataCap | SettingDataCapPeriod
	}
	s.Version, s.Network = settingsFormatVersion, cmp.Or(config.Network, s.Network)
	mergeSetting(inherited&SettingRate != 0, &config.RateBytesPerSecond, &s.RateBytesPerSecond)
	mergeSetting(inherited&SettingDataCap != 0, &config.DataCapBytes, &s.DataCapBytes)
	mergeSetting(inherited&SettingDataCapPeriod != 0, &config.DataCapPeriod, &s.DataCapPeriod)
	mergeSetting(inherited&SettingMaxSenderCount != 0, &config.MaxSenderCount, &s.MaxSenderCount)
	mergeSetting(inherited&SettingPortMapping != 0, &config.EnablePortMapping, &s.EnablePortMapping)
	if err := config.validate(); err != nil {
		return false, fmt.Errorf("settings file %s: %w", f.path, err)
	}
	return !reflect.DeepEqual(*s, previous), nil
}

// write records a failure for listWarnings, because a full disk must not stop the relay.
func (f *settingsFile) write() {
	content, err := json.MarshalIndent(f.stored, "", "  ")
	if err == nil {
		err = identity.WriteFileAtomically(f.path, append(content, '\n'))
	}
	f.writeError.Store(&err)
}

func (f *settingsFile) storeLeases(leases []portmap.Lease) {
	var port uint16
	if len(leases) > 0 {
		port = leases[0].Target.Port()
	}
	if port != f.stored.MappedPort || !slices.Equal(leases, f.stored.Leases) {
		f.stored.MappedPort, f.stored.Leases = port, leases
		f.write()
	}
}

func (f *settingsFile) listWarnings() []string {
	if err := f.writeError.Load(); err != nil && *err != nil {
		return []string{fmt.Sprintf("the disk did not store the settings, so the next start must repeat them: %v", *err)}
	}
	return nil
}
