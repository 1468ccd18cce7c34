package egress

import (
	"errors"
	"slices"
	"syscall"

	"lirra.example/lirra/internal/gateway/egress/dns"
	"lirra.example/lirra/internal/wire"
)

// reasonPrecedence orders the failures of a target's addresses from least to most informative.
var reasonPrecedence = []wire.Reason{
	wire.ReasonNetworkUnreachable, wire.ReasonNameNotResolved, wire.ReasonResolverFailed, wire.ReasonUserLimit, wire.ReasonHostUnreachable, wire.ReasonEgressDenied,
	wire.ReasonConnectTimeout, wire.ReasonOverloaded, wire.ReasonConnectionRefused,
}

func selectReason(first, second wire.Reason) wire.Reason {
	if slices.Index(reasonPrecedence, first) > slices.Index(reasonPrecedence, second) {
		return first
	}
	return second
}

func classifyResolverError(err error) wire.Reason {
	switch {
	case err == nil:
		return wire.ReasonNameNotResolved
	case errors.Is(err, dns.ErrQueueFull):
		return wire.ReasonUserLimit
	case wire.ClassifySocketError(err) == wire.ReasonOverloaded && !errors.Is(err, syscall.EADDRNOTAVAIL):
		// For a UDP socket, EADDRNOTAVAIL means that the host has no address of the server's family.
		return wire.ReasonOverloaded
	default:
		return wire.ReasonResolverFailed
	}
}
