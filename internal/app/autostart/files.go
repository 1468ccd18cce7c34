package autostart

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"lirra.example/lirra/internal/identity"
)

const (
	stagedSuffix = ".new"
	backupSuffix = ".old"
)

// fileTransaction replaces several files. Only stageFile writes data, and a replaced path exists at every moment.
type fileTransaction struct {
	paths []string
	// committedCount is the length of the prefix of paths that may have the new content.
	committedCount int
}

func (t *fileTransaction) stageFile(path string, content []byte, mode fs.FileMode) error {
	t.paths = append(t.paths, path)
	if err := errors.Join(createDirectory(filepath.Dir(path)), removeTemporaryFiles(path)); err != nil {
		return err
	}
	if err := identity.WriteFileAtomically(path+stagedSuffix, content); err != nil {
		return err
	}
	return errors.Join(os.Chmod(path+stagedSuffix, mode), ignoreNotExist(os.Link(path, path+backupSuffix)))
}

func (t *fileTransaction) commitFiles() error {
	for _, path := range t.paths {
		t.committedCount++
		if err := identity.RenameFileDurably(path+stagedSuffix, path); err != nil {
			return err
		}
	}
	return nil
}

// restoreFiles reverses commitFiles.
func (t *fileTransaction) restoreFiles() (err error) {
	for _, path := range t.paths[:t.committedCount] {
		if fileExists(path + backupSuffix) {
			err = errors.Join(err, identity.RenameFileDurably(path+backupSuffix, path))
		} else {
			err = errors.Join(err, ignoreNotExist(os.Remove(path)))
		}
	}
	if err != nil {
		t.paths = nil // A backup may be the only copy.
	}
	return err
}

func (t *fileTransaction) removeTemporaryFiles() {
	for _, path := range t.paths {
		_ = removeTemporaryFiles(path) // The next installation tries again.
	}
}

func removeTemporaryFiles(path string) error {
	return errors.Join(ignoreNotExist(identity.RemoveTemporaryFiles(path+stagedSuffix)),
		ignoreNotExist(os.Remove(path+stagedSuffix)), ignoreNotExist(os.Remove(path+backupSuffix)))
}

func removeWithTemporaryFiles(path string) error {
	return errors.Join(removeTemporaryFiles(path), ignoreNotExist(os.Remove(path)))
}

// getDirectoryMode opens root's directories to the unprivileged users of services. A user's directory also holds the node's state.
func getDirectoryMode() fs.FileMode {
	if os.Geteuid() == 0 {
		return 0o755
	}
	return 0o700
}

// createDirectory is os.MkdirAll without the umask.
func createDirectory(path string) error {
	if parent := filepath.Dir(path); parent != path && !fileExists(path) {
		return errors.Join(createDirectory(parent), os.Mkdir(path, getDirectoryMode()), os.Chmod(path, getDirectoryMode()))
	}
	return nil
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
