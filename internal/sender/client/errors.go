package client

import (
	"fmt"
	"net"
	"syscall"

	"lirra.example/lirra/internal/wire"
)

// FlowError reports a refused or broken flow.
type FlowError struct {
	// Reason is the cause.
	Reason wire.Reason
	// Opened is false for a refusal, in which case the origin received no byte.
	Opened bool
	// DeliveredOffset counts the bytes that the origin's TCP is known to have
	// acknowledged. Later bytes may or may not have arrived.
	DeliveredOffset int64
}

func (e *FlowError) Error() string {
	if !e.Opened {
		return "flow refused: " + e.Reason.String()
	}
	return fmt.Sprintf("flow broken after %d delivered bytes: %s", e.DeliveredOffset, e.Reason)
}

// Timeout reports whether the origin did not answer, or the flow made no progress.
func (e *FlowError) Timeout() bool {
	return e.Reason == wire.ReasonConnectTimeout || e.Reason == wire.ReasonStalled
}

// Unwrap returns the *net.OpError that a direct connection reports for the same cause.
func (e *FlowError) Unwrap() error {
	direct := &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNABORTED}
	if e.Opened {
		direct.Op, direct.Err = "read", syscall.ECONNRESET
	}
	switch reason := e.Reason; {
	case e.Timeout():
		direct.Err = syscall.ETIMEDOUT
	case reason == wire.ReasonConnectionRefused:
		direct.Err = syscall.ECONNREFUSED
	case reason == wire.ReasonHostUnreachable:
		direct.Err = syscall.EHOSTUNREACH
	case reason == wire.ReasonNetworkUnreachable, reason == wire.ReasonGatewayUnreachable && !e.Opened:
		direct.Err = syscall.ENETUNREACH
	case reason == wire.ReasonEgressDenied, reason == wire.ReasonUnauthorized:
		direct.Err = syscall.EACCES
	case reason == wire.ReasonNameNotResolved:
		direct.Err = &net.DNSError{Err: "no such host", IsNotFound: true}
	case reason == wire.ReasonResolverFailed:
		direct.Err = &net.DNSError{Err: reason.String(), IsTemporary: true}
	}
	return direct
}
