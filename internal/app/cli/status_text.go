package cli

import (
	"cmp"
	"fmt"
	"time"

	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/app/relayapp"
	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/transport"
)

// maxEventRowCount limits the evictions and broken flows in the text. The JSON has all that the node keeps.
const maxEventRowCount = 8

var describers = map[lifecycle.Role]cmdline.Describer{
	lifecycle.RoleRelay:     relayapp.Describer,
	lifecycle.RoleSender:    cmdline.NewDescriber(summarizeSender, addSender),
	lifecycle.RoleGateway:   cmdline.NewDescriber(summarizeGateway, addGateway),
	lifecycle.RoleDirectory: cmdline.NewDescriber(summarizeDirectory, addDirectory),
}

func summarizeSender(status *daemon.SenderStatus) cmdline.Summary {
	summary := cmdline.Summary{State: "connected", Activity: describeTraffic(status.Counters.Transport)}
	if !status.Connected {
		summary.State = "not connected (" + status.LastError + ")"
	}
	return summary
}

func summarizeGateway(status *daemon.GatewayStatus) cmdline.Summary {
	return cmdline.Summary{Activity: fmt.Sprintf("relays: %d, sessions: %d, flows: %d", status.Cell.RelayCount, status.SessionCount, status.FlowCount)}
}

func summarizeDirectory(status *directory.Status) cmdline.Summary {
	return cmdline.Summary{Activity: fmt.Sprintf("cells: %d, lookups: %d", status.CellCount, status.LookupCount)}
}

func describeTraffic(counters transport.Counters) string {
	return fmt.Sprintf("%s sent, %s received", config.FormatSize(counters.SentBytes), config.FormatSize(counters.ReceivedBytes))
}

func formatTime(timestamp machine.Time) string {
	return time.Unix(0, int64(timestamp)).Format(time.DateTime)
}

func addTransport(t cmdline.Table, counters transport.Counters) {
	t.AddRow("Traffic", describeTraffic(counters))
	t.AddField("Flows", "%d opened, %d finished, %d reset, %d refused, %d broken", counters.OpenedFlows, counters.FinishedFlows, counters.ResetFlows, counters.RefusedFlows, counters.BrokenFlows)
}

func addSender(t cmdline.Table, status *daemon.SenderStatus) {
	for _, address := range status.ForwardAddresses {
		t.AddRow("Forwarded port", address)
	}
	if status.Connected {
		t.AddField("Exit", "%s, region %s, round trip %v", status.Gateway, cmp.Or(status.Region, "none"), status.RTT.Round(time.Millisecond))
	}
	if status.Advice != "" {
		t.AddRow("Advice", status.Advice)
	}
	t.AddRow("Reachability", status.Reachability)
	addTransport(t, status.Counters.Transport)
	for _, destination := range status.Destinations {
		addDestination(t, destination)
	}
	if len(status.Routes) > 0 {
		t.AddHeader("ROUTE", "REGION")
	}
	for _, route := range status.Routes {
		t.AddRow(route.Domain, route.Region)
	}
	if len(status.BrokenFlows) > 0 {
		t.AddHeader("FLOW BROKEN AT", "SITE", "BYTES RECEIVED", "UPLOAD BYTES DELIVERED", "REASON")
	}
	for _, flow := range status.BrokenFlows[max(0, len(status.BrokenFlows)-maxEventRowCount):] {
		t.AddRow(formatTime(flow.Time), flow.Site, flow.ReceivedBytes, flow.DeliveredOffset, flow.Reason+". "+flow.Advice)
	}
}

func addDestination(t cmdline.Table, destination sender.DestinationStatus) {
	t.AddHeader("GATEWAY", "REGION", "DELIVERING", "OPEN FLOWS")
	t.AddRow(destination.Gateway, destination.Region, destination.Connected, destination.FlowCount)
	// The gateway holds the state, limit and rate of the download direction.
	t.AddHeader("RELAY", "STATE", "LIMIT", "IN FLIGHT", "RTT", "UPLOAD DELIVERY RATE", "DOWNLOAD RATE", "SENT", "RECEIVED")
	for _, relay := range destination.Relays {
		t.AddRow(relay.Relay, relay.State, config.FormatSize(relay.LimitBytes), config.FormatSize(relay.InFlightBytes), relay.RTT.Round(100*time.Microsecond),
			config.FormatRate(relay.DeliveryRate), config.FormatRate(relay.ReceiveRate), config.FormatSize(relay.SentBytes), config.FormatSize(relay.ReceivedBytes))
	}
	if len(destination.Evictions) > 0 {
		t.AddHeader("EVICTED AT", "RELAY", "VERDICT")
	}
	for _, eviction := range destination.Evictions[max(0, len(destination.Evictions)-maxEventRowCount):] {
		t.AddRow(formatTime(eviction.Time), eviction.Relay, eviction.Verdict)
	}
}

func addLoad(t cmdline.Table, cell discovery.CellSummary) {
	t.AddField("Relays", "%d, of which %d excluded", cell.RelayCount, cell.ExcludedRelayCount)
	t.AddField("Load", "%s of %s", config.FormatRate(cell.Load), config.FormatRate(cell.Capacity))
}

func addGateway(t cmdline.Table, status *daemon.GatewayStatus) {
	t.AddRow("Name", status.Name)
	t.AddRow("Manifest serial", status.ManifestSerial)
	addLoad(t, status.Cell)
	t.AddRow("Saturated", status.Saturated)
	t.AddRow("Impaired", status.Impaired)
	t.AddRow("Spare", status.Cell.Spare)
	t.AddField("Weight", "%.0f%%, at a delay of %.1f ms", 100*status.Cell.Weight, 1000*status.Cell.Delay.Seconds())
	t.AddRow("Sessions", status.SessionCount)
	t.AddField("Open flows", "%d of %d", status.FlowCount, status.MaxFlowCount)
	t.AddRow("Buffered", config.FormatSize(status.BufferedBytes))
	addTransport(t, status.Transport)
}

func addDirectory(t cmdline.Table, status *directory.Status) {
	t.AddRow("Manifest serial", status.ManifestSerial)
	t.AddRow("Lookups", status.LookupCount)
	addLoad(t, status.Total)
	t.AddHeader("GATEWAY ID", "RELAYS", "USERS", "FLOWS", "LOAD", "CAPACITY", "SATURATED", "DRAINING")
	for _, cell := range status.Cells {
		t.AddRow(cell.Gateway, cell.RelayCount, cell.UserCount, cell.FlowCount, config.FormatRate(cell.Load), config.FormatRate(cell.Capacity), cell.Saturated, cell.Draining)
	}
}
