package lifecycle

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"lirra.example/lirra/internal/identity"
)

const (
	// KeyFileName is the name of a gateway's or directory's key in its state directory.
	KeyFileName        = identity.NodeKeyFileName
	lockFileName       = "process.lock"
	processFileName    = "process.json"
	processFileVersion = 1
)

// LockStateDirectory creates directory and locks it against other processes until Close.
func LockStateDirectory(directory string) (io.Closer, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create state directory %q: %w", directory, err)
	}
	lock := flock.New(filepath.Join(directory, lockFileName))
	isLocked, err := identity.AcquireLock(lock)
	if _, statError := os.Stat(lock.Path()); err != nil && statError != nil {
		// A full or read-only disk cannot create the lock file.
		lock = flock.New(directory, flock.SetFlag(os.O_RDONLY))
		isLocked, err = identity.AcquireLock(lock)
	}
	if err != nil {
		return nil, fmt.Errorf("lock state directory %s: %w", directory, err)
	} else if !isLocked {
		return nil, fmt.Errorf("state directory %s is in use by another lirra process; select another with --state-dir", directory)
	}
	return lock, nil
}

// LoadOrCreateKey returns the key of the gateway or directory that uses stateDirectory.
func LoadOrCreateKey(stateDirectory string) (identity.NodeKey, error) {
	if err := os.MkdirAll(stateDirectory, 0o700); err != nil {
		return identity.NodeKey{}, fmt.Errorf("create state directory %q: %w", stateDirectory, err)
	}
	return identity.LoadOrCreateNodeKey(filepath.Join(stateDirectory, KeyFileName))
}

// ProcessInfo locates the process that uses a state directory.
type ProcessInfo struct {
	FormatVersion int            `json:"format_version"`
	PID           int            `json:"pid"`
	AdminAddress  netip.AddrPort `json:"admin"`
	Supervision
}

// ConfigCopyVariable names the file that a gateway's serving process reads instead of --config. It has no LIRRA_ prefix, because it is no setting.
const ConfigCopyVariable = "_LIRRA_CONFIG_COPY"

// Supervision describes a gateway, whose main process only supervises the serving one.
type Supervision struct {
	ServingPID     int    `json:"serving_pid,omitempty"`
	UpgradeAddress string `json:"upgrade_address,omitempty"`
	// CrashCount is the number of serving processes that have crashed since the start of the main one.
	CrashCount int `json:"crash_count,omitempty"`
}

func writeProcessFile(path string, node NodeConfig, adminAddress netip.AddrPort) error {
	content, err := json.Marshal(ProcessInfo{processFileVersion, cmp.Or(node.MainPID, os.Getpid()), adminAddress, node.Supervision})
	if err != nil {
		return err
	}
	content = append(content, '\n')
	if err = identity.ReplaceFile(path, content); err == nil {
		return nil
	}
	// A crashed process's file is wrong, and may free the space for this one.
	if os.Remove(path) == nil {
		_ = identity.ReplaceFile(path, content) // The first error names the disk.
	}
	return fmt.Errorf("the disk was not writable at the start: %w", err)
}

// isUnlocked reports whether directory is known to have no process. AcquireLock outwaits this test.
func isUnlocked(directory string) bool {
	lock := flock.New(filepath.Join(directory, lockFileName), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	isAcquired, _ := lock.TryRLock()
	return isAcquired
}

func readProcessFile(stateDirectory string) (ProcessInfo, error) {
	path := filepath.Join(stateDirectory, processFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return ProcessInfo{}, fmt.Errorf("no running node found in state directory %s: %w", stateDirectory, err)
	}
	var info ProcessInfo
	if err := json.Unmarshal(content, &info); err != nil || info.FormatVersion != processFileVersion {
		return ProcessInfo{}, fmt.Errorf("%s is not a JSON file with format_version %d", path, processFileVersion)
	}
	return info, nil
}

// ReadProcessInfo returns the ProcessInfo of the node that runs in stateDirectory. The port of a crashed node may now be another node's.
func ReadProcessInfo(stateDirectory string) (ProcessInfo, error) {
	info, err := readProcessFile(stateDirectory)
	if err == nil && isUnlocked(stateDirectory) {
		return ProcessInfo{}, fmt.Errorf("no running node found in state directory %s: process %d has ended", stateDirectory, info.PID)
	}
	return info, err
}
