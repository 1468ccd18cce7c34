package machine

// TrafficCounts holds byte counts at the IP layer.
type TrafficCounts struct{ SentBytes, ReceivedBytes uint64 }

// TrafficMeter is a Socket that knows what its TCP adds to the stream: headers, acknowledgments and retransmissions.
type TrafficMeter interface {
	// MeasureTraffic returns the totals of the connection, or zeros after an error.
	MeasureTraffic(ipHeaderSize uint64) TrafficCounts
}
