package volunteer

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/relay/usage"
	"lirra.example/lirra/internal/wire"
)

const (
	// ledgerUpdateInterval bounds the delay with which a new period is noticed.
	ledgerUpdateInterval = 10 * time.Second
	// The ledger is also updated when 1/allowanceDivisor of the allowance is used,
	// so that the write to disk completes before the rest is.
	allowanceDivisor = 4
	// A reservation covers the peak traffic of reservedWriteCount writes, each of at least minWriteDuration.
	reservedWriteCount = 8
	minWriteDuration   = 500 * time.Millisecond
	// peakInterval is the shortest time over which the peak traffic is measured.
	peakInterval = time.Second
	// minPeakRate applies to a relay with a slow disk and without a rate limit.
	minPeakRate = 8 * wire.Mbit
	// Once a write has taken slowWriteDuration, the relay pauses if its allowance would not last for minAllowanceDuration.
	slowWriteDuration    = 250 * time.Millisecond
	minAllowanceDuration = relay.LeaveDuration / 2
)

var errSlowDisk = errors.New("paused until the disk has stored the usage count")

// demandEstimate predicts the traffic during a write of the ledger.
type demandEstimate struct {
	peakRate          wire.Rate
	peakWriteDuration time.Duration
	counter           uint64
	sampleTime        time.Time
}

// update returns the bytes to reserve.
func (e *demandEstimate) update(now time.Time, counter uint64, rateLimit wire.Rate) uint64 {
	elapsed := now.Sub(e.sampleTime)
	e.peakRate = max(e.peakRate, wire.ComputeRate(int64(counter-e.counter), max(elapsed, peakInterval)))
	rate := e.peakRate
	if elapsed >= peakInterval {
		e.counter, e.sampleTime, e.peakRate = counter, now, rate-rate/16
	}
	// A slow disk could not follow a sudden burst. Each forwarded byte counts twice, so that can reach twice rateLimit.
	if e.peakWriteDuration >= slowWriteDuration {
		rate = cmp.Or(2*rateLimit, max(rate, minPeakRate))
	}
	return uint64(float64(rate) * reservedWriteCount * max(e.peakWriteDuration, minWriteDuration).Seconds())
}

// dataCap is the event loop's copy of the ledger's last result.
type dataCap struct {
	allowance usage.Allowance
	err       error
	// counter is the traffic that allowance accounts for.
	counter uint64
	// updateThreshold is the traffic at which the next update is requested.
	updateThreshold uint64
	updateRequests  chan struct{}
	// requestTime, unless zero, is when the traffic reached updateThreshold, and requestCounter the traffic then.
	requestTime    machine.Time
	requestCounter uint64
}

func (c *dataCap) isBlocking() bool { return c.allowance.Exhausted || c.err != nil }

// isDiskBehind reports whether the traffic is about to use up the allowance before the pending write extends it.
func (c *dataCap) isDiskBehind(now machine.Time, counter uint64) bool {
	elapsed := now.Sub(cmp.Or(c.requestTime, now))
	return elapsed >= slowWriteDuration &&
		counter+uint64(wire.ComputeRate(int64(counter-c.requestCounter), elapsed).GetByteCount(minAllowanceDuration)) > c.allowance.CounterLimit
}

// meteredMachine enforces the data cap as the relay's traffic grows.
type meteredMachine struct {
	*relay.Relay
	owner *Relay
}

func (m meteredMachine) Advance(now machine.Time) machine.Time {
	c, counter := &m.owner.dataCap, m.GetTrafficBytes()
	if counter > c.updateThreshold {
		c.updateThreshold, c.requestTime, c.requestCounter = math.MaxUint64, now, counter
		select {
		case c.updateRequests <- struct{}{}:
		default:
		}
	}
	if !c.isBlocking() && c.isDiskBehind(now, counter) {
		// A pause tells the senders to use other relays. Dropping their datagrams would make this one a blackhole.
		c.err = errSlowDisk
		m.owner.config.Logger.Warn("pausing until the disk has stored the usage count")
		m.owner.applyPause(now)
	}
	if counter > c.allowance.AbortLimit {
		m.owner.wrapper.ResetConnections()
	}
	return m.Relay.Advance(now)
}

// startDataCap makes the first reservation and returns the machine to run.
func (r *Relay) startDataCap(ctx context.Context) machine.Machine {
	if r.state.ledger == nil {
		return r.core
	}
	r.dataCap.updateRequests = make(chan struct{}, 1)
	r.updateLedger(0)(r.joinTime)
	r.dataCap.updateRequests <- struct{}{} // The first write has shown how far ahead this disk needs to reserve.
	r.tasks.Go(func() { r.enforceDataCap(ctx) })
	return meteredMachine{r.core, r}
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
		if r.loop.Call(func(machine.Time) { counter = r.core.GetTrafficBytes() }) {
			r.loop.Call(r.updateLedger(counter))
		}
	}
}

// updateLedger may block on the disk. The returned callback applies the result on the event loop.
func (r *Relay) updateLedger(counter uint64) func(now machine.Time) {
	startTime, demand := time.Now(), &r.state.demand
	r.state.ledger.SetDemand(demand.update(startTime, counter, wire.Rate(r.config.RateBytesPerSecond)))
	allowance, err := r.state.ledger.Update(startTime.In(r.state.zone), counter)
	demand.peakWriteDuration = max(demand.peakWriteDuration, time.Since(startTime))
	return func(now machine.Time) {
		c := &r.dataCap
		if err != nil && c.err == nil {
			r.config.Logger.Error("pausing until the usage count can be stored", "error", err)
		}
		if allowance.Exhausted && !c.allowance.Exhausted {
			r.config.Logger.Info("data cap reached", "reset_time", allowance.ResetTime)
		}
		c.allowance, c.err, c.counter, c.requestTime = allowance, err, counter, 0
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
	return r.state.ledger.Close(time.Now().In(r.state.zone), r.core.GetTrafficBytes())
}
