package autostart

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/kardianos/service"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/sender/tun/system"
)

const (
	// startTimeout bounds the wait for a started node's first status. A node that still runs then counts as started.
	startTimeout      = 15 * time.Second
	startPollInterval = 100 * time.Millisecond
)

// Install starts the service with the TOML document settings, now and at every boot or login.
// It replaces an earlier installation, or restores that one if the new node does not start.
func (s Service) Install(settings []byte) error {
	manager, err := s.openManager(nil)
	if err != nil {
		return err
	}
	var files fileTransaction
	defer files.removeTemporaryFiles()
	if err = s.stageFiles(&files, settings); err == nil {
		err = s.replaceService(manager, &files)
	}
	if err != nil {
		return fmt.Errorf("install %s with %s: %w", s.GetName(), manager.Platform(), err)
	}
	return nil
}

// stageFiles allocates all disk space of the installation while the previous service still runs.
func (s Service) stageFiles(files *fileTransaction, settings []byte) error {
	program, err := readExecutable()
	if err != nil {
		return err
	}
	if err := errors.Join(files.stageFile(s.ConfigPath, settings, 0o600), files.stageFile(s.ExecutablePath, program, 0o755)); err != nil {
		return err
	}
	// An earlier release created this directory subject to the umask.
	if err := os.Chmod(filepath.Dir(s.ExecutablePath), getDirectoryMode()); err != nil || !usesSystemd() {
		return err
	}
	unitPath, err := s.getUnitPath()
	if err != nil {
		return err
	}
	return files.stageFile(unitPath, []byte(s.buildSystemdUnit()), 0o644)
}

func readExecutable() ([]byte, error) {
	path, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

func (s Service) isInstalled() bool { return fileExists(s.ConfigPath) || fileExists(s.ExecutablePath) }

func (s Service) isInstalledWithTUN() bool {
	settings, _ := os.ReadFile(s.ConfigPath) // The file may be missing.
	return config.IsEnabledInSettings(settings, string(s.Role), "tun")
}

// restoreNetwork removes the block that a stopped service has left. Another sender's tunnel stays.
func restoreNetwork() error {
	if err := system.RestoreNetwork(); !errors.Is(err, system.ErrDeviceInUse) {
		return err
	}
	return nil
}

func (s Service) isRunning(manager service.Service) bool {
	status, _ := manager.Status()
	if usesSystemd() {
		return status == service.StatusRunning || s.runSystemctl("is-active", s.getUnitName()) == nil
	}
	return status != service.StatusStopped
}

func (s Service) replaceService(manager service.Service, files *fileTransaction) (err error) {
	// A terminal also signals the manager's commands, which inherit this setting.
	signal.Ignore(os.Interrupt, syscall.SIGHUP)
	wasInstalled := s.isInstalled()
	wasRunning := wasInstalled && s.isRunning(manager)
	hadTUN := s.isInstalledWithTUN()
	if hadTUN && s.UsesTUN {
		release, err := system.HoldBlock()
		if err != nil {
			return err
		}
		defer release()
	}
	if wasInstalled {
		err = stopService(manager)
	}
	if err == nil && hadTUN && !s.UsesTUN {
		err = restoreNetwork()
	}
	if err == nil {
		err = files.commitFiles()
	}
	if err == nil {
		err = s.registerService(manager, wasInstalled)
	}
	if err == nil {
		err = s.startService(manager)
	}
	if err == nil && usesSystemd() {
		return s.runSystemctl("enable", s.getUnitName()) // A failure leaves the new service running, because it has stored its settings.
	}
	if err == nil {
		return nil
	}
	if !wasInstalled {
		_ = s.Uninstall() // A part of the installation may exist.
		return errors.Join(err, files.restoreFiles())
	}
	restoreError := errors.Join(stopService(manager), files.restoreFiles(), s.registerService(manager, true))
	if wasRunning {
		restoreError = errors.Join(restoreError, s.startService(manager))
	}
	if restoreError != nil {
		return fmt.Errorf("%w; restore the previous service: %w", err, restoreError)
	}
	return fmt.Errorf("%w; the previous service is restored", err)
}

// stopService accepts a service that is not running, which some managers report as an error.
func stopService(manager service.Service) error {
	if err := manager.Stop(); err != nil {
		if status, _ := manager.Status(); status == service.StatusRunning {
			return fmt.Errorf("stop the service: %w", err)
		}
	}
	return nil
}

func (s Service) registerService(manager service.Service, wasInstalled bool) error {
	if usesSystemd() {
		return s.runSystemctl("daemon-reload")
	}
	// The other managers refuse a second registration, and the first does not depend on the settings.
	if err := manager.Install(); !wasInstalled {
		return err
	}
	return nil
}

func (s Service) startService(manager service.Service) error {
	startTime := time.Now()
	if err := manager.Start(); err != nil {
		return err
	}
	return s.waitForNode(manager, startTime)
}

// waitForNode fails if the node exits before it has bound its ports. A manager reports success once it has created the process.
func (s Service) waitForNode(manager service.Service, startTime time.Time) error {
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(startPollInterval) {
		if info, err := lifecycle.ReadProcessInfo(s.StateDirectory); err == nil {
			if status, _, err := lifecycle.FetchStatus(ctx, info.AdminAddress); err == nil && status.StartTime.After(startTime) {
				return nil
			}
		}
		if usesSystemd() && s.runSystemctl("is-active", s.getUnitName()) != nil {
			return fmt.Errorf("the %s exited at its start, for the cause that journalctl shows for %s", s.Role, s.getUnitName())
		}
	}
	if status, _ := manager.Status(); status == service.StatusStopped {
		return fmt.Errorf("the %s exited at its start", s.Role)
	}
	return nil
}

// Uninstall stops and removes the service. It keeps the state directory.
func (s Service) Uninstall() error {
	manager, err := s.openManager(nil)
	if err != nil {
		return err
	}
	if !s.isInstalled() {
		return fmt.Errorf("%s: %w for this user", s.GetName(), service.ErrNotInstalled)
	}
	if err := stopService(manager); err != nil {
		return err
	}
	if s.isInstalledWithTUN() {
		err = restoreNetwork()
	}
	return errors.Join(err, ignoreNotExist(manager.Uninstall()), removeWithTemporaryFiles(s.ExecutablePath), removeWithTemporaryFiles(s.ConfigPath))
}
