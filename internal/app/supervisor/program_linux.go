//go:build !portable

package supervisor

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// program is an executable with its configuration. It starts again as it did before, even if both files have been replaced.
type program struct {
	executable *os.File
	// config is a copy of the configuration file, in memory.
	config *os.File
}

// openProgram copies the file at configPath, unless that is empty.
func openProgram(path, configPath string) (_ *program, err error) {
	var content []byte
	if configPath != "" {
		if content, err = os.ReadFile(configPath); err != nil {
			return nil, fmt.Errorf("read configuration file: %w", err)
		}
	}
	fd, err := unix.MemfdCreate("lirra-config", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	opened := &program{config: os.NewFile(uintptr(fd), configPath)}
	if _, err = opened.config.Write(content); err == nil {
		opened.executable, err = os.Open(path)
	}
	if err != nil {
		opened.close()
		return nil, err
	}
	return opened, nil
}

func (p *program) close() {
	_ = p.executable.Close()
	_ = p.config.Close()
}
