package daemon

import (
	"strconv"

	"lirra.example/lirra/internal/app/admin"
	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/volunteer"
)

const manifestSerialHelp = "Serial of the manifest in use."

// collectMetrics adds the metrics of a node. docs/metrics.md lists them.
func collectMetrics(samples admin.Samples, status Status) {
	labels := map[string]string{"role": string(status.Role), "version": status.Version, "protocol": strconv.Itoa(wire.ProtocolVersion)}
	samples.AddInfo("lirra_build_info", labels, "Always 1, with the labels role, version and protocol.")
	samples.AddCounter("lirra_dropped_log_records", status.DroppedLogRecords, "Log records lost because standard error was blocked or closed.")
	samples = samples.WithPrefix("lirra_" + string(status.Role) + "_")
	samples.AddBoolean("ready", status.Ready, "1 if /readyz succeeds.")
	switch status.Role {
	case RoleSender:
		collectSender(samples, status.Sender)
	case RoleRelay:
		collectRelay(samples, status.Relay)
	case RoleGateway:
		collectGateway(samples, status.Gateway)
	case RoleDirectory:
		collectDirectory(samples, status.Directory)
	}
}

func collectDirectory(s admin.Samples, status *directory.Status) {
	s.AddGauge("manifest_serial", int64(status.ManifestSerial), manifestSerialHelp)
	s.AddGauge("connections", int64(status.ConnectionCount), "Open TCP connections.")
	s.AddGauge("cells", int64(status.CellCount), "Gateways that are pushing relay tables.")
	s.AddGauge("relays", int64(status.Total.RelayCount), "Relays in the live cells.")
	s.AddCounter("lookups", status.LookupCount, "Senders' candidate lookups.")
	s.AddCounter("refusals", status.RefusalCount, "Senders' requests refused with a retry delay.")
	s.AddCounter("introductions", status.IntroductionCount, "Introductions queued for gateways.")
	s.AddCounter("evicted_connections", status.EvictedConnectionCount, "Connections closed at the connection limit.")
}

func collectTransport(s admin.Samples, counters transport.Counters) {
	s.AddCounter("sent_packets", counters.SentPackets, "Session packets sent.")
	s.AddCounter("sent_bytes", counters.SentBytes, "Bytes in the session packets sent.")
	s.AddCounter("received_packets", counters.ReceivedPackets, "Session packets received.")
	s.AddCounter("received_bytes", counters.ReceivedBytes, "Bytes in the session packets received.")
	s.AddCounter("rejected_packets", counters.RejectedPackets, "Malformed, forged and replayed datagrams.")
	s.AddCounter("lost_packets", counters.LostPackets, "Sent packets declared lost.")
	s.AddCounter("resent_bytes", counters.ResentBytes, "Flow bytes retransmitted.")
	s.AddCounter("redundant_bytes", counters.RedundantBytes, "Bytes sent as copies and repair symbols.")
	s.AddCounter("delivered_bytes", counters.DeliveredBytes, "Flow bytes that the TCP peer at the far end acknowledged.")
	s.AddCounter("opened_flows", counters.OpenedFlows, "Flows that an origin accepted.")
	s.AddCounter("finished_flows", counters.FinishedFlows, "Flows that ended cleanly.")
	s.AddCounter("refused_flows", counters.RefusedFlows, "Flows that failed before an origin accepted them.")
	s.AddCounter("broken_flows", counters.BrokenFlows, "Accepted flows that ended with a reset.")
}

