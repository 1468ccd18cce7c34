package daemon

import (
	"lirra.example/lirra/internal/app/admin"
	"lirra.example/lirra/internal/latency"
	"lirra.example/lirra/internal/transport"
	"math"
)

const manifestSerialHelp = "Serial of the manifest in use."

// CollectMetrics implements lifecycle.Details.
func (s *DirectoryStatus) CollectMetrics(samples admin.Samples) {
	samples.AddGauge("manifest_serial", int64(s.ManifestSerial), manifestSerialHelp)
	samples.AddGauge("connections", int64(s.ConnectionCount), "Open TCP connections.")
	samples.AddGauge("cells", int64(s.CellCount), "Gateways that are pushing relay tables.")
	samples.AddGauge("relays", int64(s.Total.RelayCount), "Relays in the live cells.")
	samples.AddCounter("lookups", s.LookupCount, "Senders' candidate lookups.")
	samples.AddCounter("refusals", s.RefusalCount, "Senders' requests refused with a retry delay.")
	samples.AddCounter("introductions", s.IntroductionCount, "Introductions queued for gateways.")
	samples.AddCounter("evicted_connections", s.EvictedConnectionCount, "Connections closed at the connection limit.")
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
	s.AddCounter("broken_flows", counters.BrokenFlows, "Flows that the network ended after their open, or that lost bytes of an application which did not abort. A refusal that loses bytes counts here too.")
	s.AddCounter("resumed_flows", counters.ResumedFlows, "Flows that continued after a crash or an upgrade of their gateway.")
	s.AddCounter("reset_flows", counters.ResetFlows, "Other accepted flows that the application or the origin reset.")
}

// CollectMetrics implements lifecycle.Details.
func (s *SenderStatus) CollectMetrics(samples admin.Samples) {
	var flowCount, relayCount int
	for _, destination := range s.Destinations {
		flowCount += destination.FlowCount
		relayCount += len(destination.Relays)
	}
	window := s.Counters.Window
	samples.AddGauge("flows", int64(flowCount), "Open flows.")
	samples.AddGauge("window_relays", int64(relayCount), "Relays in all windows.")
	samples.AddCounter("lookups", window.Lookups, "Candidate lookups.")
	samples.AddCounter("offers", window.Offers, "Messages in which a gateway offered relays.")
	samples.AddCounter("offer_bytes", window.OfferBytes, "Bytes of the relays that gateways offered.")
	samples.AddCounter("attaches", window.Attaches, "Relay attachments.")
	samples.AddCounter("blackhole_evictions", window.BlackholeEvictions, "Relays evicted because they sent receipts but did not deliver.")
	samples.AddCounter("dead_evictions", window.DeadEvictions, "Relays evicted because they stopped responding.")
	samples.AddCounter("proxy_connections", s.Proxy.AcceptedConnections, "Connections accepted from applications.")
	samples.AddCounter("proxy_malformed_requests", s.Proxy.MalformedRequests, "Malformed SOCKS5 and HTTP requests.")
	samples.AddCounter("proxy_authentication_failures", s.Proxy.AuthenticationFailures, "Proxy requests without the correct password.")
	samples.AddCounter("proxy_dropped_datagrams", s.Proxy.DroppedDatagrams, "UDP ASSOCIATE datagrams that were malformed, fragmented or from another client.")
	collectTransport(samples, s.Counters.Transport)
}

// CollectMetrics implements lifecycle.Details.
func (s *GatewayStatus) CollectMetrics(samples admin.Samples) {
	samples.AddGauge("manifest_serial", int64(s.ManifestSerial), manifestSerialHelp)
	samples.AddCounter("crashes", uint64(s.CrashCount), "Crashes of the serving process since the main process started.")
	samples.AddGauge("sessions", int64(s.SessionCount), "Open sessions.")
	samples.AddGauge("flows", int64(s.FlowCount), "Open flows.")
	samples.AddGauge("max_flows", int64(s.MaxFlowCount), "Flow limit, after lowering it to fit the descriptor limit.")
	samples.AddGauge("buffered_bytes", s.BufferedBytes, "Memory in flow buffers.")
	samples.AddGauge("relays", int64(s.Cell.RelayCount), "Relays in the cell.")
	samples.AddGauge("excluded_relays", int64(s.Cell.ExcludedRelayCount), "Relays that are not offered to users because they failed to deliver.")
	samples.AddGauge("capacity_bytes_per_second", int64(s.Cell.Capacity), "Estimated capacity of the cell's relays.")
	samples.AddGauge("load_bytes_per_second", int64(s.Cell.Load), "Traffic through the cell's relays.")
	samples.AddBoolean("saturated", s.Saturated, "1 while the cell refuses flows for lack of relay capacity.")
	samples.AddBoolean("impaired", s.Impaired, "1 while the gateway's own machine or link delays its traffic.")
	samples.AddGauge("delay_microseconds", s.Cell.Delay.Microseconds(), "Mean delay that the gateway's own machine or link adds.")
	samples.AddGauge("weight_percent", int64(math.Round(100*s.Cell.Weight)), "Share of the users, relative to that of a healthy gateway.")
	samples.AddBoolean("draining", s.Draining, "1 during a drain.")
	samples.AddBoolean("spare", s.Cell.Spare, "1 while the gateway stays without users and relays, because its region has few relays.")
	samples.AddCounter("handshakes", s.HandshakeCount, "Session handshakes.")
	samples.AddCounter("blackholes", s.BlackholeCount, "Blackhole verdicts on relays.")
	samples.AddGauge("silent_relays", int64(s.Cell.Health.SilentRelayCount), "Relays that are still listed, but whose heartbeats have stopped.")
	addHistogram := func(name string, phase latency.Phase, help string) {
		samples.AddHistogram(name, latency.Bounds[:], s.Latency[phase].Counts[:], s.Latency[phase].SumSeconds, help)
	}
	addHistogram("connect", latency.Connect, "Time from the arrival of a TCP flow's open until the origin accepted it.")
	addHistogram("first_byte", latency.FirstByte, "Time from the arrival of one of a flow's first requests until the origin's first byte.")
	addHistogram("short_response", latency.Delivery, "Time from the origin's first byte of a response below 64 KiB until the sender confirmed the last one.")
	var sentCount, receivedCount, droppedCount uint64
	for _, loop := range s.Loops {
		sentCount += loop.SentDatagrams
		receivedCount += loop.ReceivedDatagrams
		droppedCount += loop.DroppedDatagrams
	}
	samples.AddCounter("socket_sent_datagrams", sentCount, "Datagrams sent, including the relay protocol.")
	samples.AddCounter("socket_received_datagrams", receivedCount, "Datagrams received, including the relay protocol.")
	samples.AddCounter("socket_dropped_datagrams", droppedCount, "Datagrams that could not be sent.")
	collectTransport(samples, s.Transport)
}
