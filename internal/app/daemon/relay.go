package daemon

import (
	"context"
	"net/http"
	"runtime/debug"

	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/volunteer"
)

// dataPathGCPercent keeps the heap close to its live size. Packets allocate nothing, so collections stay rare.
const dataPathGCPercent = 15

// Paths of a relay's admin port that accept POST.
const (
	PausePath  = "/pause"
	ResumePath = "/resume"
)

// RelayConfig holds the parameters of a relay. NodeConfig replaces its fields of the same name.
type RelayConfig volunteer.Config

// GetRole implements RoleConfig.
func (*RelayConfig) GetRole() Role { return RoleRelay }

func (c *RelayConfig) startService(_ context.Context, node NodeConfig) (*service, error) {
	netio.ReserveProcessors(1)
	debug.SetGCPercent(dataPathGCPercent)
	config := volunteer.Config(*c)
	config.StateDirectory, config.ListenAddress, config.Logger = node.StateDirectory, node.ListenAddress, node.Logger
	config.Version = node.Version
	relay, err := volunteer.Start(config)
	if err != nil {
		return nil, err
	}
	var loggedState volunteer.State
	logStateChange := func() {
		if status := relay.GetStatus(); status.State != loggedState {
			loggedState = status.State
			node.Logger.Info("relay state changed", "state", status.State, "reachability", status.Reachability, "cause", status.LastError)
		}
	}
	return &service{
		address: relay.GetStatus().ListenAddress,
		run: func(ctx context.Context) error {
			waitForStop(ctx, relay.Done(), logStateChange)
			return relay.Close()
		},
		fillStatus: func(status *Status) {
			if status.Relay = new(relay.GetStatus()); !status.Relay.Registered || status.Relay.State == volunteer.StateConnecting {
				status.NotReadyReason = string(status.Relay.State)
			}
			status.Warnings = append(status.Warnings, status.Relay.Warnings...)
		},
		handlers: map[string]http.Handler{
			"POST " + PausePath:  http.HandlerFunc(func(http.ResponseWriter, *http.Request) { relay.Pause() }),
			"POST " + ResumePath: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { relay.Resume() }),
		},
	}, nil
}