func collectSender(s admin.Samples, status *SenderStatus) {
	var flowCount, relayCount int
	for _, destination := range status.Destinations {
		flowCount += destination.FlowCount
		relayCount += len(destination.Relays)
	}
	window := status.Counters.Window
	s.AddGauge("flows", int64(flowCount), "Open flows.")
	s.AddGauge("window_relays", int64(relayCount), "Relays in all windows.")
	s.AddCounter("lookups", window.Lookups, "Candidate lookups.")
	s.AddCounter("attaches", window.Attaches, "Relay attachments.")
	s.AddCounter("blackhole_evictions", window.BlackholeEvictions, "Relays evicted because they sent receipts but did not deliver.")
	s.AddCounter("dead_evictions", window.DeadEvictions, "Relays evicted because they stopped responding.")
	s.AddCounter("proxy_connections", status.Proxy.AcceptedConnections, "Connections accepted from applications.")
	s.AddCounter("proxy_malformed_requests", status.Proxy.MalformedRequests, "Malformed SOCKS5 and HTTP requests.")
	s.AddCounter("proxy_authentication_failures", status.Proxy.AuthenticationFailures, "Proxy requests without the correct password.")
	s.AddCounter("proxy_dropped_datagrams", status.Proxy.DroppedDatagrams, "UDP ASSOCIATE datagrams that were malformed, fragmented or from another client.")
	collectTransport(s, status.Counters.Transport)
}

func collectRelay(s admin.Samples, status *volunteer.Status) {
	s.AddGauge("users", int64(status.ActiveUserCount), "Attached users.")
	s.AddGauge("rate_limit_bytes_per_second", status.RateBytesPerSecond, "Configured rate, or 0.")
	s.AddGauge("data_cap_bytes", status.DataCapBytes, "Configured data cap, or 0.")
	s.AddGauge("data_used_bytes", status.DataUsedBytes, "Bytes counted toward the data cap in this period.")
	s.AddCounter("served_users", status.ServedUserCount, "Users served, counted once per attachment.")
	s.AddCounter("forwarded_bytes", status.ForwardedBytes, "UDP payload bytes forwarded in both directions.")
	s.AddCounter("forwarded_packets", status.ForwardedPackets, "Datagrams forwarded in both directions.")
	s.AddCounter("dropped_packets", status.DroppedPackets, "Datagrams dropped by the rate limit or the data cap.")
	s.AddCounter("rejected_packets", status.RejectedPackets, "Datagrams that were malformed or from an unknown source.")
	s.AddCounter("refused_attaches", status.RefusedAttachCount, "Attach requests above the user limit.")
}

func collectGateway(s admin.Samples, status *GatewayStatus) {
	s.AddGauge("manifest_serial", int64(status.ManifestSerial), manifestSerialHelp)
	s.AddGauge("sessions", int64(status.SessionCount), "Open sessions.")
	s.AddGauge("flows", int64(status.FlowCount), "Open flows.")
	s.AddGauge("max_flows", int64(status.MaxFlowCount), "Flow limit, after lowering it to fit the descriptor limit.")
	s.AddGauge("buffered_bytes", status.BufferedBytes, "Memory in flow buffers.")
	s.AddGauge("relays", int64(status.Cell.RelayCount), "Relays in the cell.")
	s.AddGauge("excluded_relays", int64(status.Cell.ExcludedRelayCount), "Relays that are not offered to users because they failed to deliver.")
	s.AddGauge("capacity_bytes_per_second", int64(status.Cell.Capacity), "Estimated capacity of the cell's relays.")
	s.AddGauge("load_bytes_per_second", int64(status.Cell.Load), "Traffic through the cell's relays.")
	s.AddBoolean("saturated", status.Saturated, "1 while the cell refuses flows for lack of relay capacity.")
	s.AddBoolean("impaired", status.Impaired, "1 if the gateway's own machine or link has limited the cell in the last minute.")
	s.AddBoolean("draining", status.Draining, "1 during a drain.")
	s.AddCounter("handshakes", status.HandshakeCount, "Session handshakes.")
	s.AddCounter("blackholes", status.BlackholeCount, "Blackhole verdicts on relays.")
	var sentCount, receivedCount, droppedCount uint64
	for _, loop := range status.Loops {
		sentCount += loop.SentDatagrams
		receivedCount += loop.ReceivedDatagrams
		droppedCount += loop.DroppedDatagrams
	}
	s.AddCounter("socket_sent_datagrams", sentCount, "Datagrams sent, including the relay protocol.")
	s.AddCounter("socket_received_datagrams", receivedCount, "Datagrams received, including the relay protocol.")
	s.AddCounter("socket_dropped_datagrams", droppedCount, "Datagrams that could not be sent.")
	collectTransport(s, status.Transport)
}
