package offer

import (
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/wire"
)

const (
	// The budget of a waiting session rises from minBusyBudget to maxBusyBudget as its recent
	// wait reaches fullBudgetWait. While capacity is scarce, wide windows would only add attachments.
	fullBudgetWait = waitTimeConstant * 2 / 3
	minBusyBudget  = 24
	maxBusyBudget  = 60
	// scarceBudgetRatio then multiplies the idle budget.
	scarceBudgetRatio = 1.6

	// The users of a cell share attachmentsPerMbit attachments per Mbit/s of its capacity, which is half of a relay's limit.
	attachmentsPerMbit = 48
	// MinIdleBudget is the idle budget of a cell whose relays have hardly any attachments left.
	MinIdleBudget = 3
	// MaxIdleBudget is the idle budget of a cell that is not crowded, which a sender assumes until it is told another.
	MaxIdleBudget = 10
	// idleBudgetMargin keeps the budget from following the noise of the capacity.
	idleBudgetMargin = 0.25
)

// CellState is what a busy budget depends on, apart from the session's own wait.
type CellState struct {
	IdleBudget int
	IsScarce   bool
	// HasResponse is set if the session's waiting data is more urgent than a transfer.
	HasResponse bool
}

func computeBusyBudget(recentWait time.Duration, cell CellState) int {
	if cell.IsScarce && cell.HasResponse {
		// A wide window evens out the relays' queues. In a crowded cell no attachments are left for it.
		return cell.IdleBudget + (minBusyBudget-MaxIdleBudget)*cell.IdleBudget*cell.IdleBudget/(MaxIdleBudget*MaxIdleBudget)
	}
	if cell.IsScarce {
		return int(scarceBudgetRatio * float64(cell.IdleBudget))
	}
	return minBusyBudget + int((maxBusyBudget-minBusyBudget)*min(recentWait.Seconds()/fullBudgetWait.Seconds(), 1))
}

// IdleBudget is the number of relays that a sender without a backlog may hold. It is safe for one writer and many readers.
type IdleBudget struct {
	// reduction is relative to MaxIdleBudget.
	reduction atomic.Int64
}

// Get returns the budget.
func (b *IdleBudget) Get() int { return MaxIdleBudget - int(b.reduction.Load()) }

// Update divides the attachments that capacity supports among userCount users.
func (b *IdleBudget) Update(capacity wire.Rate, userCount int) {
	share := attachmentsPerMbit * float64(capacity) / float64(wire.Mbit) / float64(max(userCount, 1))
	if current := float64(b.Get()); share < current-idleBudgetMargin || share > current+1+idleBudgetMargin {
		b.reduction.Store(MaxIdleBudget - int64(min(max(share, MinIdleBudget), MaxIdleBudget)))
	}
}
