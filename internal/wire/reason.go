package wire

// Reason says why a flow was refused or broken.
type Reason uint8

// The reasons. Their values are part of the wire format.
const (
	// ReasonNone marks a successful open or a clean end.
	ReasonNone Reason = iota
	ReasonAborted
	ReasonConnectionReset
	ReasonConnectionRefused
	ReasonHostUnreachable
	ReasonNetworkUnreachable
	ReasonNameNotResolved
	ReasonConnectTimeout
	ReasonEgressDenied
	ReasonOverloaded
	ReasonUserLimit
	ReasonDraining
	ReasonStalled
	ReasonGatewayUnreachable
	ReasonSessionLost
	ReasonUnauthorized
	ReasonVersionMismatch
	ReasonProtocolViolation
	ReasonShutdown
	ReasonResolverFailed
	// ReasonGatewayFull refuses an open that another gateway has room for. Applications get ReasonOverloaded instead.
	ReasonGatewayFull
	// ReasonRestarted ends a flow that the gateway's next process cannot continue.
	ReasonRestarted
)

func (r Reason) String() string {
	return getEnumName(r, "none", "aborted by the application", "connection reset", "connection refused",
		"host unreachable", "network unreachable", "name not resolved", "connect timeout",
		"denied by the egress policy", "overloaded", "user limit reached", "gateway draining", "stalled",
		"gateway unreachable", "session lost", "credential rejected", "protocol version mismatch",
		"protocol violation", "shutdown", "name server failure", "gateway full", "gateway restarted")
}
