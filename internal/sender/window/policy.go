package window

import (
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

// Size bounds the number of relays in a window.
type Size struct {
	// Min is the size below which even an idle sender looks up candidates.
	Min int
	// Base is the size without unmet demand, and Max the size to which demand grows the window.
	Base, Max int
}

// Observation is what a sender knows of one member of its window.
type Observation struct {
	Time      machine.Time
	Session   *transport.SenderSession
	Path      *transport.Path
	Candidate discovery.Candidate
	Age       time.Duration
	// HasFailed reports that the relay confirmed no probe while the session was delivering.
	HasFailed bool
	// ReceiptAge is the time since the relay itself last answered.
	ReceiptAge time.Duration
	// ReceiptRate is the highest rate that the relay's receipts have claimed.
	ReceiptRate wire.Rate
}

// Decision is a Policy's result for one member.
type Decision struct {
	// CloseReason removes the relay unless it is PathOpen. PathRetired does not quarantine it.
	CloseReason wire.PathCloseReason
	// NeedsReceipt asks for a receipt.
	NeedsReceipt bool
}

// Policy decides the size, the candidates and the evictions of a window.
type Policy interface {
	GetSize() Size
	PrepareLookup(request discovery.LookupRequest) discovery.LookupRequest
	// Review is called for each member every second, and when its path fails.
	Review(observation Observation) Decision
}

// Adaptive is Lirra's policy. Receipts only name the kind of a failure.
type Adaptive struct{}

// receiptValidity is shorter than the time from a path's suspicion to its failure.
const receiptValidity = 2 * time.Second

// GetSize implements Policy.
func (Adaptive) GetSize() Size { return Size{Min: 6, Base: 10, Max: 16} }

// PrepareLookup implements Policy.
func (Adaptive) PrepareLookup(request discovery.LookupRequest) discovery.LookupRequest {
	return request
}

// Review implements Policy.
func (Adaptive) Review(observation Observation) Decision {
	switch {
	case !observation.HasFailed:
		return Decision{}
	case observation.ReceiptAge < receiptValidity:
		return Decision{CloseReason: wire.PathBlackhole}
	default:
		return Decision{CloseReason: wire.PathDead}
	}
}
