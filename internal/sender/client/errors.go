package client

import (
	"fmt"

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
