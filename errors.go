package lirra

import (
	"errors"
	"io"
	"net"

	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/wire"
)

// FlowError reports a refused or broken connection. It is a net.Error, and wraps the error that a direct
// connection reports for the same cause, so that errors.Is(err, syscall.ECONNREFUSED) works.
type FlowError struct {
	Reason Reason
	// Opened is false for a refusal, in which case the origin received no byte.
	Opened bool
	// DeliveredOffset counts the bytes known to have reached the origin. Later ones may have too.
	DeliveredOffset int64
}

var _ net.Error = (*FlowError)(nil)

func (e *FlowError) Error() string { return (*client.FlowError)(e).Error() }

// Timeout reports whether Reason is ReasonConnectTimeout or ReasonStalled.
func (e *FlowError) Timeout() bool { return (*client.FlowError)(e).Timeout() }

// Temporary implements net.Error. It is false, because the connection has ended.
func (e *FlowError) Temporary() bool { return false }

// Unwrap returns a *net.OpError, which wraps a syscall.Errno or a *net.DNSError.
func (e *FlowError) Unwrap() error { return (*client.FlowError)(e).Unwrap() }

// exportError converts the internal flow error to a *FlowError, and returns other errors unchanged.
func exportError(err error) error {
	if flowError, found := errors.AsType[*client.FlowError](err); found {
		return (*FlowError)(flowError)
	}
	return err
}

// exportNetError is exportError for the methods that package net also has. Like those, it wraps other errors in a *net.OpError.
func exportNetError(operation, network string, err error) error {
	if _, isFlowError := errors.AsType[*client.FlowError](err); err == nil || isFlowError || errors.Is(err, io.EOF) {
		return exportError(err)
	}
	return &net.OpError{Op: operation, Net: network, Err: err}
}

// Reason is the cause in a FlowError.
type Reason = wire.Reason

// The reasons. docs/go-api.md explains each.
const (
	ReasonAborted            = wire.ReasonAborted
	ReasonConnectionReset    = wire.ReasonConnectionReset
	ReasonConnectionRefused  = wire.ReasonConnectionRefused
	ReasonHostUnreachable    = wire.ReasonHostUnreachable
	ReasonNetworkUnreachable = wire.ReasonNetworkUnreachable
	ReasonNameNotResolved    = wire.ReasonNameNotResolved
	ReasonResolverFailed     = wire.ReasonResolverFailed
	ReasonConnectTimeout     = wire.ReasonConnectTimeout
	ReasonEgressDenied       = wire.ReasonEgressDenied
	ReasonOverloaded         = wire.ReasonOverloaded
	ReasonUserLimit          = wire.ReasonUserLimit
	ReasonDraining           = wire.ReasonDraining
	ReasonStalled            = wire.ReasonStalled
	ReasonGatewayUnreachable = wire.ReasonGatewayUnreachable
	ReasonRestarted          = wire.ReasonRestarted
	ReasonSessionLost        = wire.ReasonSessionLost
	ReasonUnauthorized       = wire.ReasonUnauthorized
	ReasonVersionMismatch    = wire.ReasonVersionMismatch
	ReasonProtocolViolation  = wire.ReasonProtocolViolation
	ReasonShutdown           = wire.ReasonShutdown
)
