package proxy

import (
	"errors"
	"net/http"

	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/wire"
)

// classifyFailure returns the SOCKS5 reply code and the HTTP status for a failed open.
func classifyFailure(err error) (socksCode, int) {
	flowError, found := errors.AsType[*client.FlowError](err)
	if !found {
		return socksGeneralFailure, http.StatusBadGateway
	}
	switch flowError.Reason {
	case wire.ReasonEgressDenied, wire.ReasonUnauthorized:
		return socksNotAllowed, http.StatusForbidden
	case wire.ReasonNetworkUnreachable:
		return socksNetworkUnreachable, http.StatusBadGateway
	case wire.ReasonGatewayUnreachable:
		return socksNetworkUnreachable, http.StatusServiceUnavailable
	case wire.ReasonHostUnreachable, wire.ReasonNameNotResolved, wire.ReasonResolverFailed:
		return socksHostUnreachable, http.StatusBadGateway
	case wire.ReasonConnectionRefused:
		return socksConnectionRefused, http.StatusBadGateway
	case wire.ReasonConnectTimeout, wire.ReasonStalled:
		return socksTTLExpired, http.StatusGatewayTimeout
	case wire.ReasonUserLimit:
		return socksGeneralFailure, http.StatusTooManyRequests
	case wire.ReasonOverloaded, wire.ReasonDraining, wire.ReasonShutdown:
		return socksGeneralFailure, http.StatusServiceUnavailable
	default:
		return socksGeneralFailure, http.StatusBadGateway
	}
}

// isConnectFailure reports whether the flow was refused. With fast open, that is known only after the open.
func isConnectFailure(err error) bool {
	flowError, found := errors.AsType[*client.FlowError](err)
	return found && !flowError.Opened
}
