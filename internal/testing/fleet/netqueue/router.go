// Package netqueue emulates the rate limits of a scenario's slow gateways and shared links. A
// queue's whole state is one atomic word, so worker processes can share it through mapped memory.
package netqueue

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/testing/link"
)

// Config describes a Router. All routers of a run have the same Scenario, Manifest and StartTime.
type Config struct {
	Scenario *scenario.Scenario
	Manifest *identity.Manifest
	// StartTime is second 0 of the scenario.
	StartTime machine.Time
	// State has GetQueueCount words, which all routers of a run share.
	State []atomic.Int64
	// Endpoint runs the router's timers.
	Endpoint link.Endpoint
}

// Counters are one router's totals for the queues of one entry of the scenario.
type Counters struct {
	OfferedPackets, DroppedPackets uint64
	// AcceptedBytes includes the IP and UDP headers. DelayMicroseconds is the sum over the accepted packets.
	AcceptedBytes, DelayMicroseconds uint64
}

// entry is a slow_gateway or shared_link table with a rate limit.
type entry struct {
	*scenario.Bottleneck
	tableName  string
	window     scenario.Window
	queueLimit time.Duration
	counters   Counters
}

// Router passes datagrams through the queues between their source and their destination.
type Router struct {
	config     Config
	entries    []*entry
	queueCount int
	// departures has absolute times, which differ within each queue, so that no queue reorders datagrams.
	departures machine.TimerQueue[func(now machine.Time)]
	// These hold the queues in front of each node.
	gatewayQueues           link.AddressMap[[]*queue]
	userQueues, relayQueues [][]*queue
}

// GetQueueCount returns the number of queues of s with gatewayCount gateways.
func GetQueueCount(s *scenario.Scenario, gatewayCount int) (count int) {
	for index := range s.SlowGateways {
		if slow := &s.SlowGateways[index]; slow.HasRateLimit() {
			count += len(s.ListSlowGateways(slow, gatewayCount))
		}
	}
	for _, shared := range s.SharedLinks {
		count += shared.LinkCount
	}
	return count
}

// NewRouter returns a router for hosts that have population.LoopbackAddresses.
func NewRouter(config Config) *Router {
	s := config.Scenario
	r := &Router{config: config, userQueues: make([][]*queue, s.Population.UserCount), relayQueues: make([][]*queue, s.Population.RelayCount)}
	for index := range s.SlowGateways {
		if slow := &s.SlowGateways[index]; slow.HasRateLimit() {
			r.addSlowGateways(slow)
		}
	}
	for index := range s.SharedLinks {
		r.addSharedLinks(&s.SharedLinks[index])
	}
	config.Endpoint.Start(r)
	return r
}

func (r *Router) addSlowGateways(slow *scenario.SlowGateway) {
	added, gateways := r.addEntry("slow_gateway", &slow.Bottleneck), r.config.Manifest.Gateways
	for _, index := range r.config.Scenario.ListSlowGateways(slow, len(gateways)) {
		address := gateways[index].Addresses[0]
		r.gatewayQueues.Set(address, append(r.gatewayQueues.Get(address), r.newQueue(added, 1/float64(len(gateways)))))
	}
}

func (r *Router) addSharedLinks(shared *scenario.SharedLink) {
	added := r.addEntry("shared_link", &shared.Bottleneck)
	for linkIndex := range shared.LinkCount {
		created := r.newQueue(added, max(shared.UserShare, shared.RelayShare)/float64(shared.LinkCount))
		userIndexes, relayIndexes := r.config.Scenario.ListLinkMembers(shared, linkIndex)
		for _, index := range userIndexes {
			r.userQueues[index] = append(r.userQueues[index], created)
		}
		for _, index := range relayIndexes {
			r.relayQueues[index] = append(r.relayQueues[index], created)
		}
	}
}

func (r *Router) addEntry(tableName string, keys *scenario.Bottleneck) *entry {
	added := &entry{Bottleneck: keys, tableName: tableName, window: keys.GetWindow(r.config.Scenario.Run), queueLimit: scenario.ConvertMilliseconds(keys.QueueMs)}
	r.entries = append(r.entries, added)
	return added
}

// newQueue returns a queue with the rates of userShare of all users.
func (r *Router) newQueue(owner *entry, userShare float64) *queue {
	userCount := userShare * float64(r.config.Scenario.Population.UserCount)
	r.queueCount++
	return &queue{owner, owner.PacketsPerUserS * userCount, owner.BytesPerUserS * userCount, &r.config.State[r.queueCount-1]}
}

func (r *Router) findQueues(address netip.AddrPort) []*queue {
	addresses, ipv4 := population.LoopbackAddresses{Scenario: r.config.Scenario}, link.GetIPv4Address(address.Addr())
	switch index := addresses.GetHostIndex(ipv4); {
	case index < 0:
		return r.gatewayQueues.Get(address)
	case addresses.IsUserAddress(ipv4):
		return r.userQueues[index]
	default:
		return r.relayQueues[index]
	}
}

// Route lists the queues that a datagram has yet to pass. It is empty if no limit applies.
type Route []*queue

// FindRoute returns the queues that are in effect at now, first the source's. Nodes behind the
// same link reach each other without it. Unlike the other methods it is safe for concurrent use.
func (r *Router) FindRoute(now machine.Time, source, destination netip.AddrPort) (route Route) {
	seconds, sourceQueues, destinationQueues := now.Sub(r.config.StartTime).Seconds(), r.findQueues(source), r.findQueues(destination)
	addQueues := func(queues, peerQueues []*queue, oppositeDirection string) {
		for _, candidate := range queues {
			if candidate.Direction != oppositeDirection && candidate.window.Contains(seconds) && !slices.Contains(peerQueues, candidate) {
				route = append(route, candidate)
			}
		}
	}
	addQueues(sourceQueues, destinationQueues, scenario.DirectionIn)
	addQueues(destinationQueues, sourceQueues, scenario.DirectionOut)
	return route
}

// Forward calls deliver when a datagram of wireSize bytes has passed all queues of route, unless one of them drops it.
func (r *Router) Forward(now machine.Time, route Route, wireSize int, deliver func(now machine.Time)) {
	if len(route) == 0 {
		deliver(now)
	} else if delay, isAccepted := route[0].reserveInterval(now.Sub(r.config.StartTime), wireSize); isAccepted {
		forward := func(now machine.Time) { r.Forward(now, route[1:], wireSize, deliver) }
		r.departures.Schedule(&machine.Timer[func(machine.Time)]{Owner: forward}, now.Add(delay))
		r.config.Endpoint.Wake()
	}
}

// HandleDatagram implements machine.Machine. The router has no socket of its own.
func (r *Router) HandleDatagram(machine.Time, netip.AddrPort, []byte) {}

// Advance implements machine.Machine.
func (r *Router) Advance(now machine.Time) machine.Time {
	for forward, found := r.departures.PopExpired(now); found; forward, found = r.departures.PopExpired(now) {
		forward(now)
	}
	return r.departures.GetNextDeadline()
}

// VisitCounters calls visit for each counter of each entry, with a name such as shared_link.NAME.dropped_packets.
func (r *Router) VisitCounters(visit func(name string, value float64)) {
	for _, visited := range r.entries {
		population.VisitCounters(visited.tableName+"."+visited.Name, visited.counters, visit)
	}
}
