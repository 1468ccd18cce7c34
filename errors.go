package lirra

import (
	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/wire"
)

// FlowError reports a refused or broken connection. It has these fields:
//
//	Reason          Reason
//	Opened          bool  // false for a refusal, in which case the origin received no byte
//	DeliveredOffset int64 // bytes known to have reached the origin; later ones may have too
type FlowError = client.FlowError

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
	ReasonConnectTimeout     = wire.ReasonConnectTimeout
	ReasonEgressDenied       = wire.ReasonEgressDenied
	ReasonOverloaded         = wire.ReasonOverloaded
	ReasonUserLimit          = wire.ReasonUserLimit
	ReasonDraining           = wire.ReasonDraining
	ReasonStalled            = wire.ReasonStalled
	ReasonGatewayUnreachable = wire.ReasonGatewayUnreachable
	ReasonSessionLost        = wire.ReasonSessionLost
	ReasonUnauthorized       = wire.ReasonUnauthorized
	ReasonVersionMismatch    = wire.ReasonVersionMismatch
	ReasonProtocolViolation  = wire.ReasonProtocolViolation
	ReasonShutdown           = wire.ReasonShutdown
)
