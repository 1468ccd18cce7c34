package volunteer

import (
	"context"
	"math"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/relay/usage"
)

const (
	// ledgerUpdateInterval bounds the delay with which a new period is noticed.
	ledgerUpdateInterval = 10 * time.Second
	// The ledger is also updated when 1/allowanceDivisor of the allowance is used,
	// so that the write to disk completes before the rest is.
	allowanceDivisor = 4
)

// dataCap is the event loop's copy of the ledger's last result.
type dataCap struct {
	allowance usage.Allowance
	err       error
	// counter is the traffic that allowance accounts for.
	counter uint64
	// updateThreshold is the traffic at which the next update is requested.
	updateThreshold uint64
	updateRequests  chan struct{}
}

func (c *dataCap) isBlocking() bool { return c.allowance.Exhausted || c.err != nil }

// meteredMachine requests ledger updates as the relay's traffic grows.
type meteredMachine struct {
	*relay.Relay
	dataCap *dataCap
}

func (m meteredMachine) Advance(now machine.Time) machine.Time {
	deadline := m.Relay.Advance(now)
	if m.GetTrafficBytes() > m.dataCap.updateThreshold {
		m.dataCap.updateThreshold = math.MaxUint64
		select {
		case m.dataCap.updateRequests <- struct{}{}:
		default:
		}
	}
	return deadline
}

// startDataCap makes the first reservation and returns the machine to run.
func (r *Relay) startDataCap(ctx context.Context) machine.Machine {
	if r.state.ledger == nil {
		return r.core
	}
	r.dataCap.updateRequests = make(chan struct{}, 1)
	r.updateLedger(0)(r.joinTime)
	r.tasks.Go(func() { r.enforceDataCap(ctx) })
	return meteredMachine{r.core, &r.dataCap}
}

func (r *Relay) enforceDataCap(ctx context.Context) {
	for ticks := time.Tick(ledgerUpdateInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-r.dataCap.updateRequests:
		}
		var counter uint64
		if r.callOnLoop(func(machine.Time) { counter = r.core.GetTrafficBytes() }) {
			r.callOnLoop(r.updateLedger(counter))
		}
	}
}

// updateLedger may block on the disk. The returned callback applies the result on the event loop.
func (r *Relay) updateLedger(counter uint64) func(now machine.Time) {
	allowance, err := r.state.ledger.Update(time.Now(), counter)
	return func(now machine.Time) {
		c := &r.dataCap
		if err != nil && c.err == nil {
			r.config.Logger.Error("pausing until the usage count can be stored", "error", err)
		}
		if allowance.Exhausted && !c.allowance.Exhausted {
			r.config.Logger.Info("data cap reached", "reset_time", allowance.ResetTime)
		}
		c.allowance, c.err, c.counter = allowance, err, counter
		if c.updateThreshold = counter + (allowance.CounterLimit-counter)/allowanceDivisor; c.isBlocking() {
			c.updateThreshold = math.MaxUint64
		}
		r.core.SetTrafficLimit(allowance.CounterLimit)
		r.applyPause(now)
	}
}

// closeLedger runs after the event loop has stopped.
func (r *Relay) closeLedger() error {
	if r.state.ledger == nil {
		return nil
	}
	return r.state.ledger.Close(time.Now(), r.core.GetTrafficBytes())
}
