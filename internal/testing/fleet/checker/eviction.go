package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

const (
	// The probing allowance of eviction_s.
	probingBurstBytes = 4096
	probingBytesPerS  = 150
	// promisedEvictionS is the eviction time above which an incident is listed.
	promisedEvictionS = 15
	// An incident lists the first and the last listedBurstCount bursts. A burst spans at most maxBurstS.
	listedBurstCount = 6
	maxBurstS        = 0.3
)

// Pair identifies one incarnation of a user and one identity in a relay slot.
type Pair struct {
	User, UserGeneration, Relay, RelayGeneration int
}

// Drop describes a datagram that hostile behavior discarded.
type Drop struct {
	WireBytes int
	Gateway   uint32
	IsToUser  bool
}

// dropBurst sums consecutive drops of one direction and gateway.
type dropBurst struct {
	// offsetS is relative to the interval's first drop.
	offsetS                  float32
	datagramCount, wireBytes int32
	gateway                  uint32
	isToUser, hasExcess      bool
}

func (b dropBurst) String() string {
	preposition, suffix := "to", ""
	if b.isToUser {
		preposition = "from"
	}
	if b.hasExcess {
		suffix = " (excess)"
	}
	return fmt.Sprintf("+%.2f s %d/%d B %s gateway %d%s", b.offsetS, b.datagramCount, b.wireBytes, preposition, b.gateway, suffix)
}

// dropInterval tracks the datagrams of one Pair within one interval of dropping.
type dropInterval struct {
	pair                               Pair
	cycleIndex                         int
	firstDropS, lastDropS, lastExcessS float64
	allowanceBytes                     float64
	// bursts ends with the first violation of the promise.
	bursts            []dropBurst
	omittedBurstCount int
}

// RecordHostileDrop records a datagram that hostile behavior discarded.
func (r *Recorder) RecordHostileDrop(now machine.Time, pair Pair, drop Drop) {
	relay, seconds := r.getRelay(pair.Relay), r.getSeconds(now)
	r.addDatagram(SwallowedBytes, relay, pair.User, seconds, drop.WireBytes)
	group := relay.group
	if group == nil || group.Behavior != scenario.BehaviorDrop || group.AffectedFraction < 1 || pair.User < 0 {
		return
	}
	cycleIndex, _ := group.GetCycle(seconds)
	interval := r.dropIntervals[pair]
	if interval == nil || interval.cycleIndex != cycleIndex {
		if interval != nil {
			r.recordEviction(interval)
		}
		interval = &dropInterval{
			pair: pair, cycleIndex: cycleIndex, firstDropS: seconds, lastDropS: seconds, lastExcessS: seconds, allowanceBytes: probingBurstBytes,
		}
		r.dropIntervals[pair] = interval
	}
	interval.allowanceBytes = min(interval.allowanceBytes+(seconds-interval.lastDropS)*probingBytesPerS, probingBurstBytes)
	interval.lastDropS = seconds
	isExcess := float64(drop.WireBytes) > interval.allowanceBytes
	interval.addToBursts(drop, isExcess)
	if isExcess {
		interval.lastExcessS = seconds
	} else {
		interval.allowanceBytes -= float64(drop.WireBytes)
	}
}

func (i *dropInterval) addToBursts(drop Drop, isExcess bool) {
	offsetS := float32(i.lastDropS - i.firstDropS)
	if last := len(i.bursts) - 1; last < 0 || offsetS-i.bursts[last].offsetS > maxBurstS ||
		i.bursts[last].isToUser != drop.IsToUser || i.bursts[last].gateway != drop.Gateway {
		if i.lastExcessS-i.firstDropS > promisedEvictionS {
			return
		}
		if len(i.bursts) == 2*listedBurstCount {
			i.bursts = slices.Delete(i.bursts, listedBurstCount, listedBurstCount+1)
			i.omittedBurstCount++
		}
		i.bursts = append(i.bursts, dropBurst{offsetS: offsetS, gateway: drop.Gateway, isToUser: drop.IsToUser})
	}
	burst := &i.bursts[len(i.bursts)-1]
	burst.datagramCount++
	burst.wireBytes += int32(drop.WireBytes)
	burst.hasExcess = burst.hasExcess || isExcess
}

func (i *dropInterval) formatBursts() string {
	var parts []string
	for _, burst := range i.bursts {
		parts = append(parts, burst.String())
	}
	if i.omittedBurstCount > 0 {
		parts = slices.Insert(parts, listedBurstCount, fmt.Sprintf("%d more bursts", i.omittedBurstCount))
	}
	return strings.Join(parts, ", ")
}

func (r *Recorder) recordEviction(interval *dropInterval) {
	seconds, evictionS := max(interval.firstDropS, 0), interval.lastExcessS-interval.firstDropS
	relay := r.getRelay(interval.pair.Relay)
	r.addSample(EvictionSeconds, r.getLinkScopes(interval.pair.User), seconds, evictionS)
	r.addSample(EvictionSeconds, relay.linkScopes[:], seconds, evictionS)
	if evictionS > promisedEvictionS {
		r.recordIncident(seconds, "late eviction", "user %d sent to relay %d of group %s for %.1f s after the first drop; dropped datagrams/bytes: %s",
			interval.pair.User, interval.pair.Relay, relay.group.Name, evictionS, interval.formatBursts())
	}
}

func (r *Recorder) finishEvictions() {
	// Sorting keeps floating-point sums and the listed incidents reproducible.
	for _, interval := range slices.SortedFunc(maps.Values(r.dropIntervals), func(left, right *dropInterval) int {
		return cmp.Or(cmp.Compare(left.firstDropS, right.firstDropS), left.pair.User-right.pair.User, left.pair.Relay-right.pair.Relay)
	}) {
		r.recordEviction(interval)
	}
}
