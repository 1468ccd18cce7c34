package cli

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/volunteer"
)

// maxEventRowCount limits the evictions and broken flows in the text. The JSON has all that the node keeps.
const maxEventRowCount = 8

// writeReports writes the details of one node, or one row for each of several nodes.
func writeReports(output io.Writer, reports []nodeReport) error {
	t := newTable(output)
	if len(reports) == 1 {
		t.addDetails(reports[0].Status)
		return t.Flush()
	}
	t.addRow("NODE", "ADMIN", "STATE", "ACTIVITY")
	for _, report := range reports {
		if report.Status == nil {
			t.addRow(report.Name, report.Admin, "no answer", "")
		} else {
			t.addRow(cmp.Or(report.Name, string(report.Role)), report.Admin, describeState(report.Status), describeActivity(report.Status))
		}
	}
	t.addHeader("For details, select one node by its role or with --admin.")
	return t.Flush()
}

func describeState(status *daemon.Status) string {
	switch {
	case status.Relay != nil:
		return string(status.Relay.State)
	case status.Sender != nil && status.Sender.Connected:
		return "connected"
	case status.Sender != nil:
		return "not connected (" + status.Sender.LastError + ")"
	case status.Ready:
		return "ready"
	default:
		return "not ready (" + status.NotReadyReason + ")"
	}
}

func describeActivity(status *daemon.Status) string {
	switch {
	case status.Relay != nil:
		return fmt.Sprintf("relayed: %s, users: %d", config.FormatSize(status.Relay.ForwardedBytes), status.Relay.ActiveUserCount)
	case status.Sender != nil:
		return describeTraffic(status.Sender.Counters.Transport)
	case status.Gateway != nil:
		return fmt.Sprintf("relays: %d, sessions: %d, flows: %d", status.Gateway.Cell.RelayCount, status.Gateway.SessionCount, status.Gateway.FlowCount)
	case status.Directory != nil:
		return fmt.Sprintf("cells: %d, lookups: %d", status.Directory.CellCount, status.Directory.LookupCount)
	default:
		return ""
	}
}

func describeTraffic(counters transport.Counters) string {
	return fmt.Sprintf("%s sent, %s received", config.FormatSize(counters.SentBytes), config.FormatSize(counters.ReceivedBytes))
}

func formatTime(timestamp machine.Time) string {
	return time.Unix(0, int64(timestamp)).Format(time.DateTime)
}

func (t table) addDetails(status *daemon.Status) {
	t.addField("Node", "%s %s, up %s", status.Role, status.Version, time.Since(status.StartTime).Round(time.Second))
	t.addRow("State", describeState(status))
	addNonzeroRows(t, "Warning", status.Warnings...)
	t.addRow("Listen address", status.ListenAddress)
	switch {
	case status.Sender != nil:
		t.addSender(status.Sender)
	case status.Relay != nil:
		t.addRelay(status.Relay)
	case status.Gateway != nil:
		t.addGateway(status.Gateway)
	case status.Directory != nil:
		t.addDirectory(status.Directory)
	}
}

func (t table) addTransport(counters transport.Counters) {
	t.addRow("Traffic", describeTraffic(counters))
	t.addField("Flows", "%d opened, %d finished, %d refused, %d broken", counters.OpenedFlows, counters.FinishedFlows, counters.RefusedFlows, counters.BrokenFlows)
}

func (t table) addSender(status *daemon.SenderStatus) {
	for _, address := range status.ForwardAddresses {
		t.addRow("Forwarded port", address)
	}
	if status.Connected {
		t.addField("Exit", "%s, region %s, round trip %v", status.Gateway, cmp.Or(status.Region, "none"), status.RTT.Round(time.Millisecond))
	}
	t.addRow("Reachability", status.Reachability)
	t.addTransport(status.Counters.Transport)
	for _, destination := range status.Destinations {
		t.addDestination(destination)
	}
	if len(status.BrokenFlows) > 0 {
		t.addHeader("FLOW BROKEN AT", "DELIVERED BYTES", "REASON")
	}
	for _, flow := range status.BrokenFlows[max(0, len(status.BrokenFlows)-maxEventRowCount):] {
		t.addRow(formatTime(flow.Time), flow.DeliveredOffset, flow.Reason)
	}
}

