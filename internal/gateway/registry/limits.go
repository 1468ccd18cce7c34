package registry

import (
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// maxRelayCount leaves room for the relays of several failed cells.
	maxRelayCount = 8192
	// maxGroupRelayCount allows for carrier-grade NAT, where many relays share a prefix.
	maxGroupRelayCount = 256

	hellosPerSecond              = 20_000
	groupHellosPerSecond         = 100
	observationsPerSecond        = 20_000
	groupObservationsPerSecond   = 200
	handshakesPerSecond          = 2000
	groupHandshakesPerSecond     = 20
	maxPendingHandshakeCount     = 1024
	unregisteredPerSecond        = 5000
	addressUnregisteredPerSecond = 4

	sourceBucketCount = 2048
)

// makeRoom applies the limits fairly: a host that has filled its prefix's
// share, or a prefix in a full cell, yields to one that has fewer relays.
func (r *Registry) makeRoom(a *pendingRelay) {
	var evicted *Relay
	switch {
	case r.byID[a.id] != nil:
	case r.countByGroup[a.group] >= maxGroupRelayCount:
		evicted = r.findRelayOfLargerHost(a)
	case len(r.relays) >= maxRelayCount:
		// A random relay is likely to be in the largest prefixes.
		if drawn := r.relays[r.random.IntN(len(r.relays))]; r.countByGroup[drawn.group] > r.countByGroup[a.group]+1 {
			evicted = drawn
		}
	}
	if evicted != nil {
		r.removeRelay(evicted)
	}
}

// findRelayOfLargerHost returns a relay of the host with the most relays in a's prefix, or nil if a's host has about as many.
func (r *Registry) findRelayOfLargerHost(a *pendingRelay) (found *Relay) {
	countByHost, maxCount := map[netip.Prefix]int{}, 0
	for _, relay := range r.relays {
		if relay.group != a.group {
			continue
		}
		host := wire.GetHostPrefix(relay.Address.Addr())
		if countByHost[host]++; countByHost[host] > maxCount {
			found, maxCount = relay, countByHost[host]
		}
	}
	if maxCount <= countByHost[wire.GetHostPrefix(a.address.Addr())]+1 {
		return nil
	}
	return found
}

// sourceLimiter is a rate limit in total and per hash of the source, in constant memory.
type sourceLimiter struct {
	totalLimit, sourceLimit machine.RateLimit
	total                   machine.TokenBucket
	bySource                []machine.TokenBucket
}

func newSourceLimiter(totalPerSecond, sourcePerSecond, sourceBurst float64) sourceLimiter {
	return sourceLimiter{
		totalLimit:  machine.RateLimit{PerSecond: totalPerSecond, Burst: totalPerSecond},
		sourceLimit: machine.RateLimit{PerSecond: sourcePerSecond, Burst: sourceBurst},
		bySource:    make([]machine.TokenBucket, sourceBucketCount),
	}
}

func (l *sourceLimiter) takeToken(now machine.Time, sourceHash uint64) bool {
	return l.bySource[sourceHash%sourceBucketCount].Take(now, l.sourceLimit, 1) && l.total.Take(now, l.totalLimit, 1)
}

type expiringEntry[V any] struct {
	value      V
	expiryTime machine.Time
}

// expiringMap keeps an entry for lifetime, unless more than generationSize
// newer ones displace it. It holds at most two generations.
type expiringMap[K comparable, V any] struct {
	lifetime          time.Duration
	generationSize    int
	current, previous map[K]expiringEntry[V]
	rotationTime      machine.Time
}

func (m *expiringMap[K, V]) get(now machine.Time, key K) (V, bool) {
	entry, found := m.current[key]
	if !found {
		entry, found = m.previous[key]
	}
	return entry.value, found && now < entry.expiryTime
}

func (m *expiringMap[K, V]) put(now machine.Time, key K, value V) {
	if now >= m.rotationTime || len(m.current) >= m.generationSize {
		m.previous, m.current, m.rotationTime = m.current, map[K]expiringEntry[V]{}, now.Add(m.lifetime)
	}
	m.current[key] = expiringEntry[V]{value, now.Add(m.lifetime)}
}
