// Package autostart registers a relay or sender with the system's service manager.
package autostart

import (
	"context"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"

	"github.com/kardianos/service"

	"lirra.example/lirra/internal/app/lifecycle"
)

// Service describes the service of one role. It is system-wide for root and on Windows, and otherwise the user's.
type Service struct {
	Role lifecycle.Role
	// UsesTUN grants the privileges that a TUN device needs.
	UsesTUN bool
	// ExecutablePath is the service's own copy of the program, which no other user can replace.
	ExecutablePath, ConfigPath, StateDirectory string
	IsSystemWide                               bool
}

// LocateService returns the service of role for the current user.
func LocateService(role lifecycle.Role) (Service, error) {
	s := Service{Role: role, IsSystemWide: runtime.GOOS == "windows" || os.Geteuid() == 0}
	if os.Geteuid() == 0 {
		s.ExecutablePath, s.ConfigPath, s.StateDirectory = "/usr/local/lib/"+s.GetName()+"/lirra", "/etc/lirra/"+s.GetName()+".toml", "/var/lib/"+s.GetName()
		return s, nil
	}
	userDirectory, err := os.UserConfigDir()
	s.StateDirectory = filepath.Join(userDirectory, "lirra", string(role))
	s.ExecutablePath, s.ConfigPath = filepath.Join(s.StateDirectory, "lirra"), filepath.Join(s.StateDirectory, "service.toml")
	if runtime.GOOS == "windows" {
		s.ExecutablePath = filepath.Join(os.Getenv("ProgramFiles"), s.GetName(), "lirra.exe")
	}
	return s, err
}

// GetName returns the name by which the service manager knows the service.
func (s Service) GetName() string { return "lirra-" + string(s.Role) }

func (s Service) openManager(program service.Interface) (service.Service, error) {
	return service.New(program, &service.Config{
		Name: s.GetName(), DisplayName: "Lirra " + string(s.Role), Description: "Lirra " + string(s.Role), Executable: s.ExecutablePath,
		Arguments: []string{"service", "run", string(s.Role), "--config", s.ConfigPath, "--state-dir", s.StateDirectory},
		Option:    service.KeyValue{"UserService": !s.IsSystemWide, "RunAtLoad": true, "KeepAlive": true, "OnFailure": "restart"},
	})
}

// Run calls runNode, and ends its context when the service manager requests a stop. The cause is
// lifecycle.ErrMayRestart unless the request was SIGINT, because managers send SIGTERM for a restart too.
func (s Service) Run(parent context.Context, runNode func(context.Context) error) error {
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt)
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(parent))
	stop := func() {
		// Stop waits for the delivery of a signal that another channel has already received.
		if signal.Stop(interrupts); len(interrupts) > 0 {
			cancel(nil)
		} else {
			cancel(lifecycle.ErrMayRestart)
		}
	}
	defer stop()
	defer context.AfterFunc(parent, stop)()
	node, managerResult := &runningNode{stop: stop, stopped: make(chan struct{})}, make(chan error, 1)
	manager, err := s.openManager(node)
	if err != nil {
		return err
	}
	go func() { managerResult <- manager.Run() }()
	err = runNode(ctx)
	close(node.stopped)
	// Windows restarts a service that exits without reporting its stop.
	if err == nil && runtime.GOOS == "windows" {
		return <-managerResult
	}
	return err
}

type runningNode struct {
	stop    context.CancelFunc
	stopped chan struct{}
}

func (*runningNode) Start(service.Service) error { return nil }

func (n *runningNode) Stop(service.Service) error {
	n.stop()
	<-n.stopped
	return nil
}
