// Package daemon runs one node of any role as a process: it connects the role's
// state machines to sockets, a state directory and an admin port.
package daemon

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
	"lirra.example/lirra/internal/logqueue"
)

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
}

// RoleConfig is a *SenderConfig, *RelayConfig, *GatewayConfig or *DirectoryConfig.
type RoleConfig interface {
	// GetRole returns the role that the configuration starts.
	GetRole() Role
	startService(ctx context.Context, node NodeConfig) (*service, error)
}

// service is a role whose ports are bound.
type service struct {
	// run serves until ctx ends or a fatal error occurs, and then shuts down.
	run func(ctx context.Context) error
	// fillStatus sets the role's field and NotReadyReason.
	fillStatus func(status *Status)
	address    string
	handlers   map[string]http.Handler
}

// Run runs a node until ctx ends, and then shuts it down gracefully.
func Run(ctx context.Context, node NodeConfig, role RoleConfig) error {
	lock, err := LockStateDirectory(node.StateDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	server, err := admin.Listen(node.AdminAddress)
	if err != nil {
		return fmt.Errorf("--admin: %w", err)
	}
	defer server.Close()
	addressPath := filepath.Join(node.StateDirectory, processFileName)
	processFileError := writeProcessFile(addressPath, server.GetAddress())
	if processFileError != nil {
		node.Logger.Warn("`lirra status` may find this node only with --admin", "error", processFileError)
	}
	defer os.Remove(addressPath)
	started, err := role.startService(ctx, node)
	if err != nil {
		return err
	}

	startTime := time.Now()
	getStatus := func() Status {
		status := Status{Role: role.GetRole(), Version: node.Version, StartTime: startTime, ListenAddress: started.address}
		status.DroppedLogRecords = logqueue.GetDroppedCount(node.Logger)
		status.addWarning(processFileError)
		started.fillStatus(&status)
		status.Ready = status.NotReadyReason == ""
		return status
	}
	server.Start(admin.Content{
		GetStatus: func() any { return getStatus() },
		CheckReadiness: func() error {
			if status := getStatus(); !status.Ready {
				return errors.New(status.NotReadyReason)
			}
			return nil
		},
		CollectMetrics: func(samples admin.Samples) { collectMetrics(samples, getStatus()) },
		HostNames:      node.AdminHostNames,
		Handlers:       started.handlers,
	})
	node.Logger.Info("node started", "role", role.GetRole(), "version", node.Version, "listen", started.address, "admin", server.GetAddress())
	defer node.Logger.Info("node stopped")
	return started.run(ctx)
}

// waitForStop returns when ctx ends or done is closed, and calls poll once per second until then.
func waitForStop(ctx context.Context, done <-chan struct{}, poll func()) {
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
