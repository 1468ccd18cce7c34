// Package relaystate pools a gateway's measurements of each relay across all
// sessions: rate, liveness, active users and evidence of misbehavior. Its types
// are safe for concurrent use unless their comment says otherwise.
package relaystate

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// UpdateInterval is the period at which the gateway calls Cell.Update.
const UpdateInterval = 250 * time.Millisecond

// reconnectDuration is the time in which a whole cell's senders recover, and congest relays in doing so.
const reconnectDuration = 15 * time.Second

// Cell is the set of relays of one gateway.
type Cell struct {
	mutex  sync.Mutex
	relays []*Relay

	// capacityPerAttachment is the cell's mean, which defines each relay's fair share.
	capacityPerAttachment atomic.Int64
	// meanCapacity and meanRTT describe the usable relays. mutex guards them.
	meanCapacity wire.Rate
	meanRTT      time.Duration
	// exclusionQuota is the number of further relays that evidence may exclude.
	exclusionQuota atomic.Int64
	// settledAt is when failures count as evidence again after a pause or outage of the gateway itself.
	settledAt atomic.Int64
	updatedAt machine.Time
	// surgeUntil follows the last RecordSurge.
	surgeUntil atomic.Int64
	// isCapacityScarce is the argument of SetCapacityScarce.
	isCapacityScarce atomic.Bool
	sharedDelay      atomic.Int64
	gatewayBottleneck
}

// Totals sums the usable relays of a cell.
type Totals struct {
	Capacity, Load wire.Rate
	RelayCount     int
}

// NewCell returns an empty cell.
func NewCell() *Cell { return &Cell{} }

// SetCapacityScarce records whether every reachable relay is busy.
func (c *Cell) SetCapacityScarce(isScarce bool) { c.isCapacityScarce.Store(isScarce) }

// RecordSurge notes that new users wait for their admission, or that the users fill the relays. Their attaches congest relays as those of a reconnect do.
func (c *Cell) RecordSurge(now machine.Time) { c.surgeUntil.Store(int64(now.Add(reconnectDuration))) }

// AddRelay starts measuring a relay. A configuredRate of zero means none.
func (c *Cell) AddRelay(now machine.Time, configuredRate wire.Rate) *Relay {
	relay := newRelay(now, c, configuredRate)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.relays = append(c.relays, relay)
	return relay
}

// RemoveRelay marks a relay as gone. Sessions stop using it at once.
func (c *Cell) RemoveRelay(relay *Relay) {
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	relay.flags.Or(uint32(flagRemoved))
}

// Update ages every relay's measurements and returns the cell's totals.
func (c *Cell) Update(now machine.Time) Totals {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.relays = slices.DeleteFunc(c.relays, func(relay *Relay) bool { return relay.hasFlag(flagRemoved) })
	var totals Totals
	var attachmentCount, excludedCount int
	var rttSum time.Duration
	for _, relay := range c.relays {
		snapshot := relay.update(now)
		if snapshot.Excluded {
			excludedCount++
		} else if !snapshot.Silent {
			totals.Capacity += snapshot.Capacity
			totals.RelayCount++
			totals.Load += snapshot.Load
			attachmentCount += snapshot.AttachmentCount
			rttSum += min(snapshot.RTT, maxCountedRTT)
		}
	}
	if c.updatedAt != 0 && now.Sub(c.updatedAt) > pauseGap || 4*(totals.RelayCount+excludedCount) < len(c.relays) {
		c.settledAt.Store(int64(now.Add(reconnectDuration)))
	}
	c.updatedAt = now
	c.updateBottleneck(now, c.relays)
	c.sharedDelay.Store(int64(computeSharedDelay(c.relays)))
	c.capacityPerAttachment.Store(int64(totals.Capacity) / int64(max(attachmentCount, 1)))
	c.meanCapacity = totals.Capacity / wire.Rate(max(totals.RelayCount, 1))
	c.meanRTT = rttSum / time.Duration(max(totals.RelayCount, 1))
	c.exclusionQuota.Store(int64(len(c.relays)/3 - excludedCount))
	return totals
}
