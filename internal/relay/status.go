package relay

import (
	"cmp"
	"net/netip"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// Counters are totals since New.
type Counters struct {
	// ForwardedBytes counts the UDP payload of ForwardedPackets, in both directions.
	ForwardedBytes, ForwardedPackets uint64
	// SentBytes counts all sent datagrams, each with wire.IPOverhead.
	SentBytes uint64
	// TrafficBytes counts all sent and received datagrams with their IP and UDP headers.
	TrafficBytes uint64
	// DroppedPackets exceeded the queue limit or the traffic limit.
	DroppedPackets uint64
	// RejectedPackets were malformed, unauthenticated or not part of an attachment.
	RejectedPackets uint64
	// ServedSenderCount counts the distinct senders to which the gateway has sent, as far as addresses distinguish them.
	ServedSenderCount uint64
	// RefusedAttachCount counts the requests that exceeded the admission limit.
	RefusedAttachCount uint64
	// RegistrationCount counts the accepted registrations.
	RegistrationCount uint64
	// TraversalProbeCount counts the probes to senders behind symmetric NATs.
	TraversalProbeCount uint64
}

// Status is a snapshot of a Relay.
type Status struct {
	ID wire.RelayID
	// Gateway is zero while the relay has none.
	Gateway     wire.GatewayID
	GatewayName string
	// Registered means that Gateway has answered within the last 6 s.
	Registered bool
	Paused     bool
	// Reachability and ObservedAddress are the gateway's view of the relay, in IPv4 unless it has only IPv6.
	Reachability    wire.Reachability
	ObservedAddress netip.AddrPort
	// IPv6Endpoint is zero unless the relay and its gateway have IPv6.
	IPv6Endpoint wire.Endpoint
	// HasTemporaryKey means that ID is not that of Config.Key, which another running relay uses.
	HasTemporaryKey bool
	AttachmentCount int
	QueuedBytes     int
	// UnansweredIntroductionCount counts the hole punches since a sender last reached the relay.
	UnansweredIntroductionCount int
	// Rate is the lower of the configured rate and the gateway's shaping rate, or zero.
	Rate wire.Rate
	// LastError describes the last failed attempt since the last accepted registration.
	LastError string
	Counters  Counters
}

// GetTrafficBytes returns Counters.TrafficBytes.
func (r *Relay) GetTrafficBytes() uint64 { return r.counters.TrafficBytes }

// GetStatus returns the current Status.
func (r *Relay) GetStatus(now machine.Time) Status {
	status := Status{
		ID:              r.id,
		HasTemporaryKey: r.hasTemporaryKey,
		Paused:          r.isPaused,
		AttachmentCount: r.attachments.getCount(),
		QueuedBytes:     r.shaper.queuedBytes,
		Rate:            r.shaper.rate,
		LastError:       r.lastError,
		Counters:        r.counters,
	}
	status.UnansweredIntroductionCount = r.admission.unansweredIntroductionCount
	if link := r.link; link != nil {
		status.Gateway, status.GatewayName, status.Registered = link.gateway.ID, link.gateway.Name, !link.isSilent(now)
		status.IPv6Endpoint = link.classifications[wire.IPv6].listed
		first := cmp.Or(link.classifications[wire.IPv4].listed, status.IPv6Endpoint)
		status.Reachability, status.ObservedAddress = first.Reachability, first.Address
	}
	return status
}
