// Package mobile runs a relay or a sender inside an Android or iOS application.
// It uses only types that gomobile can bind.
package mobile

import (
	"cmp"
	"encoding/json"

	"lirra.example/lirra/volunteer"
)

// NoDataCap is the RelayConfig.DataCapBytes that removes the data cap of an earlier start.
const NoDataCap = volunteer.NoDataCap

// RelayConfig holds the parameters of a Relay. See volunteer.Config.
type RelayConfig struct {
	Network        string
	StateDirectory string
	// RateBytesPerSecond is unlimited if zero.
	RateBytesPerSecond int64
	// DataCapBytes is monthly. Zero keeps the cap of the previous start, if that had one.
	DataCapBytes      int64
	EnablePortMapping bool
	// RunsOnBattery and RunsOnMeteredNetwork add relay time. They are off because they cost
	// the owner energy or money. Turn them on at the owner's request: journal/volunteer-packaging.md.
	RunsOnBattery        bool
	RunsOnMeteredNetwork bool
}

// Relay is a running relay. It is safe for concurrent use.
type Relay struct {
	relay  *volunteer.Relay
	config RelayConfig
}

// StartRelay returns a relay that stays paused until SetConditions permits it to run.
func StartRelay(config *RelayConfig) (*Relay, error) {
	config = cmp.Or(config, &RelayConfig{})
	relay, err := volunteer.Start(volunteer.Config{
		Network: config.Network, StateDirectory: config.StateDirectory, StartPaused: true, EnablePortMapping: config.EnablePortMapping,
		RateBytesPerSecond: config.RateBytesPerSecond, DataCapBytes: config.DataCapBytes,
	})
	if err != nil {
		return nil, err
	}
	return &Relay{relay, *config}, nil
}

// SetConditions pauses or resumes the relay. Call it after StartRelay and whenever an argument changes.
func (r *Relay) SetConditions(isCharging, isMetered bool) {
	if (isCharging || r.config.RunsOnBattery) && (!isMetered || r.config.RunsOnMeteredNetwork) {
		r.relay.Resume()
	} else {
		r.relay.Pause()
	}
}

// GetState returns a volunteer.State, such as "relaying" or "paused".
func (r *Relay) GetState() string { return string(r.relay.GetStatus().State) }

// GetStatusJSON returns the object "relay" of `lirra status --json`.
func (r *Relay) GetStatusJSON() string { return encodeStatus(r.relay.GetStatus()) }

// Stop leaves the network, which takes about one second.
func (r *Relay) Stop() error { return r.relay.Close() }

func encodeStatus(status any) string {
	encoded, _ := json.Marshal(status) // A status holds only strings, numbers and times.
	return string(encoded)
}