func (t table) addDestination(destination sender.DestinationStatus) {
	t.addHeader("GATEWAY", "REGION", "DELIVERING", "OPEN FLOWS")
	t.addRow(destination.Gateway, destination.Region, destination.Connected, destination.FlowCount)
	// The gateway holds the state, limit and rate of the download direction.
	t.addHeader("RELAY", "STATE", "LIMIT", "IN FLIGHT", "RTT", "UPLOAD DELIVERY RATE", "DOWNLOAD RATE", "SENT", "RECEIVED")
	for _, relay := range destination.Relays {
		t.addRow(relay.Relay, relay.State, config.FormatSize(relay.LimitBytes), config.FormatSize(relay.InFlightBytes), relay.RTT.Round(100*time.Microsecond),
			config.FormatRate(relay.DeliveryRate), config.FormatRate(relay.ReceiveRate), config.FormatSize(relay.SentBytes), config.FormatSize(relay.ReceivedBytes))
	}
	if len(destination.Evictions) > 0 {
		t.addHeader("EVICTED AT", "RELAY", "VERDICT")
	}
	for _, eviction := range destination.Evictions[max(0, len(destination.Evictions)-maxEventRowCount):] {
		t.addRow(formatTime(eviction.Time), eviction.Relay, eviction.Verdict)
	}
}

func (t table) addRelay(status *volunteer.Status) {
	if status.LastError != "" {
		t.addRow("Last error", status.LastError)
	}
	if status.State == volunteer.StateNotReachable {
		t.addRow("Advice", "set --port-mapping, or forward the UDP port on the router")
	}
	t.addRow("Relay ID", status.RelayID)
	t.addRow("Gateway", status.Gateway)
	t.addRow("Public address", status.PublicAddress)
	t.addRow("Reachability", status.Reachability)
	t.addRow("Port mapping", status.PortMapping)
	t.addRow("Relayed", config.FormatSize(status.ForwardedBytes))
	t.addField("Users", "%d attached, %d served", status.ActiveUserCount, status.ServedUserCount)
	if status.RateBytesPerSecond > 0 {
		t.addRow("Rate limit", config.FormatRate(status.RateBytesPerSecond))
	}
	if status.DataCapBytes > 0 {
		t.addField("Data cap", "%s of %s used, resets %s", config.FormatSize(status.DataUsedBytes), config.FormatSize(status.DataCapBytes), status.DataCapResetTime.Format(time.DateTime))
	}
}

func (t table) addLoad(cell discovery.CellSummary) {
	t.addField("Relays", "%d, of which %d excluded", cell.RelayCount, cell.ExcludedRelayCount)
	t.addField("Load", "%s of %s", config.FormatRate(cell.Load), config.FormatRate(cell.Capacity))
}

func (t table) addGateway(status *daemon.GatewayStatus) {
	t.addRow("Name", status.Name)
	t.addRow("Manifest serial", status.ManifestSerial)
	t.addLoad(status.Cell)
	t.addRow("Saturated", status.Saturated)
	t.addRow("Impaired", status.Impaired)
	t.addRow("Sessions", status.SessionCount)
	t.addField("Open flows", "%d of %d", status.FlowCount, status.MaxFlowCount)
	t.addRow("Buffered", config.FormatSize(status.BufferedBytes))
	t.addTransport(status.Transport)
}

func (t table) addDirectory(status *directory.Status) {
	t.addRow("Manifest serial", status.ManifestSerial)
	t.addRow("Lookups", status.LookupCount)
	t.addLoad(status.Total)
	t.addHeader("GATEWAY ID", "RELAYS", "USERS", "FLOWS", "LOAD", "CAPACITY", "SATURATED", "DRAINING")
	for _, cell := range status.Cells {
		t.addRow(cell.Gateway, cell.RelayCount, cell.UserCount, cell.FlowCount, config.FormatRate(cell.Load), config.FormatRate(cell.Capacity), cell.Saturated, cell.Draining)
	}
}
