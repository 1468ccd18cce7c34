// Package lifecycle runs one node of any role as a process, with a state directory and an admin port.
package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"lirra.example/lirra/internal/app/admin"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/logqueue"
)

// DataPathGCPercent keeps the heap close to its live size. Packets allocate nothing, so collections stay rare.
const DataPathGCPercent = 15

// ErrMayRestart is the cause of a context's end if a service manager may start the node again at once.
var ErrMayRestart = errors.New("stopped by the service manager")

// Role is a node's function and the name of its command.
type Role string

// The roles.
const (
	RoleSender    Role = "sender"
	RoleRelay     Role = "relay"
	RoleGateway   Role = "gateway"
	RoleDirectory Role = "directory"
)

// NodeConfig holds the parameters that all roles share.
type NodeConfig struct {
	StateDirectory string
	// ListenAddress is a sender's proxy address, and the public address of any
	// other role. For a gateway or directory, zero selects its port in the manifest.
	ListenAddress  netip.AddrPort
	AdminAddress   netip.AddrPort
	AdminHostNames []string
	Version        string
	Logger         *slog.Logger
	// MainPID and Supervision are set if a supervisor has started the process.
	MainPID     int
	Supervision Supervision
}

// RoleConfig holds the parameters of one role.
type RoleConfig interface {
	// GetRole returns the role that the configuration starts.
	GetRole() Role
	// StartService binds the role's ports.
	StartService(ctx context.Context, node NodeConfig) (*Service, error)
}

// Service is a role whose ports are bound.
type Service struct {
	// Run serves until ctx ends or a fatal error occurs, and then shuts down.
	Run func(ctx context.Context) error
	// FillStatus sets Details and NotReadyReason.
	FillStatus func(status *Status)
	Address    string
	Handlers   map[string]http.Handler
}

// Run runs a node until ctx ends, and then shuts it down gracefully.
func Run(ctx context.Context, node NodeConfig, role RoleConfig) error {
	// A sender's state directory is only a cache.
	if lock, err := LockStateDirectory(node.StateDirectory); err == nil {
		defer lock.Close()
	} else if role.GetRole() != RoleSender || !identity.IsDiskUnwritable(err) {
		return err
	}
	server, err := admin.Listen(node.AdminAddress)
	if err != nil {
		return fmt.Errorf("--admin: %w", err)
	}
	defer server.Close()
	addressPath := filepath.Join(node.StateDirectory, processFileName)
	processFileError := writeProcessFile(addressPath, node, server.GetAddress())
	if processFileError != nil {
		node.Logger.Warn("`lirra status` may find this node only with --admin", "error", processFileError)
	}
	defer os.Remove(addressPath) // ReadProcessInfo detects a stale file.
	started, err := role.StartService(ctx, node)
	if err != nil {
		return err
	}

	startTime := time.Now()
	getStatus := func() Status {
		status := Status{Role: role.GetRole(), Version: node.Version, Time: time.Now(), StartTime: startTime, ListenAddress: started.Address}
		status.DroppedLogRecords = logqueue.GetDroppedCount(node.Logger)
		status.AddWarning(processFileError)
		started.FillStatus(&status)
		status.Ready = status.NotReadyReason == ""
		return status
	}
	server.Start(admin.Content{
		GetStatus: func() any { return getStatus().encodeDocument() },
		CheckReadiness: func() error {
			if status := getStatus(); !status.Ready {
				return errors.New(status.NotReadyReason)
			}
			return nil
		},
		CollectMetrics: func(samples admin.Samples) { getStatus().collectMetrics(samples) },
		HostNames:      node.AdminHostNames,
		Handlers:       started.Handlers,
	})
	node.Logger.Info("node started", "role", role.GetRole(), "version", node.Version, "listen", started.Address, "admin", server.GetAddress())
	defer node.Logger.Info("node stopped")
	return started.Run(ctx)
}

// WaitForStop returns when ctx ends or done is closed, and calls poll once per second until then.
func WaitForStop(ctx context.Context, done <-chan struct{}, poll func()) {
	for ticks := time.Tick(time.Second); ; poll() {
		select {
		case <-ctx.Done():
			return
		case <-done:
			return
		case <-ticks:
		}
	}
}
