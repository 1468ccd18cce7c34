package relayapp

import (
	"context"
	"net/http"
	"runtime"
	"runtime/debug"
	"time"

	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/app/statuspage"
	"lirra.example/lirra/volunteer"
)

// Paths of a relay's admin port that accept POST.
const (
	PausePath  = "/pause"
	ResumePath = "/resume"
)

// statusInterval is long because each poll wakes several threads, which costs a phone's battery.
const statusInterval = 10 * time.Second

// RelayConfig holds the parameters of a relay. NodeConfig replaces its fields of the same name.
type RelayConfig volunteer.Config

// GetRole implements RoleConfig.
func (*RelayConfig) GetRole() lifecycle.Role { return lifecycle.RoleRelay }

// StartService implements lifecycle.RoleConfig.
func (c *RelayConfig) StartService(_ context.Context, node lifecycle.NodeConfig) (*lifecycle.Service, error) {
	// One processor runs the event loop. Each further one has allocation caches and a collector thread.
	runtime.GOMAXPROCS(2)
	debug.SetGCPercent(lifecycle.DataPathGCPercent)
	config := volunteer.Config(*c)
	config.StateDirectory, config.ListenAddress, config.Logger = node.StateDirectory, node.ListenAddress, node.Logger
	config.Version = node.Version
	relay, err := volunteer.Start(config)
	if err != nil {
		return nil, err
	}
	var loggedState volunteer.State
	var page statuspage.Page
	recordStatus := func() (nextDelay time.Duration) {
		status := relay.GetStatus()
		if page.RecordTraffic(status.ForwardedBytes); status.State != loggedState {
			loggedState = status.State
			node.Logger.Info("relay state changed", "state", status.State, "reachability", status.Reachability, "cause", status.LastError)
		}
		if status.State == volunteer.StateConnecting {
			return time.Second
		}
		return statusInterval
	}
	handlers := page.BuildHandlers()
	handlers["POST "+PausePath] = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { relay.Pause() })
	handlers["POST "+ResumePath] = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { relay.Resume() })
	return &lifecycle.Service{
		Address: relay.GetStatus().ListenAddress,
		Run: func(ctx context.Context) error {
			for {
				select {
				case <-time.After(recordStatus()):
				case <-ctx.Done():
					return relay.Close()
				case <-relay.Done():
					return relay.Close()
				}
			}
		},
		FillStatus: func(status *lifecycle.Status) {
			snapshot := &Status{Status: relay.GetStatus()}
			if status.Details = snapshot; !snapshot.Registered || snapshot.State == volunteer.StateConnecting {
				status.NotReadyReason = string(snapshot.State)
			}
			status.Warnings = append(status.Warnings, snapshot.Warnings...)
		},
		Handlers: handlers,
	}, nil
}
