package relayapp

import (
	"fmt"
	"time"

	"lirra.example/lirra/internal/app/admin"
	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/volunteer"
)

// Status is the relay's part of a lifecycle.Status.
type Status struct {
	volunteer.Status
	// SettingsPath, unless empty, is the page of the admin port that changes the limits.
	SettingsPath string `json:"settings_path,omitempty"`
}

// CollectMetrics implements lifecycle.Details.
func (s *Status) CollectMetrics(samples admin.Samples) {
	samples.AddGauge("users", int64(s.ActiveUserCount), "Attached users.")
	samples.AddGauge("rate_limit_bytes_per_second", s.RateBytesPerSecond, "Configured rate, or 0.")
	samples.AddGauge("data_cap_bytes", s.DataCapBytes, "Configured data cap, or 0.")
	samples.AddGauge("data_used_bytes", s.DataUsedBytes, "Bytes counted toward the data cap in this period.")
	samples.AddCounter("served_users", s.ServedUserCount, "Users served, counted once per address.")
	samples.AddCounter("forwarded_bytes", s.ForwardedBytes, "UDP payload bytes forwarded in both directions.")
	samples.AddCounter("forwarded_packets", s.ForwardedPackets, "Datagrams forwarded in both directions.")
	samples.AddCounter("dropped_packets", s.DroppedPackets, "Datagrams dropped by the rate limit or the data cap.")
	samples.AddCounter("rejected_packets", s.RejectedPackets, "Datagrams that were malformed or from an unknown source.")
	samples.AddCounter("refused_attaches", s.RefusedAttachCount, "Attach requests above the user limit.")
}

// Describer formats a relay for the status command.
var Describer = cmdline.NewDescriber(func(status *volunteer.Status) cmdline.Summary {
	return cmdline.Summary{State: string(status.State), Activity: fmt.Sprintf("relayed: %s, users: %d", config.FormatSize(status.ForwardedBytes), status.ActiveUserCount)}
}, addRelay)

func addRelay(t cmdline.Table, status *volunteer.Status) {
	if status.LastError != "" {
		t.AddRow("Last error", status.LastError)
	}
	if status.State == volunteer.StateNotReachable {
		t.AddRow("Advice", "enable PCP, NAT-PMP or UPnP on the router and leave --port-mapping on, or forward the UDP port")
	}
	t.AddRow("Relay ID", status.RelayID)
	t.AddRow("Gateway", status.Gateway)
	t.AddRow("Public address", status.PublicAddress)
	t.AddRow("Reachability", status.Reachability)
	if status.IPv6Address != "" && status.IPv6Address != status.PublicAddress {
		t.AddField("IPv6", "%s (%s)", status.IPv6Address, status.IPv6Reachability)
	}
	t.AddRow("Port mapping", status.PortMapping)
	t.AddRow("Relayed", config.FormatSize(status.ForwardedBytes))
	t.AddField("Users", "%d attached, %d served", status.ActiveUserCount, status.ServedUserCount)
	if status.RateBytesPerSecond > 0 {
		t.AddRow("Rate limit", config.FormatRate(status.RateBytesPerSecond))
	}
	if status.DataCapBytes > 0 {
		t.AddField("Data cap", "%s of %s used, resets %s", config.FormatSize(status.DataUsedBytes), config.FormatSize(status.DataCapBytes), status.DataCapResetTime.Format(time.DateTime))
	}
}
