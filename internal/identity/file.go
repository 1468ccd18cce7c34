package identity

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"lirra.example/lirra/internal/machine"
)

// IsDiskUnwritable reports whether err is that of a full or read-only disk.
func IsDiskUnwritable(err error) bool {
	return machine.HasErrno(err, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS)
}

// HasAnyFile reports whether directory has a file with one of names.
func HasAnyFile(directory string, names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		_, err := os.Stat(filepath.Join(directory, name))
		return err == nil
	})
}

// WriteFileAtomically replaces the file at path with data, readable only by its
// owner. After it returns, the new content survives a power loss.
func WriteFileAtomically(path string, data []byte) error {
	return replaceFile(path, newDataWriter(data), (*os.File).Sync)
}

// ReplaceFile is WriteFileAtomically for content that need not survive a power loss. It does not wait for the disk.
func ReplaceFile(path string, data []byte) error {
	return replaceFile(path, newDataWriter(data), func(*os.File) error { return nil })
}

func newDataWriter(data []byte) func(io.Writer) error {
	return func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	}
}

func replaceFile(path string, write func(io.Writer) error, syncFile func(*os.File) error) error {
	temporary, err := os.CreateTemp(filepath.Dir(path), getTemporaryPrefix(path)+"*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err = errors.Join(write(temporary), syncFile(temporary), temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Join(err, os.Remove(temporary.Name())))
	}
	return syncParent(path, syncFile)
}

func getTemporaryPrefix(path string) string { return "." + filepath.Base(path) + "." }

// RemoveTemporaryFiles removes what interrupted writes of path have left. No write may be in progress.
func RemoveTemporaryFiles(path string) error {
	entries, err := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), getTemporaryPrefix(path)) {
			err = errors.Join(err, os.Remove(filepath.Join(filepath.Dir(path), entry.Name())))
		}
	}
	return err
}

// RenameFileDurably is os.Rename within one directory. After it returns, the new name survives a power loss.
func RenameFileDurably(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return syncParent(newPath, (*os.File).Sync)
}

func syncParent(path string, syncFile func(*os.File) error) error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot sync a directory.
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return fmt.Errorf("sync the directory of %s: %w", path, err)
	}
	return errors.Join(syncFile(directory), directory.Close())
}
